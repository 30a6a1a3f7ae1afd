package io.chainfs.storage.log;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking replay of one shard's checkpoint and log, and the state from which the log continues.
 */
public final class LogReplay {
  private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

  private final Directory directory;
  private final NavigableSet<Integer> segmentNumbers;
  private final Set<Integer> freeSegmentNumbers = new TreeSet<>();
  private LogLayout layout;
  private long storageId;
  private int shardCount;
  private long sequence;
  private long endAddress;
  private int formatVersion;
  private @Nullable String lossReason;

  /** Until {@link #replayRecords} succeeds, describes an empty log after the existing segments. */
  public LogReplay(Directory directory, List<String> fileNames, int shardIndex) {
    this.directory = directory;
    layout = LogLayout.create(shardIndex, 0, 0);
    segmentNumbers = layout.parseSegmentNumbers(fileNames);
    endAddress = LogLayout.toAddress(segmentNumbers.isEmpty() ? 0 : segmentNumbers.last() + 1, 0);
  }

  /** Passes all durable records to the handler, except those that are lost. */
  public LogReplay replayRecords(ReplayHandler handler) throws IOException {
    String name = LogLayout.getCheckpointName(layout.shardIndex());
    try (DiskFile file = directory.open(name, Directory.Mode.READ)) {
      CheckpointFile checkpoint = new CheckpointFile(file);
      formatVersion = checkpoint.readFormatVersion(name);
      if (isVersion1()) {
        Version1Journal journal = checkpoint.readVersion1Header();
        storageId = journal.storageId();
        sequence = journal.sequence();
        checkpoint.readRecords(handler);
        sequence = journal.replayRecords(directory, handler);
      } else {
        CheckpointHeader header = checkpoint.readHeader();
        storageId = header.storageId();
        shardCount = header.shardCount();
        sequence = header.sequence();
        checkpoint.readRecords(handler);
        replaySegments(header, handler);
      }
    } catch (NoSuchFileException absent) {
      lossReason = "file %s is missing".formatted(absent.getFile());
    } catch (CorruptDataException corrupt) {
      lossReason = corrupt.getMessage();
    }
    return this;
  }

  /** Sets the size of the continued log, and allocates the segments that it lacks. */
  public LogReplay preallocateSegments(Disk disk, long preallocatedBytes, long minSegmentBytes)
      throws IOException {
    layout = LogLayout.create(layout.shardIndex(), preallocatedBytes, minSegmentBytes);
    endAddress = layout.normalizeAddress(endAddress);
    SegmentPool.preallocateSegments(
        disk,
        directory,
        layout,
        segmentNumbers,
        LogLayout.getSegmentNumber(endAddress),
        preallocatedBytes / layout.segmentBytes());
    return this;
  }

  /** Returns 0 without a readable checkpoint header. */
  public long getStorageId() {
    return storageId;
  }

  /** Returns 0 without a readable checkpoint header of the current format. */
  public int getShardCount() {
    return shardCount;
  }

  public long getSequence() {
    return sequence;
  }

  /** Describes where the log continues, after {@link #preallocateSegments}. */
  public CheckpointHeader createOrigin(
      long newStorageId, long salt, int newShardCount, long minSequence) {
    return new CheckpointHeader(
        newStorageId,
        salt,
        newShardCount,
        layout.segmentBytes(),
        endAddress,
        Math.max(sequence, minSequence));
  }

  public boolean isVersion1() {
    return formatVersion == 1;
  }

  public boolean isFormatRaised() {
    return formatVersion == CheckpointFile.RAISED_FORMAT_VERSION;
  }

  /** Returns why durable records are missing, if they provably are. */
  public Optional<String> getLossReason() {
    return Optional.ofNullable(lossReason);
  }

  public Set<Integer> getSegmentNumbers() {
    return segmentNumbers;
  }

