package io.chainfs.gateway.s3;

import io.chainfs.protocol.message.FileInfo;
import java.time.DateTimeException;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpDateTime;

/**
 * The conditional headers of a read, in the order of RFC 9110.
 *
 * @param prefix empty, or that of a copy's source
 */
record Conditions(Map<String, String> headers, String prefix) {
  /** Returns -1 for text that is no HTTP date. */
  static long parseDate(String text) {
    try {
      return HttpDateTime.parse(text).toInstant().toEpochMilli();
    } catch (IllegalArgumentException | DateTimeException e) {
      return -1;
    }
  }

  /** Clients also send an ETag without its quotes. */
  static String unquoteEtag(String text) {
    String etag = text.trim();
    return etag.length() > 1 && etag.startsWith("\"") && etag.endsWith("\"")
        ? etag.substring(1, etag.length() - 1)
        : etag;
  }

  void checkPreconditions(FileInfo file, String etag) throws S3Exception {
    String expectedEtags = headers.get(prefix + "if-match");
    long sinceMillis = getDate("if-unmodified-since");
    if (expectedEtags != null
        ? !isListed(expectedEtags, etag)
        : sinceMillis >= 0 && isModified(file, sinceMillis)) {
      throw createFailure();
    }
  }

  boolean isCached(FileInfo file, String etag) {
    String cachedEtags = headers.get(prefix + "if-none-match");
    long sinceMillis = getDate("if-modified-since");
    return cachedEtags != null
        ? isListed(cachedEtags.replace("W/", ""), etag)
        : sinceMillis >= 0 && !isModified(file, sinceMillis);
  }

  static S3Exception createFailure() {
    return S3Error.PRECONDITION_FAILED.createException(
        "At least one of the pre-conditions you specified did not hold");
  }

  private long getDate(String name) {
    String text = headers.get(prefix + name);
    return text == null ? -1 : parseDate(text);
  }

  /** A flush does not advance the modification time, so an open file always counts as modified. */
  private static boolean isModified(FileInfo file, long sinceMillis) {
    return file.getOpen() || file.getModificationTimeMillis() / 1000 > sinceMillis / 1000;
  }

  private static boolean isListed(String etags, String etag) {
    return Stream.of(etags.split(",", -1))
        .map(Conditions::unquoteEtag)
        .anyMatch(listed -> listed.equals("*") || listed.equals(etag));
  }
}
