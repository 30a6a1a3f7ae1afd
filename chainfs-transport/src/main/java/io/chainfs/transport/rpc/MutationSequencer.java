package io.chainfs.transport.rpc;

import io.chainfs.protocol.message.CallId;
import io.chainfs.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Issues the call IDs by which the leader applies each mutation of a {@link MetadataChannel} once.
 * Confined to the channel's event loop.
 */
final class MutationSequencer {
  enum Outcome {
    APPLIED,
    REFUSED,
    UNKNOWN
  }

  private final EventLoop eventLoop;
  private final @Nullable PinnedNetwork pinnedNetwork;

  /** In ascending order. */
  private final Set<Long> pendingSequences = new LinkedHashSet<>();

  /** The mutations with an unknown outcome that no successful one has reported yet. */
  private final NavigableSet<Long> abandonedSequences = new TreeSet<>();

  private @Nullable String clientId;
  private long nextSequence = 1;

  /** {@code pinnedNetwork} is null for a server's channel. */
  MutationSequencer(EventLoop eventLoop, @Nullable PinnedNetwork pinnedNetwork) {
    this.eventLoop = eventLoop;
    this.pinnedNetwork = pinnedNetwork;
  }

  String getClientId() {
    if (clientId == null) {
      RandomGenerator random = eventLoop.getRandom();
      clientId = new UUID(random.nextLong(), random.nextLong()).toString();
    }
    return clientId;
  }

  Mutation startMutation() {
    long sequence = nextSequence++;
    pendingSequences.add(sequence);
    return new Mutation(sequence);
  }

  /** The sequence of one mutation, which is pending until the mutation ends. */
  final class Mutation {
    private final long sequence;
    private List<Long> reportedSequences = List.of();

    private Mutation(long sequence) {
      this.sequence = sequence;
    }

    CallId createCallId() {
      long lowestPendingSequence = pendingSequences.iterator().next();
      abandonedSequences.headSet(lowestPendingSequence).clear();
      reportedSequences = List.copyOf(abandonedSequences.headSet(sequence));
      CallId.Builder call =
          CallId.newBuilder()
              .setClientId(getClientId())
              .setSequence(sequence)
              .setLowestPendingSequence(lowestPendingSequence)
              .addAllAbandonedSequences(reportedSequences);
      // A server's channel reads no clock, so its calls never expire. Only the warm-up mutates.
      return call.setStartElapsedMillis(
              pinnedNetwork == null ? Long.MAX_VALUE : pinnedNetwork.getElapsedMillis())
          .build();
    }

    void end(Outcome outcome) {
      if (pendingSequences.remove(sequence) && outcome == Outcome.UNKNOWN) {
        abandonedSequences.add(sequence);
      } else if (outcome == Outcome.APPLIED) {
        reportedSequences.forEach(abandonedSequences::remove);
      }
    }
  }
}
