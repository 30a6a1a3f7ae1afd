package io.chainfs.gateway.s3;

import io.chainfs.protocol.message.ObjectAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The headers that are stored with an object, and returned with it. */
final class StoredHeaders {
  static final List<String> CONTENT_HEADERS =
      List.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "expires");

  private static final String METADATA_PREFIX = "x-amz-meta-";
  private static final int MAX_METADATA_BYTES = 2048;
  private static final int MAX_TOTAL_BYTES = 4096;

  private StoredHeaders() {}

  static List<ObjectAttributes.Header> selectHeaders(Map<String, String> requestHeaders)
      throws S3Exception {
    List<ObjectAttributes.Header> headers = new ArrayList<>();
    int metadataBytes = 0;
    int totalBytes = 0;
    for (Map.Entry<String, String> header : requestHeaders.entrySet()) {
      String name = header.getKey();
      boolean metadata = name.startsWith(METADATA_PREFIX);
      String value =
          name.equals("content-encoding")
              ? removeChunkEncoding(header.getValue())
              : header.getValue();
      if (metadata || (CONTENT_HEADERS.contains(name) && !value.isEmpty())) {
        headers.add(ObjectAttributes.Header.newBuilder().setName(name).setValue(value).build());
        metadataBytes += metadata ? name.length() - METADATA_PREFIX.length() + value.length() : 0;
        totalBytes += name.length() + value.length();
      }
    }
    if (metadataBytes > MAX_METADATA_BYTES || totalBytes > MAX_TOTAL_BYTES) {
      throw S3Error.METADATA_TOO_LARGE.createException(
          "user metadata is limited to %d bytes, and all stored headers to %d"
              .formatted(MAX_METADATA_BYTES, MAX_TOTAL_BYTES));
    }
    return headers;
  }

  /** Another client can store any name, such as Content-Length, which must not reach a response. */
  static void sendHeaders(S3Exchange exchange, ObjectAttributes attributes) {
    attributes.getHeadersList().stream()
        .filter(
            header ->
                header.getName().startsWith(METADATA_PREFIX)
                    || CONTENT_HEADERS.contains(header.getName()))
        .forEach(header -> exchange.putHeader(header.getName(), header.getValue()));
  }

  static void sendChecksum(S3Exchange exchange, ObjectAttributes attributes) {
    if (ChecksumAlgorithm.findByHeader(attributes.getChecksum().getName()).isPresent()) {
      exchange.putHeader(attributes.getChecksum().getName(), attributes.getChecksum().getValue());
      exchange.putHeader("x-amz-checksum-type", getChecksumType(attributes));
    }
  }

  static String getChecksumType(ObjectAttributes attributes) {
    return attributes.getChecksum().getValue().contains("-")
        ? PartList.COMPOSITE
        : PartList.FULL_OBJECT;
  }

  private static String removeChunkEncoding(String encodings) {
    return Stream.of(encodings.split(",", -1))
        .filter(encoding -> !encoding.trim().equals("aws-chunked"))
        .collect(Collectors.joining(","))
        .trim();
  }
}
