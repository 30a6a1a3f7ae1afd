package io.chainfs.gateway.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request, parsed, and its response. Invalid input throws {@link IllegalArgumentException}. */
public final class Exchange {
  public static final String JSON_TYPE = "application/json";

  private static final Pattern TARGET = Pattern.compile("/(webhdfs|stream)/v1(?:/(.*))?");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Request request;
  private final Response response;
  private final boolean stream;
  private final String path;
  private final Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public Exchange(Request request, Response response) {
    this.request = request;
    this.response = response;
    Matcher target = TARGET.matcher(request.getHttpURI().getPath());
    if (!target.matches()) {
      throw new IllegalArgumentException("expected /webhdfs/v1/PATH or /stream/v1/PATH");
    }
    stream = target.group(1).equals("stream");
    path = "/" + (target.group(2) == null ? "" : decodePath(target.group(2)));
    Request.extractQueryParameters(request, UTF_8)
        .forEach(field -> parameters.put(field.getName(), field.getValue()));
  }

  public static void checkOffset(String path, long offset, long fileLength) {
    if (offset > fileLength) {
      throw new IllegalArgumentException(
          "offset=%d exceeds length=%d of %s".formatted(offset, fileLength, path));
    }
  }

  public Request getRequest() {
    return request;
  }

  public Response getResponse() {
    return response;
  }

  /** Returns whether the request is for the streaming endpoint instead of WebHDFS. */
  public boolean isStream() {
    return stream;
  }

  public String getPath() {
    return path;
  }

  public String getOperation() {
    return getParameter("op").toUpperCase(Locale.ROOT);
  }

  /** An empty value counts as absent, as in WebHDFS. */
  public Optional<String> findParameter(String name) {
    return Optional.ofNullable(parameters.get(name)).filter(value -> !value.isEmpty());
  }

  public String getParameter(String name) {
    return findParameter(name).orElseThrow(() -> createMissingParameterError(name));
  }

  public Optional<Long> findLong(String name) {
    String expected = "an integer from 0 to " + Long.MAX_VALUE;
    Optional<String> value = findMatchingParameter(name, "\\d{1,19}", expected);
    try {
      return value.map(Long::valueOf);
    } catch (NumberFormatException e) {
      throw createInvalidValueError(name, value.orElseThrow(), expected);
    }
  }

  public long getLong(String name) {
    return findLong(name).orElseThrow(() -> createMissingParameterError(name));
  }

  public boolean getFlag(String name, boolean defaultValue) {
    return findMatchingParameter(name, "(?i)true|false", "true or false")
        .map(Boolean::valueOf)
        .orElse(defaultValue);
  }

  /** For values other than text, "null" counts as absent too. */
  public Optional<String> findMatchingParameter(String name, String regex, String expected) {
    Optional<String> value = findParameter(name).filter(text -> !text.equals("null"));
    if (value.isPresent() && !value.get().matches(regex)) {
      throw createInvalidValueError(name, value.get(), expected);
    }
    return value;
  }

  /** Responds with an object that has one field. */
  public void sendJson(String fieldName, Object value) throws IOException {
    MAPPER.writeValue(openJsonBody(), Map.of(fieldName, value));
  }

  /** Closing the generator completes the response, so leave it open after a failure. */
  public JsonGenerator createJsonGenerator() throws IOException {
    return MAPPER
        .createGenerator(openJsonBody())
        .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
  }

  /** Jetty's decoders would drop the text after a semicolon, or replace invalid UTF-8. */
  private static String decodePath(String encodedPath) {
    String octets = new String(encodedPath.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
    try {
      return UTF_8
          .newDecoder()
          .decode(ISO_8859_1.encode(URLDecoder.decode(octets, ISO_8859_1)))
          .toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("the path /" + encodedPath + " is not UTF-8", e);
    }
  }

  private OutputStream openJsonBody() {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, JSON_TYPE);
    return Response.asBufferedOutputStream(request, response);
  }

  private static IllegalArgumentException createInvalidValueError(
      String name, String value, String expected) {
    return new IllegalArgumentException(
        "invalid %s=%s: expected %s".formatted(name, value, expected));
  }

  private static IllegalArgumentException createMissingParameterError(String name) {
    return new IllegalArgumentException("the query parameter '" + name + "' is required");
  }
}
