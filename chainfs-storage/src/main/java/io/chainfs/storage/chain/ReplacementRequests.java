package io.chainfs.storage.chain;

import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks writers to replace this node while it is leaving, the next member behind a slow link, the
 * members that the leader does not count, and the tail of a chain in one rack. Only a few chains
 * without a ready standby move at a time, because hundreds of copies would overload their targets.
 */
final class ReplacementRequests {
  /** Twice the chains of a node in production, which therefore all move at once. */
  private static final int MAX_REQUEST_COUNT = 32;

  /** After this time, a writer that has not complied gives way to the next one. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final int maxRequestCount;
  private final RackMoves rackMoves;
  private final Set<ChainStream> waitingStreams = new LinkedHashSet<>();
  private final Map<ChainStream, Long> deadlineNanosByStream = new LinkedHashMap<>();
  private HeartbeatResponse decision = HeartbeatResponse.getDefaultInstance();

  ReplacementRequests(EventLoop loop, int shardCount) {
    maxRequestCount = Math.max(1, MAX_REQUEST_COUNT / shardCount);
    this.loop = loop;
    rackMoves = new RackMoves(loop);
  }

  /** Applies the leader's decision, and repeats the requests whose writers may have failed. */
  void updateRequests(HeartbeatResponse newDecision, Iterable<ChainStream> streams) {
    decision = newDecision;
    rackMoves.selectStreams(decision.getOtherRackAvailable(), streams);
    waitingStreams.removeIf(stream -> getMemberMask(stream) == 0);
    for (var entry : List.copyOf(deadlineNanosByStream.entrySet())) {
      ChainStream stream = entry.getKey();
      int memberMask = entry.getValue() - loop.nanoTime() < 0 ? 0 : getMemberMask(stream);
      stream.requestReplacement(memberMask);
      if (memberMask == 0) {
        deadlineNanosByStream.remove(stream);
      }
    }
    streams.forEach(this::addStream);
  }

  void addStream(ChainStream stream) {
    if (!stream.hasEnded()
        && getMemberMask(stream) != 0
        && !deadlineNanosByStream.containsKey(stream)) {
      if (stream.hasReadyStandby()) {
        startRequest(stream);
      } else {
        waitingStreams.add(stream);
        startRequests();
      }
    }
  }

  void removeStream(ChainStream stream) {
    waitingStreams.remove(stream);
    deadlineNanosByStream.remove(stream);
    startRequests();
  }

  private void startRequests() {
    while (deadlineNanosByStream.size() < maxRequestCount && !waitingStreams.isEmpty()) {
      startRequest(waitingStreams.iterator().next());
    }
  }

  private void startRequest(ChainStream stream) {
    waitingStreams.remove(stream);
    deadlineNanosByStream.put(stream, loop.nanoTime() + REQUEST_TIMEOUT.toNanos());
    stream.requestReplacement(getMemberMask(stream));
  }

  private int getMemberMask(ChainStream stream) {
    return stream.findLeavingMembers(
            decision.getLeavePipelines(), decision.getSlowPeerStorageIdsList())
        | stream.findMembers(decision.getUncountedStorageIdsList())
        | rackMoves.findLeavingMembers(stream);
  }
}
