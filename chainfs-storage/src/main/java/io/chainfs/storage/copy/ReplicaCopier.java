package io.chainfs.storage.copy;

import io.chainfs.protocol.message.CopyPurpose;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Starts copies within a memory budget. A copy that stalls a writer is unpaced, and never waits for
 * repair.
 */
public final class ReplicaCopier {
  private static final ReplicaCopy.Policy RECOVERY_POLICY =
      new ReplicaCopy.Policy(
          CopyPurpose.COPY_RECOVERY, Duration.ofSeconds(1), byteCount -> 0, /* logged= */ false);
  private static final Duration REPAIR_READ_TIMEOUT = Duration.ofSeconds(3);

  /** Precedes all other ranks. One such copy runs even if others hold the whole budget. */
  private static final long URGENT_RANK = -1;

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
    task.replica().setUnloggedClass(WorkClass.REPAIR);
    return startPacedCopy(task, repairQueue, CopyPurpose.COPY_REPAIR, /* logged= */ false);
  }

  /** For a block with one readable replica. It waits for no other kind of copy. */
  public ReplicaCopy copyForUrgentRepair(ReplicaCopy.Task task) {
    task.replica().setUnloggedClass(WorkClass.URGENT_REPAIR);
    return startPacedCopy(task, repairQueue, CopyPurpose.COPY_URGENT_REPAIR, /* logged= */ false);
  }

  /** Is limited to the rate of repair, but does not wait for ordinary repairs. */
  public ReplicaCopy copyForStandby(ReplicaCopy.Task task, boolean logged) {
    task.replica().setUnloggedClass(WorkClass.STANDBY);
    return startPacedCopy(task, standbyQueue, CopyPurpose.COPY_STANDBY, logged);
  }

  private ReplicaCopy startPacedCopy(
      ReplicaCopy.Task task, CopyQueue queue, CopyPurpose purpose, boolean logged) {
    var policy =
        new ReplicaCopy.Policy(
            purpose,
            REPAIR_READ_TIMEOUT,
            byteCount -> repairPacer.reserveBandwidth(purpose, byteCount),
            logged);
    ReplicaCopy copy = new ReplicaCopy(loop, sources, task, policy);
    if (purpose == CopyPurpose.COPY_STANDBY) {
      return queue.add(copy, /* rank= */ 0);
    }
    // Each kind of repair uses the backlog's reserve like one client, so no job starves it.
    long rank = purpose == CopyPurpose.COPY_URGENT_REPAIR ? URGENT_RANK : 0;
    task.replica()
        .requestAdmission(OptionalLong.of(purpose.getNumber()))
        .thenRun(() -> queue.add(copy, rank));
    return copy;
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
    private int runningUrgentCount;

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
      while (!waitingCopies.isEmpty()) {
        int urgentCount = waitingCopies.element().rank() == URGENT_RANK ? 1 : 0;
        if (availableBytes <= 0 && urgentCount <= runningUrgentCount) {
          return;
        }
        runningUrgentCount += urgentCount;
        ReplicaCopy copy = waitingCopies.remove().copy();
        long totalBytes = copy.getRemainingBytes();
        long reservedBytes = Math.min(totalBytes, copy.getWindowBytes());
        availableBytes -= reservedBytes;
        copy.awaitBufferRelease()
            .whenComplete(
                (result, error) -> {
                  copiedBytes.increment((double) (totalBytes - copy.getRemainingBytes()));
                  availableBytes += reservedBytes;
                  runningUrgentCount -= urgentCount;
                  loop.execute(this::startCopies);
                });
        copy.start();
      }
    }
  }
}
