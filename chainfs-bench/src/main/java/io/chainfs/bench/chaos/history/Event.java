package io.chainfs.bench.chaos.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.client.Quota;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One element of a history. A call is recorded before it starts and a result after it is known, so
 * a result that precedes a call in the history also preceded it in real time.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonInclude(JsonInclude.Include.NON_NULL)
public sealed interface Event {
  /**
   * The first event.
   *
   * @param externalFaults whether faults are unrecorded and may outlast the clients' timeouts
   * @param storageNodeCount 0 with external faults
   */
  record RunStarted(
      long seed, boolean externalFaults, int storageNodeCount, long leaseTimeoutMillis)
      implements Event {}

  /** The last event. */
  record RunEnded() implements Event {}

  /** The error of a call. */
  record Failure(ErrorCode code, String message) {
    public static Failure from(Throwable error) {
      ChainFsException cause = ChainFsException.from(error);
      return new Failure(cause.getCode(), String.valueOf(cause.getMessage()));
    }
  }

  /** Starts a call on a data file. Its observations follow, and then its return. */
  record FileCall(long callId, FileOperation operation, String path) implements Event {}

  /** Ends a call on a data file. */
  record FileReturn(long callId, @Nullable Failure failure) implements Event {}

  /** A part of the result of a pending {@link FileCall}. */
  sealed interface Observation extends Event {
    long callId();
  }

  /** A create or append was granted the lease. Its call ID is the writer's ID. */
  record WriterOpened(long callId, long startOffset) implements Observation {}

  /** The length of a status or of a newly opened input stream. */
  record LengthObserved(long callId, long length, boolean fileOpen) implements Observation {}

  /** All bytes that one input stream returned, and whether it then reported EOF. */
  record DataObserved(long callId, long startOffset, long endOffset, long crc32c, boolean endOfFile)
      implements Observation {}

  /** The valid replicas of a block according to the metadata service. */
  record BlockObserved(
      long callId,
      long blockId,
      long stamp,
      boolean sealed,
      List<Long> replicaIds,
      List<String> addresses)
      implements Observation {}

  /** One node's answer to a length request for an open block, whose stamp is {@code blockStamp}. */
  record ReplicaObserved(
      long callId,
      long replicaId,
      String address,
      long blockOffset,
      long blockCapacity,
      long blockStamp,
      long replicaStamp,
      long length,
      boolean sealed,
      boolean restarted)
      implements Observation {}

  /**
   * Summarizes consecutive writes and flushes, between which no other event concerns the file.
   *
   * @param writtenLength the file length up to which {@code write} has been called
   * @param flushedLength the file length up to which a flush or close has returned
   * @param flushCount the flushes that returned since the writer's previous summary
   */
  record WriterProgress(long writerId, long writtenLength, long flushedLength, long flushCount)
      implements Event {}

  /** The writer calls {@code close}. */
  record WriterClosing(long writerId) implements Event {}

  /** The writer has failed, or else its close or abort has returned. */
  record WriterEnded(long writerId, @Nullable Failure failure) implements Event {}

  /**
   * Starts a namespace operation. Paths are relative to {@code directory}, which starts empty.
   *
   * @param destination used by a rename; the target of a concat
   * @param mode used by the operations that create an entry or set its mode
   * @param size the length of a new or truncated file, or the scale of a quota
   */
  record NamespaceCall(
      long callId,
      String directory,
      NamespaceOperation operation,
      String path,
      String destination,
      int mode,
      int size)
      implements Event {
    /** Returns the content of a new file, which differs from call to call at every offset. */
    public String generateContent() {
      return new SplittableRandom(callId)
          .ints(size, 'a', 'z' + 1)
          .mapToObj(Character::toString)
          .collect(Collectors.joining());
    }

    public Quota generateQuota() {
      return new Quota(4L * size, 1L + size % 7);
    }
  }

  /** Ends a namespace operation. {@code entries} is the result of a status or listing call. */
  record NamespaceReturn(
      long callId, String directory, Map<String, NamespaceEntry> entries, @Nullable Failure failure)
      implements Event {}

  /** Describes a fault that is about to start. */
  record FaultInjected(String kind, String target) implements Event {}

  /** The node executes nothing from this event until its {@link NodeResuming}. */
  record NodeStopped(String node, NodeRole role) implements Event {}

  /** The stopped node at {@code address} may have lost synced writes. */
  record DiskDamaged(String address) implements Event {}

  /** The node is about to be started or resumed. */
  record NodeResuming(String node) implements Event {}

  /** The node exited or did not become ready, and no injected fault justifies that. */
  record NodeFailed(String node, String message) implements Event {}

  /** The period of faults is over, and the workload starts to finish. */
  record FaultsEnded() implements Event {}

  /** A task of the test did not complete. */
  record TaskFailed(String message) implements Event {}

  /** The result of the final check for missing, corrupt and under-replicated blocks. */
  record FsckCompleted(List<String> problems) implements Event {}
}
