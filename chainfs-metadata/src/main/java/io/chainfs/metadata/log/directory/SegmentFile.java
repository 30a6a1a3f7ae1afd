package io.chainfs.metadata.log.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.message.StoredLogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A Ratis log segment: a header followed by records, each a varint length, a {@link StoredLogEntry}
 * and the CRC32C of both.
 *
 * @param endIndex the last index according to the file name, or {@link Long#MAX_VALUE} if it is
 *     open
 */
public record SegmentFile(Path file, long startIndex, long endIndex) {
  public static final String OPEN_PREFIX = "log_inprogress_";

  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int TERM_TAG = 0x08;
  private static final int INDEX_TAG = 0x10;

  /**
   * The intact, consecutive records at the start of a segment.
   *
   * @param damaged whether the name or a later record shows that the segment had more records
   */
  record Prefix(SegmentFile segment, int byteCount, long nextIndex, boolean damaged) {}

  static List<SegmentFile> listSegments(Path logDirectory) throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(logDirectory)) {
      Matcher name = NAME_PATTERN.matcher(file.getFileName().toString());
      if (name.matches()) {
        long endIndex = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
        segments.add(new SegmentFile(file, Long.parseLong(name.group(1)), endIndex));
      }
    }
    segments.sort(Comparator.comparingLong(SegmentFile::startIndex));
    return segments;
  }

  Prefix readPrefix(Consumer<StoredLogEntry> consumer) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = 0;
    long nextIndex = startIndex;
    if (Arrays.equals(HEADER, Arrays.copyOf(content, HEADER.length))) {
      offset = HEADER.length;
      for (int length;
          nextIndex <= endIndex && (length = getRecordLength(content, offset)) > 0;
          nextIndex++) {
        StoredLogEntry entry =
            StoredLogEntry.parseFrom(
                CodedInputStream.newInstance(content, offset, length).readByteArray());
        if (entry.getIndex() != nextIndex) {
          break;
        }
        consumer.accept(entry);
        offset += length;
      }
    }
    boolean damaged =
        isOpen()
            ? IntStream.range(offset, content.length)
                .anyMatch(start -> getRecordLength(content, start) > 0)
            : nextIndex <= endIndex;
    return new Prefix(this, offset, nextIndex, damaged);
  }

  /** Durably reduces the file to a non-empty prefix. Only the last segment stays open. */
  void retainPrefix(Prefix prefix, boolean last) throws IOException {
    // After a failed sync, the page cache may hold pages of an open segment that are marked clean
    // but were never written. Only a new copy makes them durable.
    if (isOpen() || Files.size(file) != prefix.byteCount()) {
      DurableFiles.replaceFile(file, DurableFiles.readRange(file, 0, prefix.byteCount()));
    }
    if (!(isOpen() && last) && endIndex != prefix.nextIndex() - 1) {
      DurableFiles.publish(
          file, file.resolveSibling("log_" + startIndex + "-" + (prefix.nextIndex() - 1)));
    }
  }

  boolean isOpen() {
    return endIndex == Long.MAX_VALUE;
  }

  /** Returns the length of the intact record at {@code offset}, or 0 if there is none. */
  private static int getRecordLength(byte[] content, int offset) {
    int availableBytes = content.length - offset - Integer.BYTES;
    if (availableBytes <= 0 || content[offset] == 0) {
      return 0;
    }
    CodedInputStream input = CodedInputStream.newInstance(content, offset, availableBytes);
    int checkedBytes;
    try {
      checkedBytes = input.readRawVarint32() + input.getTotalBytesRead();
      if (checkedBytes <= 0
          || checkedBytes > availableBytes
          || input.readRawByte() != TERM_TAG
          || input.readRawVarint64() <= 0
          || input.readRawByte() != INDEX_TAG) {
        return 0;
      }
    } catch (IOException malformedVarint) {
      return 0;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, checkedBytes);
    int expected = ByteBuffer.wrap(content).getInt(offset + checkedBytes);
    return (int) checksum.getValue() == expected ? checkedBytes + Integer.BYTES : 0;
  }
}