  /** Returns the segments that another replay from the same checkpoint would not need. */
  Set<Integer> listFreeSegments() {
    return freeSegmentNumbers;
  }

  Directory getDirectory() {
    return directory;
  }

  LogLayout getLayout() {
    return layout;
  }

  /**
   * A batch is durable if another follows it. The last one may be only in a cache, after a kill or
   * a failed sync, so its bytes get no address and it frees no segment.
   */
  private void replaySegments(CheckpointHeader checkpoint, ReplayHandler handler)
      throws IOException {
    LogLayout oldLayout = new LogLayout(layout.shardIndex(), checkpoint.segmentBytes(), 0);
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[oldLayout.getLargeBatchCapacity()]);
    ByteBuf previous = Unpooled.wrappedBuffer(new byte[oldLayout.getLargeBatchCapacity()]).clear();
    long previousAddress = ReplayHandler.NO_ADDRESS;
    long address = checkpoint.startAddress();
    while (true) {
      address = oldLayout.normalizeAddress(address);
      BatchHeader header = null;
      try (DiskFile file = openSegment(oldLayout, LogLayout.getSegmentNumber(address))) {
        while (LogLayout.getOffset(address) < oldLayout.segmentBytes()) {
          header = readBatch(file, checkpoint.salt(), address, payload);
          if (header == null || !header.matchesPayload(payload)) {
            break;
          }
          sequence = Math.max(sequence, header.sequence());
          RecordCodec.decodeRecords(previous, previousAddress, handler, false);
          previousAddress = address + BatchHeader.BYTES;
          address += BatchHeader.getPaddedBytes(payload.readableBytes());
          previous.clear().writeBytes(payload);
        }
      }
      if (LogLayout.getOffset(address) == oldLayout.segmentBytes()) {
        continue;
      }
      OptionalLong nextAddress = findLaterBatch(oldLayout, checkpoint.salt(), address);
      if (nextAddress.isEmpty()) {
        break;
      }
      RecordCodec.decodeRecords(previous, previousAddress, handler, false);
      previous.clear();
      if (!replayOutline(oldLayout, checkpoint.salt(), address, nextAddress.getAsLong(), handler)) {
        boolean adjacent =
            header != null
                && nextAddress.getAsLong()
                    == oldLayout.normalizeAddress(
                        address + BatchHeader.getPaddedBytes(header.payloadBytes()));
        replayDamagedBatch(header, payload, address, adjacent, handler);
      }
      address = nextAddress.getAsLong();
    }

