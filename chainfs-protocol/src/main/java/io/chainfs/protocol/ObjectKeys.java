package io.chainfs.protocol;

import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ObjectName;

/** How S3's keys and ETags map to the namespace. See journal/s3.md. */
public final class ObjectKeys {
  public static final int MAX_PART_NUMBER = 10_000;

  /** Starts the message of {@code FILE_NOT_FOUND} if the key's object is what is absent. */
  public static final String ABSENCE_MESSAGE_PREFIX = "no such object: ";

  private ObjectKeys() {}

  /**
   * Returns whether {@code key} is the only spelling of a relative path, so that it has no alias.
   */
  public static boolean isValid(String key) {
    String path = "/" + key + (isDirectory(key) ? "" : "/");
    return !path.contains("//")
        && !path.contains("/./")
        && !path.contains("/../")
        && key.indexOf('\0') < 0;
  }

  public static boolean isDirectory(String key) {
    return key.endsWith("/");
  }

  public static String getPath(ObjectName name) {
    return name.getBucket() + "/" + name.getKey();
  }

  /** Returns the prefix up to and including its last slash. */
  public static String getDirectoryKey(String prefix) {
    return prefix.substring(0, prefix.lastIndexOf('/') + 1);
  }

  public static String getListedDirectory(ListObjectsRequest request) {
    return request.getBucket() + "/" + getDirectoryKey(request.getPrefix());
  }

  /** Compares in the order of UTF-8 bytes, which is that of code points but not of chars. */
  public static int compareKeys(String first, String second) {
    int commonLength = Math.min(first.length(), second.length());
    for (int index = 0; index < commonLength; index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return Integer.compare(first.length(), second.length());
  }

  /**
   * Returns the ETag, without quotes, of a file's first {@code length} bytes. A derived one has
   * dashes, so that no client takes it for an MD5 digest.
   */
  public static String getEtag(FileInfo file, long length) {
    if (!file.getObject().getEtag().isEmpty()) {
      return file.getObject().getEtag();
    }
    if (file.getDirectory()) {
      return "d41d8cd98f00b204e9800998ecf8427e"; // The MD5 digest of no bytes.
    }
    return String.join(
        "-",
        Long.toHexString(file.getFileId()),
        Long.toHexString(file.getTruncationCount()),
        Long.toHexString(file.getEditCount()),
        Long.toHexString(length));
  }
}
