package io.chainfs.metadata.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Checks the Ratis segment files before Ratis opens them. By itself Ratis refuses a torn record in
 * a preallocated segment, and silently drops all records after a length that points past the end.
 *
 * <p>A segment is a header followed by records: a varint length, a {@code LogEntryProto}, and the
 * CRC32C of both.
 */
final class RaftLogRecovery {
  static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int TERM_TAG = 0x08;
  private static final int INDEX_TAG = 0x10;
  private static final long OPEN_END_INDEX = -1;

  private record Segment(Path file, long startIndex, long endIndex) {}

  private RaftLogRecovery() {}

  /**
   * Removes a torn tail and segments that a snapshot supersedes.
   *
   * @throws CorruptStateException if a record before the tail is damaged or missing
   */
  static void recover(Path logDirectory, long snapshotIndex) throws IOException {
    List<Segment> segments = listSegments(logDirectory);
    List<Segment> contiguous = new ArrayList<>();
    long nextIndex = 0;
    for (Segment segment : segments) {
      if (segment.startIndex() != nextIndex) {
        if (segment.startIndex() < nextIndex || segment.startIndex() > snapshotIndex + 1) {
          throw new CorruptStateException(
              segment.file()
                  + " follows neither the previous segment nor snapshotIndex="
                  + snapshotIndex);
        }
        deleteSegments(contiguous);
      }
      contiguous.add(segment);
      nextIndex = segment.startIndex() + recoverSegment(segment);
    }
    // A crash between the installation of a snapshot and the purge leaves a log that ends below it.
    if (nextIndex <= snapshotIndex) {
      deleteSegments(contiguous);
    }
  }

  /** Returns the service's entries above {@code snapshotIndex} in a recovered log, by index. */
  static Map<Long, ByteString> readEntries(Path logDirectory, long snapshotIndex)
      throws IOException {
    Map<Long, ByteString> entries = new TreeMap<>();
    for (Segment segment : listSegments(logDirectory)) {
      CodedInputStream input = CodedInputStream.newInstance(Files.readAllBytes(segment.file()));
      input.skipRawBytes(HEADER.length);
      while (!input.isAtEnd()) {
        byte[] record = input.readByteArray();
        if (record.length == 0) {
          break; // Preallocated space.
        }
        LogEntryProto entry = LogEntryProto.parseFrom(record);
        if (entry.getIndex() > snapshotIndex && entry.hasStateMachineLogEntry()) {
          entries.put(entry.getIndex(), RaftStateMachine.getEntryData(entry));
        }
        input.skipRawBytes(Integer.BYTES);
      }
    }
    return entries;
  }

  private static List<Segment> listSegments(Path logDirectory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(logDirectory)) {
      Matcher name = NAME_PATTERN.matcher(file.getFileName().toString());
      if (name.matches()) {
        long endIndex = name.group(2) == null ? OPEN_END_INDEX : Long.parseLong(name.group(2));
        segments.add(new Segment(file, Long.parseLong(name.group(1)), endIndex));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  private static void deleteSegments(List<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      Files.deleteIfExists(segment.file());
    }
    segments.clear();
  }

  /** Returns the number of intact records. */
  private static long recoverSegment(Segment segment) throws IOException {
    byte[] content = Files.readAllBytes(segment.file());
    int validBytes = 0;
    long recordCount = 0;
    if (Arrays.equals(HEADER, Arrays.copyOf(content, HEADER.length))) {
      validBytes = HEADER.length;
      for (int length; (length = getRecordLength(content, validBytes)) > 0; recordCount++) {
        validBytes += length;
      }
    }
    boolean open = segment.endIndex() == OPEN_END_INDEX;
    if (open
        ? IntStream.range(validBytes, content.length)
            .anyMatch(offset -> getRecordLength(content, offset) > 0)
        : recordCount != segment.endIndex() - segment.startIndex() + 1) {
      throw new CorruptStateException(segment.file() + " is corrupt at offset " + validBytes);
    }
    if (open) {
      // After a failed sync, the page cache may hold pages that are marked clean but were never
      // written. Only a new copy makes them durable.
      DurableFiles.replaceFile(
          segment.file(), recordCount == 0 ? HEADER : Arrays.copyOf(content, validBytes));
    }
    return recordCount;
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
