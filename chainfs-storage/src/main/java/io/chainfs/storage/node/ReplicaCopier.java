package io.chainfs.storage.node;

import io.chainfs.config.Settings;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Starts copies within a memory budget. A copy that stalls a writer is unpaced, and never waits for
 * a precopy or for repair.
 */
final class ReplicaCopier {
  private static final ReplicaCopy.Policy RECOVERY_POLICY =
      new ReplicaCopy.Policy(Duration.ofSeconds(1), byteCount -> 0, true);
  private static final Duration BACKGROUND_READ_TIMEOUT = Duration.ofSeconds(3);
  private static final ReplicaCopy.Policy PRECOPY_POLICY =
      new ReplicaCopy.Policy(BACKGROUND_READ_TIMEOUT, byteCount -> 0, false);

  private final EventLoop loop;
  private final RpcClient rpc;

  private final LongSupplier repairBytesPerSecond;
  private final CopyQueue recoveryQueue;
  private final CopyQueue precopyQueue;
  private final CopyQueue repairQueue;
  private final RecoveryBursts bursts;
  private long nextRepairNanos;

  ReplicaCopier(EventLoop loop, RpcClient rpc, Settings settings, MeterRegistry meters) {
    this.loop = loop;
    this.rpc = rpc;

    repairBytesPerSecond = () -> settings.get(NodeSettings.REPAIR_RATE);
    long bufferBytes = settings.get(NodeSettings.TRANSFER_BUFFER_SIZE);
    recoveryQueue =
        new CopyQueue(
            bufferBytes, meters.counter("chainfs.storage.copied.bytes", "purpose", "recovery"));
    precopyQueue =
        new CopyQueue(
            bufferBytes / 8, meters.counter("chainfs.storage.copied.bytes", "purpose", "precopy"));
    repairQueue =
        new CopyQueue(
            bufferBytes / 4, meters.counter("chainfs.storage.copied.bytes", "purpose", "repair"));
    bursts = new RecoveryBursts(loop);
    nextRepairNanos = loop.nanoTime();
  }

  ReplicaCopy copyPrefix(Replica replica, Pipeline pipeline, long length) {
    ReplicaCopy copy = copyForRecovery(createPrefixTask(replica, pipeline, length));
    List<Long> memberIds =
        pipeline.getMembersList().stream().map(ReplicaLocation::getStorageId).toList();
    for (ReplicaLocation source : pipeline.getSourcesList()) {
      if (!memberIds.contains(source.getStorageId())) {
        bursts.recordCopy(source.getStorageId(), copy.getResult());
      }
    }
    return copy;
  }

  List<Long> listBurstCauses() {
    return bursts.listCauses();
  }

  /** The writer still flushes on its old chain, so few bytes are in flight beside its packets. */
  ReplicaCopy precopyPrefix(Replica replica, Pipeline pipeline, long length) {
    ReplicaCopy.Task task = createPrefixTask(replica, pipeline, length);
    return precopyQueue.add(new ReplicaCopy(loop, rpc, task, PRECOPY_POLICY));
  }

  ReplicaCopy copyForRecovery(ReplicaCopy.Task task) {
    return recoveryQueue.add(new ReplicaCopy(loop, rpc, task, RECOVERY_POLICY));
  }

  ReplicaCopy copyForRepair(ReplicaCopy.Task task) {
    var policy =
        new ReplicaCopy.Policy(BACKGROUND_READ_TIMEOUT, this::reserveRepairBandwidth, false);
    return repairQueue.add(new ReplicaCopy(loop, rpc, task, policy));
  }

  private static ReplicaCopy.Task createPrefixTask(
      Replica replica, Pipeline pipeline, long length) {
    return new ReplicaCopy.Task(
        replica, pipeline.getSourcesList(), pipeline.getCommittedStamp(), length);
  }

  private long reserveRepairBandwidth(int byteCount) {
    long nowNanos = loop.nanoTime();
    long delayNanos = Math.max(0, nextRepairNanos - nowNanos);
    nextRepairNanos =
        nowNanos + delayNanos + byteCount * 1_000_000_000L / repairBytesPerSecond.getAsLong();
    return delayNanos;
  }

  /** Copies that start in arrival order as buffer memory becomes available. */
  private final class CopyQueue {
    private final Queue<ReplicaCopy> waitingCopies = new ArrayDeque<>();
    private final Counter copiedBytes;
    private long availableBytes;

    CopyQueue(long bufferBytes, Counter copiedBytes) {
      this.availableBytes = bufferBytes;
      this.copiedBytes = copiedBytes;
    }

    ReplicaCopy add(ReplicaCopy copy) {
      waitingCopies.add(copy);
      loop.execute(this::startCopies);
      return copy;
    }

    private void startCopies() {
      while (availableBytes > 0 && !waitingCopies.isEmpty()) {
        ReplicaCopy copy = waitingCopies.remove();
        long totalBytes = copy.getRemainingBytes();
        long reservedBytes = Math.min(totalBytes, copy.getWindowBytes());
        availableBytes -= reservedBytes;
        copy.awaitBufferRelease()
            .whenComplete(
                (result, error) -> {
                  copiedBytes.increment((double) (totalBytes - copy.getRemainingBytes()));
                  availableBytes += reservedBytes;
                  loop.execute(this::startCopies);
                });
        copy.start();
      }
    }
  }
}
