package io.chainfs.storage.log;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the device what a start would replay: the checkpoint and the durable batches after it.
 * Reads of replicas visit only some data records, and so miss most damage there.
 */
final class LogVerifier implements Disk.Task {
  private static final int READ_BYTES = 2 * BatchHeader.MAX_SMALL_BATCH_BYTES;

  private final EventLoop loop;
  private final Volume volume;
  private final SegmentedLog log;
  private final LogLayout layout;
  private final long salt;
  private final long endAddress;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long address;
  private boolean checkpointVerified;

  /** The size of the batch at {@link #address}, if the previous read has ended inside it. */
  private int partialBatchBytes;

  private LogVerifier(
      EventLoop loop, Volume volume, SegmentedLog log, CheckpointHeader checkpoint) {
    this.loop = loop;
    this.volume = volume;
    this.log = log;
    layout = log.getLayout();
    salt = checkpoint.salt();
    address = checkpoint.startAddress();
    endAddress = log.getDurableAddress();
  }

  /** Fails with the first error of a read or a checksum. */
  static CompletableFuture<Void> verifyLog(
      EventLoop loop, Volume volume, SegmentedLog log, CheckpointHeader checkpoint) {
    LogVerifier verifier = new LogVerifier(loop, volume, log, checkpoint);
    List<Integer> segmentNumbers =
        IntStream.rangeClosed(
                LogLayout.getSegmentNumber(verifier.address),
                LogLayout.getSegmentNumber(verifier.endAddress))
            .boxed()
            .toList();
    segmentNumbers.forEach(log.getSegments()::retainSegment);
    verifier.submitRead();
    return verifier.result.whenComplete(
        (verified, error) -> segmentNumbers.forEach(log.getSegments()::releaseSegment));
  }

  private void submitRead() {
    volume.submit(
        loop,
        WorkClass.BULK_VERIFICATION,
        () -> {
          if (log.isStopped()) {
            loop.execute(() -> complete(new IOException("the journal is closed")));
            return null;
          }
          return this;
        });
  }

  @Override
  public void run(Directory directory) throws IOException {
    if (checkpointVerified) {
      verifyBatches(directory);
      return;
    }
    String name = LogLayout.getCheckpointName(layout.shardIndex());
    try (DiskFile file = directory.open(name, Directory.Mode.READ_UNCACHED)) {
      new CheckpointFile(file).verifyBatches();
    }
    checkpointVerified = true;
  }

  /** Advances {@link #address} past the batches that one read covers. */
  private void verifyBatches(Directory directory) throws IOException {
    int number = LogLayout.getSegmentNumber(address);
    int endOffset =
        number == LogLayout.getSegmentNumber(endAddress)
            ? LogLayout.getOffset(endAddress)
            : layout.segmentBytes();
    int remainingBytes = endOffset - LogLayout.getOffset(address);
    int readBytes = Math.min(Math.max(READ_BYTES, partialBatchBytes), remainingBytes);
    ByteBuf batches = Unpooled.wrappedBuffer(new byte[readBytes]);
    String name = layout.getSegmentName(number);
    try (DiskFile file = directory.open(name, Directory.Mode.READ_UNCACHED)) {
      file.read(LogLayout.getOffset(address), batches.nioBuffer());
    }
    partialBatchBytes = 0;
    while (batches.isReadable()) {
      int index = batches.readerIndex();
      BatchHeader header = BatchHeader.parse(batches, index);
      if (header == null || header.salt() != salt || header.position() != address) {
        throw createCorruptionError(name);
      }
      int batchBytes = BatchHeader.getPaddedBytes(header.payloadBytes());
      if (!batches.isReadable(batchBytes) && readBytes < remainingBytes) {
        partialBatchBytes = batchBytes;
        return;
      }
      if (!batches.isReadable(batchBytes)
          || !header.matchesPayload(
              batches.slice(index + BatchHeader.BYTES, header.payloadBytes()))) {
        throw createCorruptionError(name);
      }
      batches.skipBytes(batchBytes);
      address = layout.normalizeAddress(address + batchBytes);
    }
  }

  private CorruptDataException createCorruptionError(String name) {
    return new CorruptDataException(
        "%s is corrupt at offset=%d".formatted(name, LogLayout.getOffset(address)));
  }

  @Override
  public void complete(@Nullable IOException error) {
    if (error != null) {
      result.completeExceptionally(error);
    } else if (address < endAddress) {
      submitRead();
    } else {
      result.complete(null);
    }
  }
}
