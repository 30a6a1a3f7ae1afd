package io.chainfs.storage.copy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.CopyPurpose;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.active.ActiveReplica;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Extends a replica with verified ranges from other nodes. Ranges alternate between the two
 * preferred sources, each fails over by itself, and they are appended in order.
 */
public final class ReplicaCopy implements ActiveReplica.Appender {
  /**
   * What to copy.
   *
   * @param minimumStamp the least stamp of an open source
   */
  public record Task(
      Replica replica, List<ReplicaLocation> sources, long minimumStamp, long length) {}

  /**
   * How fast to copy.
   *
   * @param reserveBandwidth returns the nanoseconds to wait before reading a number of bytes
   * @param logged whether even a long copy goes to the journal, and not to the replica's file. It
   *     then prefers the first source for every range.
   */
  record Policy(
      CopyPurpose purpose,
      Duration readTimeout,
      IntToLongFunction reserveBandwidth,
      boolean logged) {
    /** Returns whether the copy takes precedence over the flushes of other writers. */
    boolean urgent() {
      return purpose == CopyPurpose.COPY_RECOVERY;
    }
  }

  private record Range(long offset, int length) {}

  /**
   * The errors with which a source states that it can never supply a range. An unknown replica may
   * only be withheld, or on a disk that has dropped out.
   */
  private static final Set<ErrorCode> PERMANENT_ERRORS =
      Set.of(ErrorCode.CHECKSUM_MISMATCH, ErrorCode.STALE_REPLICA);

  private static final int RANGE_BYTES = 512 << 10;
  private static final int URGENT_RANGE_BYTES = 1 << 20;
  private static final int RANGES_PER_WINDOW = 8;
  private static final int SATURATED_WINDOW_BYTES = 2 * RANGE_BYTES;

  /** A shorter copy uses the journal and a low-latency connection. */
  private static final int MIN_BULK_BYTES = 128 << 10;

  /** Each source gets a second, longer attempt, so overload alone does not fail a copy. */
  private static final int ROUND_COUNT = 2;

  /** After this long without an answer to any read, a source may be unreachable. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(100);

  private static final int RETRY_TIMEOUT_FACTOR = 5;
  private static final int REFUSAL_RETRY_MILLIS = 100;

  /** Extends the retries of refused reads once a failure would discard received ranges. */
  private static final int PARTIAL_COPY_TIMEOUT_FACTOR = 4;

  private static final Duration SATURATION_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration SATURATION_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final CopySources reader;

  private final Task task;
  private final Policy policy;
  private final boolean bulk;
  private final int rangeBytes;
  private final List<ReplicaLocation> sources;
  private final Set<Long> failedReplicaIds = new HashSet<>();
  private final Set<Long> damagedRangeOffsets = new HashSet<>();

  /** The sources that have answered a read with one of {@link #PERMANENT_ERRORS}. */
  private final Map<Range, Set<ReplicaLocation>> failedSourcesByRange = new HashMap<>();

  private boolean rangeUnreadable;

  /** By offset; completes when all reads of that range have ended. */
  private final Map<Long, CompletableFuture<?>> pendingReads = new HashMap<>();

  /** By offset; the sources that answered {@code OVERLOADED} in the range's last round. */
  private final Map<Long, List<ReplicaLocation>> refusingSources = new HashMap<>();

  /** The first retry of a refused range since a range was received, or null. */
  private @Nullable Long refusalStartNanos;

  private boolean rangeReceived;

  private final SortedMap<Long, ByteBuf> receivedRanges = new TreeMap<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long requestedLength;
  private int rangeCount;
  private long lastAppendNanos;
  private boolean pollScheduled;
  private boolean started;

  /** A copy has one bandwidth reservation at a time, because a canceled copy returns none. */
  private boolean awaitingBandwidth;

  ReplicaCopy(EventLoop loop, CopySources reader, Task task, Policy policy) {
    this.loop = loop;
    this.reader = reader;

    this.task = task;
    this.policy = policy;
    rangeBytes = policy.urgent() ? URGENT_RANGE_BYTES : RANGE_BYTES;
    requestedLength = task.replica().getLength();
    bulk = task.length() - requestedLength >= MIN_BULK_BYTES;
    sources =
        task.sources().stream()
            .filter(source -> source.getReplicaId() != task.replica().getReplicaId())
            .toList();
  }

  /** Completes when all bytes are appended, which does not imply that they are durable. */
  public CompletableFuture<Void> getResult() {
    return result;
  }

