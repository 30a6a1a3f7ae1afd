package io.chainfs.gateway.s3;

import io.chainfs.protocol.message.ObjectAttributes;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bytes of an object that a read or a copy selects. */
record ContentRange(long offset, long length) {
  private static final Pattern RANGE = Pattern.compile("(?i)bytes=(\\d*)-(\\d*)");

  /** As S3 does, ignores a header that is not one well-formed range. */
  static Optional<ContentRange> parseReadRange(String header, long objectLength)
      throws S3Exception {
    Matcher range = RANGE.matcher(header);
    if (!range.matches() || (range.group(1).isEmpty() && range.group(2).isEmpty())) {
      return Optional.empty();
    }
    boolean suffix = range.group(1).isEmpty();
    long first =
        suffix
            ? Math.max(0, objectLength - parseOffset(range.group(2)))
            : parseOffset(range.group(1));
    long last = suffix || range.group(2).isEmpty() ? Long.MAX_VALUE : parseOffset(range.group(2));
    if (last < first) {
      return Optional.empty();
    }
    if (first >= objectLength) {
      throw createRangeError(header, objectLength);
    }
    return Optional.of(new ContentRange(first, Math.min(last, objectLength - 1) - first + 1));
  }

  static ContentRange parseCopyRange(String header, long objectLength) throws S3Exception {
    Matcher range = RANGE.matcher(header);
    if (!range.matches()
        || range.group(1).isEmpty()
        || range.group(2).isEmpty()
        || parseOffset(range.group(1)) > parseOffset(range.group(2))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-copy-source-range=" + header + " is not bytes=FIRST-LAST");
    }
    if (parseOffset(range.group(2)) >= objectLength) {
      throw createRangeError(header, objectLength);
    }
    return parseReadRange(header, objectLength).orElseThrow();
  }

  /** An object that no multipart upload has created, or that has changed since, is one part. */
  static ContentRange selectPart(ObjectAttributes attributes, long partNumber, long objectLength)
      throws S3Exception {
    if (attributes.getUploadId() == 0 && partNumber == 1) {
      return new ContentRange(0, objectLength);
    }
    if (attributes.getUploadId() != 0 && attributes.getPartRunsCount() == 0) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "this object's part lengths are not stored; use Range");
    }
    long offset = 0;
    long index = partNumber - 1;
    for (ObjectAttributes.PartRun run : attributes.getPartRunsList()) {
      if (index < run.getPartCount()) {
        return new ContentRange(offset + index * run.getPartLength(), run.getPartLength());
      }
      offset += run.getPartCount() * run.getPartLength();
      index -= run.getPartCount();
    }
    throw S3Error.INVALID_PART_NUMBER.createException("the object has no partNumber=" + partNumber);
  }

  String formatHeader(long objectLength) {
    return "bytes " + offset + "-" + (offset + length - 1) + "/" + objectLength;
  }

  private static long parseOffset(String digits) {
    long offset = RequestHead.parseNumber(digits.replaceFirst("^0+(?=.)", ""));
    return offset < 0 ? Long.MAX_VALUE : offset;
  }

  private static S3Exception createRangeError(String header, long objectLength) {
    return S3Error.INVALID_RANGE.createException(
        "range=%s is outside length=%d".formatted(header, objectLength));
  }
}
