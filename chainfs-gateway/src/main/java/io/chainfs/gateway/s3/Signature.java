package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The Signature Version 4 of a request, from its header or its presigned URL. */
record Signature(
    String accessKeyId,
    String scope,
    String timestamp,
    String signedHeaders,
    String value,
    boolean presigned) {
  static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";

  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final Duration MAX_VALIDITY = Duration.ofDays(7);
  private static final Pattern CREDENTIAL =
      Pattern.compile("([^/]{1,128})/(\\d{8}/[^/]{0,128}/s3/aws4_request)");
  private static final Pattern SPACES = Pattern.compile("[ \t]+");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Verifies the signatures of a body's chunks, each of which covers the previous one. */
  static final class Chain {
    private static final String EMPTY_HASH = hashText("");

    private final Mac signer;
    private final String context;
    private String previousSignature;

    private Chain(Mac signer, Signature seed) {
      this.signer = signer;
      context = "\n" + seed.timestamp + "\n" + seed.scope + "\n";
      previousSignature = "";
    }

    void verifyChunk(byte[] sha256, String signature) throws S3Exception {
      verifyText(
          "-PAYLOAD"
              + context
              + previousSignature
              + "\n"
              + EMPTY_HASH
              + "\n"
              + HexFormat.of().formatHex(sha256),
          signature);
    }

    void verifyTrailer(String trailer, String signature) throws S3Exception {
      verifyText("-TRAILER" + context + previousSignature + "\n" + hashText(trailer), signature);
    }

    private boolean acceptText(String text, String signature) {
      String expected =
          HexFormat.of().formatHex(signer.doFinal((ALGORITHM + text).getBytes(UTF_8)));
      previousSignature = expected;
      return MessageDigest.isEqual(expected.getBytes(UTF_8), signature.getBytes(UTF_8));
    }

    private void verifyText(String text, String signature) throws S3Exception {
      if (!acceptText(text, signature)) {
        throw S3Error.SIGNATURE_DOES_NOT_MATCH.createException("a signature in the body is wrong");
      }
    }
  }

  /** Checks everything that needs no secret. Any region is accepted. */
  static Signature parse(RequestHead head, Instant now) throws S3Exception {
    String authorization = head.headers().get("authorization");
    Map<String, String> query = head.parameters();
    boolean presigned = query.containsKey("X-Amz-Algorithm");
    if (authorization == null && !presigned && !query.containsKey("AWSAccessKeyId")) {
      throw S3Error.ACCESS_DENIED.createException("the request is not signed");
    }
    if (authorization != null && presigned) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "the request is signed in its header and its query");
    }
    if (authorization == null
        ? !ALGORITHM.equals(query.get("X-Amz-Algorithm"))
        : !authorization.startsWith(ALGORITHM + " ")) {
      throw S3Error.INVALID_REQUEST.createException(
          "The authorization mechanism you have provided is not supported. Please use AWS4-HMAC-SHA256.");
    }
    Map<String, String> fields = authorization == null ? query : parseHeader(authorization, head);
    Matcher credential = CREDENTIAL.matcher(fields.getOrDefault("X-Amz-Credential", ""));
    String timestamp = fields.getOrDefault("X-Amz-Date", "");
    String signedHeaders = fields.get("X-Amz-SignedHeaders");
    String value = fields.get("X-Amz-Signature");
    Instant time = parseTime(timestamp);
    if (!credential.matches()
        || !credential.group(2).regionMatches(0, timestamp, 0, 8)
        || signedHeaders == null
        || value == null) {
      throw (presigned
              ? S3Error.AUTHORIZATION_QUERY_PARAMETERS_ERROR
              : S3Error.AUTHORIZATION_HEADER_MALFORMED)
          .createException(
              "expected SignedHeaders, Signature and Credential=KEY/DATE/REGION/s3/aws4_request, with the date of x-amz-date");
    }
    if (presigned) {
      checkValidity(time, RequestHead.parseNumber(query.getOrDefault("X-Amz-Expires", "")), now);
    } else if (Duration.between(time, now).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.createException(
          "x-amz-date=%s is over 15 minutes from the gateway's time=%s".formatted(timestamp, now));
    }
    return new Signature(
        credential.group(1), credential.group(2), timestamp, signedHeaders, value, presigned);
  }

  /** Returns the verifier of the body's signatures. */
  Chain verifyRequest(RequestHead head, byte[] secret) throws S3Exception {
    byte[] key = ("AWS4" + new String(secret, UTF_8)).getBytes(UTF_8);
    for (String component : scope.split("/", -1)) {
      key = createSigner(key).doFinal(component.getBytes(UTF_8));
    }
    Chain chain = new Chain(createSigner(key), this);
    String suffix =
        String.join(
            "\n", formatQuery(head), formatHeaders(head), signedHeaders, getPayloadHash(head));
    // Clients sign either the canonical escapes or their own. Both determine the decoded path.
    for (String path :
        List.of(head.rawPath(), RequestHead.encodeText(head.path(), /* keepSlashes= */ true))) {
      if (path.chars().allMatch(character -> character < 0x80)
          && chain.acceptText(
              chain.context + hashText(head.method() + "\n" + path + "\n" + suffix), value)) {
        return chain;
      }
    }
    throw S3Error.SIGNATURE_DOES_NOT_MATCH.createException(
        "the signature does not match the request and the key's secret");
  }

  /** Omits the value, which is a credential until it expires. */
  @Override
  public String toString() {
    return "signature of accessKeyId=" + accessKeyId;
  }

  private String getPayloadHash(RequestHead head) throws S3Exception {
    String hash = head.headers().get("x-amz-content-sha256");
    if (hash != null) {
      return hash;
    }
    if (!presigned) {
      throw S3Error.INVALID_REQUEST.createException("the header x-amz-content-sha256 is missing");
    }
    return head.parameters().getOrDefault("X-Amz-Content-Sha256", UNSIGNED_PAYLOAD);
  }

  private String formatHeaders(RequestHead head) throws S3Exception {
    Set<String> names = new LinkedHashSet<>(List.of(signedHeaders.split(";", -1)));
    for (String name : head.headers().keySet()) {
      // The payload hash is signed in any case.
      boolean required =
          name.equals("host")
              || (name.startsWith("x-amz-") && !name.equals("x-amz-content-sha256"));
      if (required && !names.contains(name)) {
        throw S3Error.ACCESS_DENIED.createException("the header " + name + " is not signed");
      }
    }
    StringBuilder text = new StringBuilder();
    for (String name : names) {
      String header = head.headers().getOrDefault(name, "");
      text.append(name)
          .append(':')
          .append(SPACES.matcher(header.trim()).replaceAll(" "))
          .append('\n');
    }
    return text.toString();
  }

  private String formatQuery(RequestHead head) {
    Map<String, String> encoded = new TreeMap<>();
    head.parameters()
        .forEach(
            (name, text) ->
                encoded.put(
                    RequestHead.encodeText(name, false), RequestHead.encodeText(text, false)));
    if (presigned) {
      encoded.remove("X-Amz-Signature");
    }
    return encoded.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining("&"));
  }

  /** Returns the fields under the names that they have in a presigned URL. */
  private static Map<String, String> parseHeader(String authorization, RequestHead head) {
    Map<String, String> fields = new HashMap<>();
    for (String field : authorization.substring(ALGORITHM.length()).split(",", -1)) {
      String[] parts = field.trim().split("=", 2);
      fields.put("X-Amz-" + parts[0], parts[parts.length - 1]);
    }
    String date = head.headers().getOrDefault("date", "");
    long dateMillis = head.headers().containsKey("x-amz-date") ? -1 : Conditions.parseDate(date);
    fields.put(
        "X-Amz-Date",
        dateMillis < 0
            ? head.headers().getOrDefault("x-amz-date", date)
            : TIME_FORMAT.format(Instant.ofEpochMilli(dateMillis).atOffset(ZoneOffset.UTC)));
    return fields;
  }

  private static Instant parseTime(String timestamp) throws S3Exception {
    try {
      return LocalDateTime.parse(timestamp, TIME_FORMAT).toInstant(ZoneOffset.UTC);
    } catch (DateTimeParseException e) {
      throw S3Error.ACCESS_DENIED.createException(
          "expected an x-amz-date such as 20270110T053000Z");
    }
  }

  private static void checkValidity(Instant time, long validSeconds, Instant now)
      throws S3Exception {
    if (validSeconds < 0 || validSeconds > MAX_VALIDITY.toSeconds()) {
      throw S3Error.AUTHORIZATION_QUERY_PARAMETERS_ERROR.createException(
          "X-Amz-Expires must be from 0 to " + MAX_VALIDITY.toSeconds());
    }
    if (now.isAfter(time.plusSeconds(validSeconds))) {
      throw S3Error.ACCESS_DENIED.createException("Request has expired");
    }
    if (time.isAfter(now.plus(MAX_CLOCK_SKEW))) {
      throw S3Error.ACCESS_DENIED.createException("Request is not valid yet");
    }
  }

  /** Each char of {@code text} is one byte. */
  private static String hashText(String text) {
    return HexFormat.of()
        .formatHex(ChecksumAlgorithm.SHA256.createDigest().digest(text.getBytes(ISO_8859_1)));
  }

  private static Mac createSigner(byte[] key) {
    try {
      Mac signer = Mac.getInstance("HmacSHA256");
      signer.init(new SecretKeySpec(key, "HmacSHA256"));
      return signer;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
