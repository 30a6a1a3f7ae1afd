package io.chainfs.storage.copy;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Starts copies within a memory budget. A copy that stalls a writer is unpaced, and never waits for
 * repair.
 */
public final class ReplicaCopier {
  private static final ReplicaCopy.Policy RECOVERY_POLICY =
      new ReplicaCopy.Policy(
          Duration.ofSeconds(1), byteCount -> 0, /* urgent= */ true, /* logged= */ false);
  private static final Duration REPAIR_READ_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final CopySources sources;
  private final RepairPacer repairPacer;
  private final CopyQueue recoveryQueue;
  private final CopyQueue repairQueue;
  private final CopyQueue standbyQueue;

  public ReplicaCopier(
      Network network,
      RpcClient rpc,
      long bufferBytes,
      RepairPacer repairPacer,
      MeterRegistry meters) {
    loop = network.getEventLoop();
    this.repairPacer = repairPacer;
    sources = new CopySources(network, rpc);
    recoveryQueue =
        new CopyQueue(
            bufferBytes, meters.counter("chainfs.storage.copied.bytes", "purpose", "recovery"));
    repairQueue =
        new CopyQueue(
            bufferBytes / 4, meters.counter("chainfs.storage.copied.bytes", "purpose", "repair"));
    standbyQueue =
        new CopyQueue(
            bufferBytes / 8, meters.counter("chainfs.storage.copied.bytes", "purpose", "standby"));
  }

  public ReplicaCopy copyPrefix(Replica replica, Pipeline pipeline, long length) {
    return copyForRecovery(
        new ReplicaCopy.Task(
            replica, pipeline.getSourcesList(), pipeline.getCommittedStamp(), length));
  }

  public ReplicaCopy copyForRecovery(ReplicaCopy.Task task) {
    return recoveryQueue.addByLength(new ReplicaCopy(loop, sources, task, RECOVERY_POLICY));
  }

  public ReplicaCopy copyForRepair(ReplicaCopy.Task task) {
    return startPacedCopy(task, repairQueue, /* logged= */ false);
  }

  /** Shares the rate of repair, but does not wait behind its copies of whole blocks. */
  public ReplicaCopy copyForStandby(ReplicaCopy.Task task, boolean logged) {
    return startPacedCopy(task, standbyQueue, logged);
  }

  private ReplicaCopy startPacedCopy(ReplicaCopy.Task task, CopyQueue queue, boolean logged) {
    task.replica().markAsRepair();
    var policy =
        new ReplicaCopy.Policy(
            REPAIR_READ_TIMEOUT, repairPacer::reserveBandwidth, /* urgent= */ false, logged);
    return queue.add(new ReplicaCopy(loop, sources, task, policy), /* rank= */ 0);
  }

  private record WaitingCopy(long rank, long sequence, ReplicaCopy copy) {}

  /** Copies that start as buffer memory becomes available, in order of rank and then of arrival. */
  private final class CopyQueue {
    private final Queue<WaitingCopy> waitingCopies =
        new PriorityQueue<>(
            Comparator.comparingLong(WaitingCopy::rank).thenComparingLong(WaitingCopy::sequence));
    private final Counter copiedBytes;
    private long availableBytes;
    private long addedCount;

    CopyQueue(long bufferBytes, Counter copiedBytes) {
      this.availableBytes = bufferBytes;
      this.copiedBytes = copiedBytes;
    }

    /** The shortest copy first minimizes the writers' mean stall. */
    ReplicaCopy addByLength(ReplicaCopy copy) {
      return add(copy, copy.getRemainingBytes());
    }

    ReplicaCopy add(ReplicaCopy copy, long rank) {
      waitingCopies.add(new WaitingCopy(rank, addedCount++, copy));
      loop.execute(this::startCopies);
      return copy;
    }

    private void startCopies() {
      while (availableBytes > 0 && !waitingCopies.isEmpty()) {
        ReplicaCopy copy = waitingCopies.remove().copy();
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