  /** Returns whether the copy has failed on bytes that every source has stated it cannot supply. */
  public boolean hasUnreadableRange() {
    return rangeUnreadable;
  }

  /** Completes once the copied bytes need no more memory outside the store's budget. */
  CompletableFuture<Void> awaitBufferRelease() {
    return isExpedited()
        ? result.handle((copied, error) -> task.replica()).thenCompose(Replica::sync)
        : result;
  }

  /** Returns how long the copy has waited for the local disk without progress, or 0. */
  public long getDiskWaitNanos() {
    return pollScheduled && requestedLength == task.replica().getLength()
        ? loop.nanoTime() - lastAppendNanos
        : 0;
  }

  /** Returns whether a repair waits for the node's rate limit, or for earlier repairs. */
  public boolean isThrottled() {
    return !policy.urgent() && !result.isDone() && (!started || awaitingBandwidth);
  }

  long getRemainingBytes() {
    return Math.max(0, task.length() - task.replica().getLength());
  }

  int getWindowBytes() {
    return RANGES_PER_WINDOW * rangeBytes;
  }

  void start() {
    started = true;
    lastAppendNanos = loop.nanoTime();
    requestRanges();
  }

  @Override
  public void cancel(ChainFsException cause) {
    receivedRanges.values().forEach(ByteBuf::release);
    receivedRanges.clear();
    result.completeExceptionally(cause);
  }

