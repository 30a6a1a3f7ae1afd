package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.CrcPolynomial;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ChecksumReplicaResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReadReplicaRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Composes a file's checksum from those of its ranges, which the storage nodes compute. */
final class ChecksumReader {
  private static final int RANGE_BYTES = 1 << 20;
  private static final int RANGES_PER_BATCH = 48;

  /** {@code crc32} is absent if a node of release 0.4.0 has answered. */
  record Checksum(long length, int crc32c, OptionalInt crc32) {}

  private record Range(long offset, CompletableFuture<Checksum> checksum) {}

  private static final class RangeChecksum extends RangeCall<Checksum> {
    RangeChecksum(
        ReadContext context, BlockMap blocks, LocatedBlock block, long fileOffset, int length) {
      super(context, blocks, block, fileOffset, length);
    }

    @Override
    CompletableFuture<Checksum> sendRequest(
        String address, ReadReplicaRequest request, Duration timeout) {
      return context
          .rpc()
          .callWithAttachment(
              address, getTrafficClass(), StorageMethods.CHECKSUM_REPLICA, request, timeout)
          .thenApply(
              reply -> {
                reply.attachment().release();
                ChecksumReplicaResponse response = reply.message();
                return new Checksum(
                    request.getLength(),
                    response.getChecksum(),
                    response.hasCrc32()
                        ? OptionalInt.of(response.getCrc32())
                        : OptionalInt.empty());
              });
    }
  }

  private final ReadContext context;
  private final BlockMap blocks;
  private final long endOffset;

  ChecksumReader(ReadContext context, BlockMap blocks, long maxLength) {
    this.context = context;
    this.blocks = blocks;
    endOffset = Math.min(maxLength, blocks.getLength());
  }

  /** The result has the end offset, and the checksums of the bytes from {@code startOffset} on. */
  CompletableFuture<Checksum> start(long startOffset) {
    blocks.markConsumed(endOffset);
    return extendPrefix(new Checksum(Math.min(startOffset, endOffset), 0, OptionalInt.of(0)));
  }

  private CompletableFuture<Checksum> extendPrefix(Checksum prefix) {
    ChainFsException failure = blocks.getFailure();
    if (failure != null) {
      return failedFuture(failure);
    }
    if (prefix.length() == endOffset) {
      return completedFuture(prefix);
    }
    List<Range> ranges = requestRanges(prefix.length());
    CompletableFuture<Void> batch =
        ranges.isEmpty()
            ? blocks.locateBlock(prefix.length(), null)
            : CompletableFuture.allOf(
                ranges.stream().map(Range::checksum).toArray(CompletableFuture<?>[]::new));
    return batch.thenCompose(completed -> extendPrefix(appendRanges(prefix, ranges)));
  }

  /** Stops at the first block that is not located yet. */
  private List<Range> requestRanges(long startOffset) {
    List<Range> ranges = new ArrayList<>();
    long offset = startOffset;
    while (offset < endOffset && ranges.size() < RANGES_PER_BATCH) {
      LocatedBlock block = blocks.findBlock(offset);
      if (block == null) {
        break;
      }
      int length =
          (int) Math.min(RANGE_BYTES, Math.min(endOffset, blocks.getEndOffset(block)) - offset);
      ranges.add(
          new Range(offset, new RangeChecksum(context, blocks, block, offset, length).start()));
      offset += length;
    }
    return ranges;
  }

  /** Stops after a result that covers only a prefix of its range. */
  private static Checksum appendRanges(Checksum prefix, List<Range> ranges) {
    long length = prefix.length();
    int checksum = prefix.crc32c();
    OptionalInt crc32 = prefix.crc32();
    for (Range range : ranges) {
      if (range.offset() != length) {
        break;
      }
      Checksum suffix = range.checksum().join();
      length += suffix.length();
      checksum = Checksums.concatenate(checksum, suffix.crc32c(), suffix.length());
      crc32 =
          crc32.isPresent() && suffix.crc32().isPresent()
              ? OptionalInt.of(
                  CrcPolynomial.CRC32.concatenate(
                      crc32.getAsInt(), suffix.crc32().getAsInt(), suffix.length()))
              : OptionalInt.empty();
    }
    return new Checksum(length, checksum, crc32);
  }
}
