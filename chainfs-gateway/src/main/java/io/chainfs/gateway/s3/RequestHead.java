package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.chainfs.gateway.support.HttpExchange;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.http.HttpField;

/**
 * The request line and headers of an S3 request, with path-style addressing.
 *
 * @param headers by lowercase name. Each char of a value is one byte of the request.
 */
record RequestHead(
    String method,
    String rawPath,
    String path,
    Map<String, String> parameters,
    Map<String, String> headers) {
  private static final HexFormat PERCENT_ESCAPE = HexFormat.of().withUpperCase();

  static RequestHead parse(
      String method, String rawPath, String rawQuery, Iterable<HttpField> fields)
      throws S3Exception {
    Map<String, String> headers = new HashMap<>();
    for (HttpField field : fields) {
      headers.merge(
          field.getLowerCaseName(),
          requireNonNullElse(field.getValue(), ""),
          (first, next) -> first + "," + next);
    }
    if (!rawPath.startsWith("/")) {
      throw S3Error.INVALID_URI.createException("the path must start with a slash");
    }
    try {
      return new RequestHead(
          method, rawPath, HttpExchange.decodePath(rawPath), parseQuery(rawQuery), headers);
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_URI.createException(String.valueOf(e.getMessage()));
    }
  }

  /** Escapes all but the unreserved characters of RFC 3986, as SigV4 does. */
  static String encodeText(String text, boolean keepSlashes) {
    StringBuilder encoded = new StringBuilder();
    for (byte octet : text.getBytes(UTF_8)) {
      if ((octet > 0 && Character.isLetterOrDigit(octet))
          || "-._~".indexOf(octet) >= 0
          || (keepSlashes && octet == '/')) {
        encoded.append((char) octet);
      } else {
        PERCENT_ESCAPE.toHexDigits(encoded.append('%'), octet);
      }
    }
    return encoded.toString();
  }

  /** Returns the decimal number, or -1 for any other text. */
  static long parseNumber(String text) {
    boolean valid =
        !text.isEmpty()
            && text.length() <= 18
            && text.chars().allMatch(digit -> digit >= '0' && digit <= '9');
    return valid ? Long.parseLong(text) : -1;
  }

  String getBucket() {
    int end = path.indexOf('/', 1);
    return path.substring(1, end < 0 ? path.length() : end);
  }

  String getKey() {
    int end = path.indexOf('/', 1);
    return end < 0 ? "" : path.substring(end + 1);
  }

  /**
   * Returns the headers, and the {@code x-amz-} headers that a presigner has moved to the query.
   */
  Map<String, String> mergeHeaders() throws S3Exception {
    Map<String, String> merged = new TreeMap<>(headers);
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      String name = parameter.getKey().toLowerCase(Locale.ROOT);
      if (name.startsWith("x-amz-")) {
        String value = new String(parameter.getValue().getBytes(UTF_8), ISO_8859_1);
        String header = merged.put(name, value);
        if (!name.matches("[a-z0-9._-]+") || (header != null && !header.equals(value))) {
          throw S3Error.INVALID_ARGUMENT.createException(
              "the parameter " + name + " is no header name, or differs from that header");
        }
      }
    }
    return merged;
  }

  private static Map<String, String> parseQuery(String rawQuery) {
    Map<String, String> parameters = new HashMap<>();
    for (String field : rawQuery.split("&", -1)) {
      String[] parts = field.split("=", 2);
      String name = HttpExchange.decodeText(parts[0]);
      if (!field.isEmpty()
          && parameters.put(name, parts.length == 1 ? "" : HttpExchange.decodeText(parts[1]))
              != null) {
        throw new IllegalArgumentException("the query parameter '" + name + "' is repeated");
      }
    }
    return parameters;
  }
}
