package io.chainfs.gateway.s3;

import static java.util.Objects.requireNonNull;

import io.chainfs.gateway.support.RequestBody;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.message.ObjectAttributes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a body in any of SigV4's five forms, and verifies every hash and checksum that came with
 * it. The content is unverified until {@link #finishBody} has returned.
 */
final class Payload {
  private static final Pattern SHA256_HEX = Pattern.compile("\\p{XDigit}{64}");

  private record Expectation(ChecksumAlgorithm algorithm, ByteBuffer value, S3Error error) {}

  private final Map<ChecksumAlgorithm, MessageDigest> digests =
      new EnumMap<>(ChecksumAlgorithm.class);
  private final Map<ChecksumAlgorithm, byte[]> values = new EnumMap<>(ChecksumAlgorithm.class);
  private final List<Expectation> expectations = new ArrayList<>();
  private final Set<String> trailerNames = new HashSet<>();
  private final @Nullable ChunkDecoder decoder;
  private final long declaredLength;
  private @Nullable ChecksumAlgorithm storedAlgorithm;
  private long length;

  /** Creates the payload of content that comes from a file. */
  Payload() {
    decoder = null;
    declaredLength = -1;
  }

  Payload(Map<String, String> headers, Signature.Chain signatures) throws S3Exception {
    String form = headers.getOrDefault("x-amz-content-sha256", Signature.UNSIGNED_PAYLOAD);
    decoder =
        switch (form) {
          case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
              new ChunkDecoder(signatures);
          case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new ChunkDecoder(null);
          default -> null;
        };
    if (SHA256_HEX.matcher(form).matches()) {
      expectValue(
          ChecksumAlgorithm.SHA256, HexFormat.of().parseHex(form), S3Error.CONTENT_SHA256_MISMATCH);
    } else if (decoder == null && !form.equals(Signature.UNSIGNED_PAYLOAD)) {
      throw S3Error.INVALID_ARGUMENT.createException("invalid x-amz-content-sha256=" + form);
    }
    String lengthText =
        headers.getOrDefault(
            "x-amz-decoded-content-length", decoder == null ? headers.get("content-length") : null);
    declaredLength = lengthText == null ? -1 : RequestHead.parseNumber(lengthText);
    if (lengthText != null && declaredLength < 0) {
      throw S3Error.INVALID_ARGUMENT.createException("invalid content length=" + lengthText);
    }
    String md5 = headers.get("content-md5");
    if (md5 != null) {
      expectValue(
          ChecksumAlgorithm.MD5,
          ChecksumAlgorithm.MD5.decodeValue(md5, S3Error.INVALID_DIGEST),
          S3Error.BAD_DIGEST);
    }
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.values()) {
      String value = headers.get(algorithm.getHeaderName());
      if (value != null) {
        expectChecksum(algorithm, value);
        storeChecksum(algorithm);
      }
    }
    for (String name : headers.getOrDefault("x-amz-trailer", "").split(",", -1)) {
      if (!name.isBlank()) {
        declareTrailer(name.trim().toLowerCase(Locale.ROOT));
      }
    }
  }

  /** Returns the length of the content, or -1 if the request does not declare it. */
  long getDeclaredLength() {
    return declaredLength;
  }

  long getLength() {
    return length;
  }

  /** Selects the checksum of {@link #getAttributes}, before the first byte. */
  void storeChecksum(ChecksumAlgorithm algorithm) {
    addDigest(algorithm);
    storedAlgorithm = algorithm;
  }

  /** {@link #getAttributes} needs this before the first byte. */
  void enableEtag() {
    addDigest(ChecksumAlgorithm.MD5);
  }

  /** Returns a sink for the encoded body, which passes the content to {@code content}. */
  RequestBody.Sink createDecodingSink(RequestBody.Sink content) {
    return bytes -> {
      CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
      for (ByteBuffer slice : decodeBytes(bytes)) {
        written =
            written.thenCompose(
                unused -> Tasks.startAsync(() -> content.write(slice), Runnable::run));
      }
      return written;
    };
  }

  /** Consumes {@code bytes}, and returns the slices of it that are content. */
  List<ByteBuffer> decodeBytes(ByteBuffer bytes) throws S3Exception {
    List<ByteBuffer> slices = decoder == null ? List.of(bytes) : decoder.decodeBytes(bytes);
    for (ByteBuffer slice : slices) {
      length += slice.remaining();
      digests.values().forEach(digest -> digest.update(slice.duplicate()));
    }
    return slices;
  }

  void finishBody() throws S3Exception {
    Map<String, String> trailers = decoder == null ? Map.of() : decoder.finishBody();
    if (declaredLength >= 0 && length != declaredLength) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "the content has length=%d instead of %d".formatted(length, declaredLength));
    }
    if (!trailers.keySet().equals(trailerNames)) {
      throw S3Error.INVALID_REQUEST.createException(
          "the body has the trailers %s, but x-amz-trailer names %s"
              .formatted(trailers.keySet(), trailerNames));
    }
    for (Map.Entry<String, String> trailer : trailers.entrySet()) {
      expectChecksum(
          ChecksumAlgorithm.findByHeader(trailer.getKey()).orElseThrow(), trailer.getValue());
    }
    digests.forEach((algorithm, digest) -> values.put(algorithm, digest.digest()));
    for (Expectation expected : expectations) {
      if (!Arrays.equals(expected.value().array(), values.get(expected.algorithm()))) {
        throw expected
            .error()
            .createException(
                "the content does not have the " + expected.algorithm() + " that was sent");
      }
    }
  }

  /** Returns the ETag and the checksum of the verified content. */
  ObjectAttributes.Builder getAttributes() {
    ObjectAttributes.Builder attributes =
        ObjectAttributes.newBuilder()
            .setEtag(HexFormat.of().formatHex(requireNonNull(values.get(ChecksumAlgorithm.MD5))));
    if (storedAlgorithm != null) {
      attributes
          .getChecksumBuilder()
          .setName(storedAlgorithm.getHeaderName())
          .setValue(
              Base64.getEncoder().encodeToString(requireNonNull(values.get(storedAlgorithm))));
    }
    return attributes;
  }

  private void declareTrailer(String name) throws S3Exception {
    storeChecksum(
        ChecksumAlgorithm.findByHeader(name)
            .orElseThrow(
                () ->
                    S3Error.NOT_IMPLEMENTED.createException(
                        "the trailer " + name + " is not supported")));
    trailerNames.add(name);
  }

  private void expectChecksum(ChecksumAlgorithm algorithm, String base64) throws S3Exception {
    expectValue(algorithm, algorithm.decodeValue(base64, S3Error.BAD_DIGEST), S3Error.BAD_DIGEST);
  }

  private void expectValue(ChecksumAlgorithm algorithm, byte[] value, S3Error error) {
    addDigest(algorithm);
    expectations.add(new Expectation(algorithm, ByteBuffer.wrap(value), error));
  }

  private void addDigest(ChecksumAlgorithm algorithm) {
    digests.computeIfAbsent(algorithm, ChecksumAlgorithm::createDigest);
  }
}
