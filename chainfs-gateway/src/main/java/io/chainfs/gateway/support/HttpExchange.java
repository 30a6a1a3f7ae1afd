package io.chainfs.gateway.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request of any endpoint, and its response. */
public abstract class HttpExchange {
  /** The HTTP parser has replaced each unescaped byte that is not UTF-8 with U+FFFD. */
  private static final Pattern MALFORMED_TEXT = Pattern.compile("\\x{FFFD}|%(?!\\p{XDigit}{2})");

  private final Request request;
  private final Response response;

  protected HttpExchange(Request request, Response response) {
    this.request = request;
    this.response = response;
  }

  /** Returns the ChainFS path that the request names. */
  public abstract String getPath();

  public final Request getRequest() {
    return request;
  }

  public final Response getResponse() {
    return response;
  }

  public final MonitoredEndPoint getSocket() {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return (MonitoredEndPoint) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
  }

  /** Like {@link #decodeText}, but a plus sign is no space. */
  public static String decodePath(String encodedPath) {
    return decodeText(encodedPath.replace("+", "%2B"));
  }

  /** Jetty's decoders would drop the text after a semicolon, or replace invalid UTF-8. */
  public static String decodeText(String encodedText) {
    if (MALFORMED_TEXT.matcher(encodedText).find()) {
      throw new IllegalArgumentException(encodedText + " is not percent-encoded UTF-8");
    }
    String octets = new String(encodedText.getBytes(UTF_8), ISO_8859_1);
    try {
      return UTF_8
          .newDecoder()
          .decode(ISO_8859_1.encode(URLDecoder.decode(octets, ISO_8859_1)))
          .toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(encodedText + " is not UTF-8", e);
    }
  }
}
