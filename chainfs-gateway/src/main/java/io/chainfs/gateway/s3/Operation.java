package io.chainfs.gateway.s3;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The supported operations, with the parameters and the headers that each honors. A request with
 * any other that could change its result is refused.
 */
enum Operation {
  // The first match wins, so an operation with a selector precedes the one without.
  LIST_BUCKETS("GET /", "", "max-buckets prefix continuation-token bucket-region", ""),
  GET_BUCKET_LOCATION("GET /bucket", "location", "", ""),
  GET_BUCKET_VERSIONING("GET /bucket", "versioning", "", ""),
  LIST_MULTIPART_UPLOADS(
      "GET /bucket",
      "uploads",
      "prefix delimiter encoding-type max-uploads key-marker upload-id-marker",
      ""),
  LIST_OBJECT_VERSIONS(
      "GET /bucket",
      "versions",
      "prefix delimiter encoding-type max-keys key-marker version-id-marker",
      ""),
  LIST_OBJECTS_V2(
      "GET /bucket",
      "list-type",
      "prefix delimiter encoding-type max-keys start-after continuation-token fetch-owner",
      ""),
  LIST_OBJECTS("GET /bucket", "", "prefix delimiter encoding-type max-keys marker", ""),
  HEAD_BUCKET("HEAD /bucket", "", "", ""),
  CREATE_BUCKET("PUT /bucket", "", "", ""),
  DELETE_BUCKET("DELETE /bucket", "", "", ""),
  DELETE_OBJECTS("POST /bucket", "delete", "", ""),
  GET_OBJECT_TAGGING("GET /bucket/key", "tagging", "versionId", ""),
  LIST_PARTS("GET /bucket/key", "uploadId", "max-parts part-number-marker encoding-type", ""),
  GET_OBJECT("GET /bucket/key", "", Names.READ_PARAMETERS, Names.READ_HEADERS),
  HEAD_OBJECT("HEAD /bucket/key", "", Names.READ_PARAMETERS, Names.READ_HEADERS),
  UPLOAD_PART_COPY(
      "COPY /bucket/key",
      "uploadId",
      "partNumber",
      Names.COPY_HEADERS + " x-amz-copy-source-range"),
  COPY_OBJECT(
      "COPY /bucket/key",
      "",
      "",
      Names.COPY_HEADERS + " if-match if-none-match x-amz-metadata-directive"),
  UPLOAD_PART("PUT /bucket/key", "uploadId", "partNumber", ""),
  PUT_OBJECT("PUT /bucket/key", "", "", "if-match if-none-match x-amz-write-offset-bytes"),
  CREATE_MULTIPART_UPLOAD("POST /bucket/key", "uploads", "", ""),
  COMPLETE_MULTIPART_UPLOAD(
      "POST /bucket/key", "uploadId", "", "if-match if-none-match x-amz-mp-object-size"),
  ABORT_MULTIPART_UPLOAD("DELETE /bucket/key", "uploadId", "", ""),
  DELETE_OBJECT("DELETE /bucket/key", "", "versionId", "if-match");

  private static final class Names {
    static final String READ_PARAMETERS =
        "versionId partNumber response-cache-control response-content-disposition response-content-encoding"
            + " response-content-language response-content-type response-expires";
    static final String READ_HEADERS =
        "range if-range if-match if-none-match if-modified-since if-unmodified-since";
    static final String COPY_HEADERS =
        "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match"
            + " x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
  }

  /** The headers that a server must understand. */
  private static final Pattern SIGNIFICANT_HEADER =
      Pattern.compile("x-amz-.*|if-.*|range|content-range");

  /** The headers of signatures, payloads and attributes, and those without an effect here. */
  private static final Pattern COMMON_HEADER =
      Pattern.compile(
          "x-amz-(algorithm|credential|date|expires|signature|signedheaders|content-sha256|trailer"
              + "|decoded-content-length|sdk-checksum-algorithm|checksum-(algorithm|mode|type)|meta-.*"
              + "|api-version|bypass-governance-retention|optional-object-attributes|request-payer|security-token|tagging-directive|te|user-agent)");

  /** The values that the endpoint honors, or that select what it does anyway. */
  private static final Map<String, Set<String>> DEFAULT_VALUES =
      Map.of(
          "x-amz-acl", Set.of("", "private", "bucket-owner-full-control"),
          "x-amz-bucket-object-lock-enabled", Set.of("false", "False"),
          "x-amz-object-ownership", Set.of("BucketOwnerEnforced"),
          "x-amz-storage-class", Set.of("STANDARD"),
          "x-amz-tagging", Set.of(""),
          "transfer-encoding", Set.of("chunked", "identity"));

  private final String route;
  private final String selector;
  private final String parameterNames;
  private final String headerNames;

  Operation(String route, String selector, String parameterNames, String headerNames) {
    this.route = route;
    this.selector = selector;
    this.parameterNames = " x-id " + selector + " " + parameterNames + " ";
    this.headerNames = " " + headerNames + " ";
  }

  /** {@code headers} includes those of the query. */
  static Operation selectOperation(RequestHead head, Map<String, String> headers)
      throws S3Exception {
    String method =
        head.method().equals("PUT") && headers.containsKey("x-amz-copy-source")
            ? "COPY"
            : head.method();
    String route =
        method
            + (head.path().equals("/")
                ? " /"
                : head.getKey().isEmpty() ? " /bucket" : " /bucket/key");
    for (Operation operation : values()) {
      if (operation.route.equals(route)
          && !head.method().equals("COPY")
          && (operation.selector.isEmpty() || head.parameters().containsKey(operation.selector))) {
        operation.checkSupport(head.parameters(), headers);
        return operation;
      }
    }
    throw (method.equals("POST") ? S3Error.NOT_IMPLEMENTED : S3Error.METHOD_NOT_ALLOWED)
        .createException("this %s request is not supported".formatted(head.method()));
  }

  private void checkSupport(Map<String, String> parameters, Map<String, String> headers)
      throws S3Exception {
    for (String name : parameters.keySet()) {
      if (!isListed(parameterNames, name) && !name.toLowerCase(Locale.ROOT).startsWith("x-amz-")) {
        throw createRefusal("parameter " + name);
      }
    }
    checkVersionId(parameters.getOrDefault("versionId", "null"));
    for (Map.Entry<String, String> header : headers.entrySet()) {
      String name = header.getKey();
      Set<String> defaultValues = DEFAULT_VALUES.get(name);
      if (defaultValues != null && !defaultValues.contains(header.getValue())) {
        throw createRefusal("value of the header " + name);
      }
      if (defaultValues == null
          && SIGNIFICANT_HEADER.matcher(name).matches()
          && !isListed(headerNames, name)
          && !COMMON_HEADER.matcher(name).matches()
          && ChecksumAlgorithm.findByHeader(name).isEmpty()) {
        throw createRefusal("header " + name);
      }
    }
  }

  /** Without versioning, each object's only version has the ID "null". */
  static void checkVersionId(String versionId) throws S3Exception {
    if (!versionId.equals("null")) {
      throw S3Error.INVALID_ARGUMENT.createException("Invalid version id specified");
    }
  }

  private static boolean isListed(String names, String name) {
    return !name.isEmpty() && !name.contains(" ") && names.contains(" " + name + " ");
  }

  private S3Exception createRefusal(String subject) {
    return S3Error.NOT_IMPLEMENTED.createException(
        "the %s is not supported in %s".formatted(subject, this));
  }
}
