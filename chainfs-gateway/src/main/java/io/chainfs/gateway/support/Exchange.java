package io.chainfs.gateway.support;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request, parsed, and its response. Invalid input throws {@link IllegalArgumentException}. */
public final class Exchange extends HttpExchange {
  public static final String JSON_TYPE = "application/json";

  private static final Pattern TARGET = Pattern.compile("/(webhdfs|stream)/v1(?:/(.*))?");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final boolean stream;
  private final String path;
  private final Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public Exchange(Request request, Response response) {
    super(request, response);
    Matcher target = TARGET.matcher(request.getHttpURI().getPath());
    if (!target.matches()) {
      throw new IllegalArgumentException("expected /webhdfs/v1/PATH or /stream/v1/PATH");
    }
    stream = target.group(1).equals("stream");
    if (request.getHttpURI().getFragment() != null) {
      throw new IllegalArgumentException("a # in the request target must be escaped as %23");
    }
    path = "/" + (target.group(2) == null ? "" : decodePath(target.group(2)));
    for (String field : requireNonNullElse(request.getHttpURI().getQuery(), "").split("&", -1)) {
      String[] parts = field.split("=", 2);
      addParameter(decodeText(parts[0]), parts.length == 1 ? "" : decodeText(parts[1]));
    }
  }

  public static void checkOffset(String path, long offset, long fileLength) {
    if (offset > fileLength) {
      throw new IllegalArgumentException(
          "offset=%d exceeds length=%d of %s".formatted(offset, fileLength, path));
    }
  }

  /** Returns whether the request is for the streaming endpoint instead of WebHDFS. */
  public boolean isStream() {
    return stream;
  }

  @Override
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

  /** For a parameter whose absence is unsafe. An empty value is usually an unset variable. */
  public void checkNotEmpty(String name) {
    if ("".equals(parameters.get(name))) {
      throw createInvalidValueError(name, "", "a value");
    }
  }

  /** For an integer that makes a change conditional. "null" is usually a failed JSON lookup. */
  public Optional<Long> findCondition(String name) {
    Optional<Long> value = findLong(name);
    if (value.isEmpty() && parameters.containsKey(name)) {
      throw createInvalidValueError(name, parameters.get(name), "an integer");
    }
    return value;
  }

  public Set<String> getParameterNames() {
    return Collections.unmodifiableSet(parameters.keySet());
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

  /** In WebHDFS, "null" counts as absent too for values other than text. */
  public Optional<String> findMatchingParameter(String name, String regex, String expected) {
    Optional<String> value = findParameter(name).filter(text -> stream || !text.equals("null"));
    if (value.isPresent() && !value.get().matches(regex)) {
      throw createInvalidValueError(name, value.get(), expected);
    }
    return value;
  }

  /** Responds with an object that has one field. */
  public void sendJson(String fieldName, Object value) throws IOException {
    MAPPER.writeValue(openJsonBody(), Map.of(fieldName, value));
  }

  /** Sets the content type. The caller sends the bytes of {@code buffer}. */
  public JsonGenerator createJsonGenerator(OutputStream buffer) throws IOException {
    getResponse().getHeaders().put(HttpHeader.CONTENT_TYPE, JSON_TYPE);
    return MAPPER.createGenerator(buffer);
  }

  /** A redirect puts its {@code data} before that of the client. */
  private void addParameter(String name, String value) {
    String firstValue = parameters.putIfAbsent(name, value);
    if (firstValue != null && !firstValue.equals(value) && !name.equalsIgnoreCase("data")) {
      throw new IllegalArgumentException(
          "the query parameter '%s' has two values: %s and %s".formatted(name, firstValue, value));
    }
  }

  private OutputStream openJsonBody() {
    getResponse().getHeaders().put(HttpHeader.CONTENT_TYPE, JSON_TYPE);
    return Response.asBufferedOutputStream(getRequest(), getResponse());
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