  private void requestRanges() {
    if (getRemainingBytes() == 0) {
      result.complete(null);
    }
    while (!result.isDone()
        && !awaitingBandwidth
        && requestedLength
            < Math.min(task.length(), task.replica().getLength() + getWindowBytes())) {
      if (mustWaitForStore()) {
        awaitStore();
        return;
      }
      long offset = requestedLength;
      int length = (int) Math.min(rangeBytes - offset % rangeBytes, task.length() - offset);
      requestedLength += length;
      Runnable read =
          () -> readRange(offset, length, orderSources(), 0, "the block has no other replica");
      long delayNanos = policy.reserveBandwidth().applyAsLong(length);
      if (delayNanos > 0) {
        awaitingBandwidth = true;
        loop.schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              awaitingBandwidth = false;
              // The wait for bandwidth does not count toward SATURATION_TIMEOUT.
              lastAppendNanos = loop.nanoTime();
              read.run();
              requestRanges();
            });
      } else {
        read.run();
      }
    }
  }

  private boolean isExpedited() {
    return policy.urgent() && bulk;
  }

  /**
   * The window of a copy to a file ends at the durable length, so that its reads follow the pace of
   * the disk. Bulk streams can keep the store saturated, which narrows it but does not close it.
   */
  private boolean mustWaitForStore() {
    long pendingBytes = requestedLength - task.replica().getDurableLength();
    if (isExpedited()) {
      return pendingBytes >= getWindowBytes();
    }
    boolean saturated = task.replica().isSaturated(isUnlogged());
    return (isUnlogged() && task.replica().acceptsUnloggedAppend())
        ? pendingBytes >= (saturated ? SATURATED_WINDOW_BYTES : getWindowBytes())
        : saturated;
  }

  private boolean isUnlogged() {
    return bulk && !policy.logged();
  }

  private void awaitStore() {
    if (loop.nanoTime() - lastAppendNanos > SATURATION_TIMEOUT.toNanos()) {
      cancel(
          new ChainFsException(
              ErrorCode.OVERLOADED,
              "the disk accepted no copied bytes for " + SATURATION_TIMEOUT.toSeconds() + " s"));
    } else if (!pollScheduled) {
      pollScheduled = true;
      loop.schedule(
          SATURATION_POLL_INTERVAL,
          () -> {
            pollScheduled = false;
            requestRanges();
          });
    }
  }

  private List<ReplicaLocation> orderSources() {
    List<ReplicaLocation> order = new ArrayList<>(sources);
    if (order.size() > 1 && !policy.logged() && rangeCount++ % 2 == 1) {
      Collections.swap(order, 0, 1);
    }
    if (!policy.urgent()) {
      order.sort(Comparator.comparing(this::isSlowSource));
    }
    order.sort(Comparator.comparing(source -> failedReplicaIds.contains(source.getReplicaId())));
    return order;
  }

  private boolean isSlowSource(ReplicaLocation source) {
    return sources.stream().anyMatch(other -> getTiming(source).isSlowRelativeTo(getTiming(other)));
  }

  private void readRange(
      long offset, int length, List<ReplicaLocation> order, int attempt, String lastError) {
    if (!isMissing(offset)) {
      return;
    }
    long blockId = task.replica().getBlockId();
    if (attempt == order.size()
        && damagedRangeOffsets.remove(offset)
        && splitRange(offset, length)) {
      return;
    }
    CompletableFuture<?> earlierReads = pendingReads.get(offset);
    if (attempt == order.size() && earlierReads != null && !earlierReads.isDone()) {
      // A second request to a source would only queue behind the first.
      earlierReads.whenComplete(
          loop.guardCallback(
              (unused, error) -> readRange(offset, length, order, attempt, lastError)));
      return;
    }
    if (attempt == ROUND_COUNT * order.size()) {
      if (retryRefusedRange(offset, length, lastError)) {
        return;
      }
      // The sources of an unsplit range may be damaged in different chunks.
      rangeUnreadable =
          (isSingleChunk(offset, length) || !damagedRangeOffsets.contains(offset))
              && failedSourcesByRange
                  .getOrDefault(new Range(offset, length), Set.of())
                  .containsAll(sources);
      cancel(
          new ChainFsException(
              ErrorCode.BLOCK_UNAVAILABLE,
              "no source supplied offset=%d of blockId=%d: %s"
                  .formatted(offset, blockId, lastError)));
      return;
    }
    ReplicaLocation source = order.get(attempt % order.size());
    ReadReplicaRequest request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(getBlockId(source))
            .setIncludeWithheld(source.getSourceBlockId() != 0)
            .setReplicaId(source.getReplicaId())
            .setStamp(task.minimumStamp())
            .setOffset(offset)
            .setLength(length)
            .setCopy(true)
            .setPurpose(policy.purpose())
            .build();
    // A timeout discards a large response, whereas a hedge bypasses a silent source and keeps it.
    boolean shortTimeout = attempt < order.size() && !isExpedited();
    CompletableFuture<String> failure = new CompletableFuture<>();
    failure.whenComplete(
        loop.guardCallback(
            (reason, unused) -> {
              failedReplicaIds.add(source.getReplicaId());
              readRange(offset, length, order, attempt + 1, source.getAddress() + ": " + reason);
            }));
    CompletableFuture<ByteBuf> read =
        reader.readRange(
            source,
            getTrafficClass(),
            request,
            policy.readTimeout().multipliedBy(shortTimeout ? 1 : RETRY_TIMEOUT_FACTOR));
    addPendingRead(offset, read);
    read.whenComplete(
        loop.guardCallback(
            (range, error) -> {
              if (error == null) {
                failedReplicaIds.remove(source.getReplicaId());
                appendRanges(offset, range);
              } else {
                ChainFsException cause = ChainFsException.from(error);
                if (cause.getCode() == ErrorCode.CHECKSUM_MISMATCH
                    || cause.getCode() == ErrorCode.DISK_FAILED) {
                  damagedRangeOffsets.add(offset);
                }
                if (cause.isFromResponse() && PERMANENT_ERRORS.contains(cause.getCode())) {
                  failedSourcesByRange
                      .computeIfAbsent(new Range(offset, length), unused -> new HashSet<>())
                      .add(source);
                }
                if (cause.getCode() == ErrorCode.OVERLOADED && attempt >= order.size()) {
                  refusingSources.computeIfAbsent(offset, unused -> new ArrayList<>()).add(source);
                }
                failure.complete(cause.getMessage());
              }
            }));
    if (attempt + 1 < order.size()) {
      Duration delay = policy.urgent() ? HEDGE_DELAY : policy.readTimeout();
      scheduleHedge(delay, offset, source, order.get(attempt + 1), failure);
    }
  }

  /**
   * A slow disk refuses the reads that exceed its threads. Returns false if no source has refused
   * the range, or if the copy has received nothing for too long.
   */
  private boolean retryRefusedRange(long offset, int length, String lastError) {
    List<ReplicaLocation> order = refusingSources.get(offset);
    if (order == null) {
      return false;
    }
    if (refusalStartNanos == null) {
      refusalStartNanos = loop.nanoTime();
    }
    int timeoutFactor = RETRY_TIMEOUT_FACTOR * (rangeReceived ? PARTIAL_COPY_TIMEOUT_FACTOR : 1);
    if (loop.nanoTime() - refusalStartNanos >= timeoutFactor * policy.readTimeout().toNanos()) {
      return false;
    }
    // Every copy retries at the same rate, so that one with few missing ranges is not starved.
    int maxDelayMillis = REFUSAL_RETRY_MILLIS * refusingSources.size();
    loop.schedule(
        Duration.ofMillis(loop.getRandom().nextInt(maxDelayMillis / 2, maxDelayMillis)),
        () -> {
          refusingSources.remove(offset);
          readRange(offset, length, order, (ROUND_COUNT - 1) * order.size(), lastError);
        });
    return true;
  }

  private void addPendingRead(long offset, CompletableFuture<?> read) {
    CompletableFuture<?> reads = pendingReads.merge(offset, read, CompletableFuture::allOf);
    reads.whenComplete((unused, error) -> pendingReads.remove(offset, reads));
  }

  /** The sources may be damaged in different chunks. Returns false for a single chunk. */
  private boolean splitRange(long offset, int length) {
    if (isSingleChunk(offset, length)) {
      return false;
    }
    long firstChunk = offset / Checksums.CHUNK_BYTES;
    long lastChunk = (offset + length - 1) / Checksums.CHUNK_BYTES;
    int headLength = (int) ((firstChunk + lastChunk + 1) / 2 * Checksums.CHUNK_BYTES - offset);
    readRange(offset, headLength, orderSources(), 0, "");
    readRange(offset + headLength, length - headLength, orderSources(), 0, "");
    return true;
  }

  private static boolean isSingleChunk(long offset, int length) {
    return offset % Checksums.CHUNK_BYTES + length <= Checksums.CHUNK_BYTES;
  }

  /** Tries the next source early. The read from the silent source keeps running. */
  private void scheduleHedge(
      Duration delay,
      long offset,
      ReplicaLocation source,
      ReplicaLocation nextSource,
      CompletableFuture<String> failure) {
    loop.schedule(
        delay,
        () -> {
          if (failure.isDone() || !isMissing(offset)) {
            return;
          }
          if (!isStalled(source, nextSource)) {
            scheduleHedge(HEDGE_DELAY, offset, source, nextSource, failure);
          } else {
            failure.complete("no answer for " + HEDGE_DELAY.toMillis() + " ms");
          }
        });
  }

  /** If the other sources are as slow, a hedge would only add load to a shared bottleneck. */
  private boolean isStalled(ReplicaLocation source, ReplicaLocation nextSource) {
    ResponseTiming timing = getTiming(source);
    return timing.getWaitNanos() >= HEDGE_DELAY.toNanos()
        && (timing.isStalledRelativeTo(getTiming(nextSource))
            || timing.getWaitNanos() >= policy.readTimeout().toNanos())
        && sources.stream()
            .filter(other -> !other.equals(source))
            .allMatch(other -> timing.getWaitNanos() >= getTiming(other).getStallNanos());
  }

  private ResponseTiming getTiming(ReplicaLocation source) {
    return reader.getTiming(source, getTrafficClass(), getBlockId(source));
  }

  private long getBlockId(ReplicaLocation source) {
    return source.getSourceBlockId() == 0 ? task.replica().getBlockId() : source.getSourceBlockId();
  }

  private TrafficClass getTrafficClass() {
    return bulk ? TrafficClass.BULK : TrafficClass.LOW_LATENCY;
  }

  private boolean isMissing(long offset) {
    return !result.isDone()
        && offset >= task.replica().getLength()
        && !receivedRanges.containsKey(offset);
  }

  private void appendRanges(long offset, ByteBuf receivedRange) {
    if (!isMissing(offset)) {
      receivedRange.release();
      return;
    }
    receivedRanges.put(offset, receivedRange);
    rangeReceived = true;
    refusalStartNanos = null;
    ByteBuf range;
    while ((range = receivedRanges.remove(task.replica().getLength())) != null) {
      try {
        task.replica().append(range, range.readerIndex(), range.readableBytes(), isUnlogged());
        lastAppendNanos = loop.nanoTime();
        if (isExpedited()) {
          task.replica().expediteWrites();
        }
      } catch (ChainFsException e) {
        cancel(e);
      } finally {
        range.release();
      }
    }
    // A late response for a whole range can overtake its parts.
    Map<Long, ByteBuf> obsoleteRanges = receivedRanges.headMap(task.replica().getLength());
    obsoleteRanges.values().forEach(ByteBuf::release);
    obsoleteRanges.clear();
    requestRanges();
  }
}
