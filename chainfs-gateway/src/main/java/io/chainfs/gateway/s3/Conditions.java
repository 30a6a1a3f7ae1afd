package io.chainfs.gateway.s3;

import io.chainfs.protocol.ObjectKeys;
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

  /**
   * Returns the length of the version that a ranged read selects with {@code If-Match}. A log that
   * has only grown since still has that version as its prefix, so a download in parts can finish.
   */
  long selectLength(FileInfo file, long length) {
    String etag = unquoteEtag(headers.getOrDefault(prefix + "if-match", ""));
    String suffix = etag.substring(etag.lastIndexOf('-') + 1);
    if (!headers.containsKey(prefix + "range") || !suffix.matches("[0-9a-f]{1,15}")) {
      return length;
    }
    long prefixLength = Long.parseLong(suffix, 16);
    boolean derived = file.getObject().getEtag().isEmpty();
    return derived && prefixLength < length && ObjectKeys.getEtag(file, prefixLength).equals(etag)
        ? prefixLength
        : length;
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

  /** A file with a writer can change at any time, so it always counts as modified. */
  private static boolean isModified(FileInfo file, long sinceMillis) {
    return ObjectTimes.hasWriter(file)
        || ObjectTimes.getLastModifiedMillis(file) / 1000 > sinceMillis / 1000;
  }

  private static boolean isListed(String etags, String etag) {
    return Stream.of(etags.split(",", -1))
        .map(Conditions::unquoteEtag)
        .anyMatch(listed -> listed.equals("*") || listed.equals(etag));
  }
}
