package io.chainfs.gateway.webhdfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/** WebHDFS transfers have two steps. The gateway names itself as the server of the second. */
final class Redirects {
  /** A request target may contain it, but a header cannot. */
  private static final Pattern NON_ASCII_TEXT = Pattern.compile("[^!-~]+");

  static final String VERSION_PARAMETER = "contentversion";

  private Redirects() {}

  /** An append keeps the version, because it keeps the bytes that a reader has. */
  static String formatVersion(long fileId, long truncationCount) {
    return fileId + "-" + truncationCount;
  }

  /**
   * Answers the first step of a read of Hadoop's client, and returns whether it did. That client
   * reuses the location after each seek, so it can name the version that was opened.
   */
  static boolean sendVersionedLocation(Exchange exchange, ChainFsClient client) throws IOException {
    String userAgent = exchange.getRequest().getHeaders().get(HttpHeader.USER_AGENT);
    if (userAgent == null
        || !userAgent.startsWith("Java/")
        || exchange.findParameter("buffersize").isEmpty()
        || exchange.getFlag("data", false)) {
      return false;
    }
    FileStatus file = requireFile(exchange, client);
    return sendLocation(
        exchange,
        VERSION_PARAMETER + "=" + formatVersion(file.fileId(), file.truncationCount()) + "&");
  }

  /**
   * Answers the first step of a read for a client that needs one, and returns whether it did.
   * Others get the content at once: they may not follow a redirect, and would take its body for the
   * file.
   */
  static boolean sendReadLocation(Exchange exchange, ChainFsClient client) throws IOException {
    // Ruby's webhdfs gem refuses any other answer than a redirect.
    boolean needsLocation =
        exchange.getFlag("noredirect", false)
            || "Ruby".equals(exchange.getRequest().getHeaders().get(HttpHeader.USER_AGENT));
    if (!needsLocation || exchange.getFlag("data", false)) {
      return false;
    }
    requireFile(exchange, client);
    return sendLocation(exchange);
  }

  private static FileStatus requireFile(Exchange exchange, ChainFsClient client)
      throws IOException {
    FileStatus status = client.getStatus(exchange.getPath(), LengthMode.SEALED);
    if (status.directory()) {
      throw new ChainFsException(
          ErrorCode.IS_A_DIRECTORY, "Path is not a file: " + exchange.getPath());
    }
    return status;
  }

  /** Answers any first step. Returns whether it did. */
  static boolean sendLocation(Exchange exchange) throws IOException {
    return sendLocation(exchange, "");
  }

  private static boolean sendLocation(Exchange exchange, String queryPrefix) throws IOException {
    if (exchange.getFlag("data", false)) {
      return false;
    }
    String location =
        NON_ASCII_TEXT
            .matcher(exchange.getRequest().getHttpURI().asString())
            .replaceAll(text -> URLEncoder.encode(text.group(), UTF_8))
            .replaceFirst("\\?", "?data=true&" + queryPrefix);
    if (exchange.getFlag("noredirect", false)) {
      exchange.sendJson("Location", location);
    } else {
      exchange.getResponse().setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
      exchange.getResponse().getHeaders().put(HttpHeader.LOCATION, location);
    }
    return true;
  }
}
