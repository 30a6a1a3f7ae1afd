package io.chainfs.gateway.s3;

import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ContentVersion;
import io.chainfs.protocol.message.FileInfo;
import java.time.DateTimeException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpDateTime;

/**
 * The conditional headers of a read, in the order of RFC 9110.
 *
 * @param prefix empty, or that of a copy's source
 */
record Conditions(Map<String, String> headers, String prefix) {
  record Version(String etag, long length) {}

  /** The groups are the edit count and the length. */
  private static final Pattern DERIVED_ETAG =
      Pattern.compile("[0-9a-f]+-[0-9a-f]+-([0-9a-f]{1,15})-([0-9a-f]{1,15})");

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
   * Returns the version that a ranged read selects with {@code If-Match}, or else the present one.
   * A log that has only grown since still has that version as its prefix, so a download in parts
   * can finish.
   */
  Version selectVersion(FileInfo file, long length) {
    Version present = new Version(ObjectKeys.getEtag(file, length), length);
    String etag = unquoteEtag(headers.getOrDefault(prefix + "if-match", ""));
    Matcher fields = DERIVED_ETAG.matcher(etag);
    if (!headers.containsKey(prefix + "range")
        || !file.getObject().getEtag().isEmpty()
        || !fields.matches()) {
      return present;
    }
    long editCount = Long.parseLong(fields.group(1), 16);
    long prefixLength = Long.parseLong(fields.group(2), 16);
    FileInfo earlier = file.toBuilder().setEditCount(editCount).build();
    return prefixLength <= length
            && isPrefix(file, editCount, prefixLength)
            && ObjectKeys.getEtag(earlier, prefixLength).equals(etag)
        ? new Version(etag, prefixLength)
        : present;
  }

  /**
   * A lease recovery may discard visible bytes, and the next writer puts others at their offset.
   */
  private static boolean isPrefix(FileInfo file, long editCount, long length) {
    if (editCount >= file.getEditCount() || !file.hasOldestPrefix()) {
      return editCount == file.getEditCount();
    }
    ContentVersion oldest = file.getOldestPrefix();
    return editCount == oldest.getEditCount()
        ? length <= oldest.getLength()
        : editCount > oldest.getEditCount();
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