    Set<Integer> referencedNumbers = handler.listReferencedSegments();
    RecordCodec.decodeRecords(previous, ReplayHandler.NO_ADDRESS, handler, false);
    if (lossReason == null) {
      freeSegmentNumbers.addAll(
          segmentNumbers.headSet(LogLayout.getSegmentNumber(checkpoint.startAddress())));
      freeSegmentNumbers.removeAll(referencedNumbers);
      endAddress = address;
    }
  }

  /** Returns false unless an outline describes all that lies between the two addresses. */
  private boolean replayOutline(
      LogLayout oldLayout, long salt, long address, long nextAddress, ReplayHandler handler)
      throws IOException {
    BatchOutline outline = findOutline(oldLayout, salt, address, nextAddress);
    if (outline == null
        || oldLayout.normalizeAddress(address + outline.getPaddedBytes()) != nextAddress) {
      return false;
    }
    byte[] batch = new byte[outline.getPaddedBytes()];
    try (DiskFile file = openSegment(oldLayout, LogLayout.getSegmentNumber(address))) {
      file.read(LogLayout.getOffset(address), ByteBuffer.wrap(batch));
    }
    outline.replayRecords(Unpooled.wrappedBuffer(batch), handler);
    LOG.warn("{}, but a later batch repeats its state records", describeDamage(address));
    return true;
  }

  /** Reads the intact batches from {@code nextAddress} to the first one of the next segment. */
  private @Nullable BatchOutline findOutline(
      LogLayout oldLayout, long salt, long address, long nextAddress) throws IOException {
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[oldLayout.getLargeBatchCapacity()]);
    long lastAddress = LogLayout.toAddress(LogLayout.getSegmentNumber(address) + 1, 0);
    for (long laterAddress = nextAddress; laterAddress <= lastAddress; ) {
      try (DiskFile file = openSegment(oldLayout, LogLayout.getSegmentNumber(laterAddress))) {
        BatchHeader header = readBatch(file, salt, laterAddress, payload);
        if (header == null || !header.matchesPayload(payload)) {
          return null;
        }
      }
      BatchOutline outline = BatchOutline.findOutline(payload, address);
      if (outline != null) {
        return outline;
      }
      laterAddress =
          oldLayout.normalizeAddress(
              laterAddress + BatchHeader.getPaddedBytes(payload.readableBytes()));
    }
    return null;
  }

  private String describeDamage(long address) {
    return "%s is corrupt before the log's tail, at offset=%d"
        .formatted(
            layout.getSegmentName(LogLayout.getSegmentNumber(address)),
            LogLayout.getOffset(address));
  }

  /**
   * @param adjacent whether the next batch that replay has found directly follows this one
   */
  private void replayDamagedBatch(
      @Nullable BatchHeader header,
      ByteBuf payload,
      long address,
      boolean adjacent,
      ReplayHandler handler)
      throws IOException {
    String damage = describeDamage(address);
    if (header != null
        && DamagedBatch.replayRecords(header, payload, address + BatchHeader.BYTES, handler)
        && adjacent) {
      sequence = Math.max(sequence, header.sequence());
      LOG.warn("{}, but only in the bytes of replicas", damage);
    } else if (lossReason == null) {
      lossReason = damage;
    }
  }

  private DiskFile openSegment(LogLayout oldLayout, int number) throws IOException {
    String name = oldLayout.getSegmentName(number);
    DiskFile file = directory.open(name, Directory.Mode.READ);
    long size = file.getSize();
    if (size < oldLayout.segmentBytes()) {
      file.close();
      throw new CorruptDataException(
          "%s has size=%d, expected %d".formatted(name, size, oldLayout.segmentBytes()));
    }
    return file;
  }

  /** Returns null unless a batch's header is at {@code address}. Reads its payload unverified. */
  private static @Nullable BatchHeader readBatch(
      DiskFile file, long salt, long address, ByteBuf payload) throws IOException {
    long offset = LogLayout.getOffset(address);
    file.read(offset, ByteBuffer.wrap(payload.array(), 0, BatchHeader.BYTES));
    BatchHeader header = BatchHeader.parse(payload, 0);
    if (header == null || header.salt() != salt || header.position() != address) {
      return null;
    }
    file.read(
        offset + BatchHeader.BYTES, ByteBuffer.wrap(payload.array(), 0, header.payloadBytes()));
    payload.setIndex(0, header.payloadBytes());
    return header;
  }

  /** A batch is written only after its predecessor is durable, so no batch follows a torn one. */
  private OptionalLong findLaterBatch(LogLayout oldLayout, long salt, long address)
      throws IOException {
    int lastNumber = LogLayout.getSegmentNumber(address);
    for (int number : segmentNumbers.tailSet(lastNumber)) {
      long start = number == lastNumber ? LogLayout.getOffset(address) : 0;
      long end =
          number == lastNumber ? oldLayout.segmentBytes() : 2L * oldLayout.getLargeBatchCapacity();
      try (DiskFile file = directory.open(layout.getSegmentName(number), Directory.Mode.READ)) {
        OptionalLong laterAddress = BatchHeader.findLaterBatch(file, start, end, salt, address);
        if (laterAddress.isPresent()) {
          return laterAddress;
        }
      }
    }
    return OptionalLong.empty();
  }
}
