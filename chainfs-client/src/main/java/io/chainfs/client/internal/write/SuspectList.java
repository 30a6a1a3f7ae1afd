package io.chainfs.client.internal.write;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes and links that recently ended a client's chains, and that its new chains avoid. */
final class SuspectList {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final int MAX_ENTRIES = 32;

  /**
   * A member, and the link to it if that may be the cause.
   *
   * @param silent whether the member is suspected only because its link is silent
   */
  private record Suspect(long storageId, @Nullable SuspectLink link, boolean silent) {
    /** Returns 0 for the writer, and without a link. */
    long getUpstreamId() {
      return link == null ? 0 : link.getUpstreamStorageId();
    }
  }

  private final EventLoop loop;
  private final Map<Suspect, Long> expiryNanosBySuspect = new LinkedHashMap<>();

  /** The suspects whose link's upstream end has not been in a working chain since. */
  private final Set<Suspect> unexplainedSuspects = new HashSet<>();

  SuspectList(EventLoop loop) {
    this.loop = loop;
  }

  void addFault(ChainFault fault) {
    for (Suspect suspect : listSuspects(fault)) {
      unexplainedSuspects.add(suspect);
      expiryNanosBySuspect.remove(suspect);
      expiryNanosBySuspect.put(suspect, loop.nanoTime() + RETENTION.toNanos());
      if (expiryNanosBySuspect.size() > MAX_ENTRIES) {
        expiryNanosBySuspect.remove(expiryNanosBySuspect.keySet().iterator().next());
      }
    }
  }

  /** Restarts the retention of the suspects in {@code storageIds}, and keeps their order. */
  void extendRetention(Set<Long> storageIds) {
    long extendedNanos = loop.nanoTime() + RETENTION.toNanos();
    expiryNanosBySuspect.replaceAll(
        (suspect, expiryNanos) ->
            suspect.link() == null && storageIds.contains(suspect.storageId())
                ? extendedNanos
                : expiryNanos);
  }

  /** Clears the members of a chain that has acked. */
  void removeMembers(Pipeline pipeline) {
    for (ReplicaLocation member : pipeline.getMembersList()) {
      long storageId = member.getStorageId();
      expiryNanosBySuspect.keySet().removeIf(suspect -> suspect.storageId() == storageId);
      unexplainedSuspects.removeIf(suspect -> suspect.getUpstreamId() == storageId);
    }
  }

  /**
   * Adds the suspects and those of {@code suspicion} to {@code request}, oldest first. Either end
   * of a link may be at fault. The downstream one is named, unless the other has more failed links
   * than a chain has members to lose.
   */
  void fillRequest(AllocatePipelineRequest.Builder request, @Nullable ChainFault suspicion) {
    long nowNanos = loop.nanoTime();
    expiryNanosBySuspect.values().removeIf(expiryNanos -> expiryNanos - nowNanos < 0);
    Set<Suspect> suspects = new LinkedHashSet<>(expiryNanosBySuspect.keySet());
    unexplainedSuspects.retainAll(suspects);
    Set<Suspect> evidence = new HashSet<>(unexplainedSuspects);
    if (suspicion != null) {
      suspects.addAll(listSuspects(suspicion));
      evidence.addAll(listSuspects(suspicion));
    }
    List<SuspectLink> links =
        suspects.stream().flatMap(suspect -> Stream.ofNullable(suspect.link())).distinct().toList();
    Set<Long> storageIds = new LinkedHashSet<>();
    for (Suspect suspect : suspects) {
      long upstreamId = suspect.getUpstreamId();
      boolean upstreamAtFault =
          upstreamId != 0
              && countLinks(evidence, suspect.silent(), upstreamId)
                  > Math.max(
                      Limits.REPLICA_COUNT - 1,
                      countLinks(evidence, suspect.silent(), suspect.storageId()));
      if (upstreamAtFault) {
        storageIds.add(upstreamId);
      }
      if (!upstreamAtFault || !suspect.silent()) {
        // The leader takes the last suspect for the cause of this request.
        storageIds.remove(suspect.storageId());
        storageIds.add(suspect.storageId());
      }
    }
    request.addAllSuspectStorageIds(storageIds).addAllSuspectLinks(links);
  }

  private static List<Suspect> listSuspects(ChainFault fault) {
    return fault.listMembers().stream()
        .map(
            member ->
                new Suspect(
                    member.getStorageId(),
                    fault.findLink(),
                    fault.kind() == ChainFault.Kind.SILENT))
        .toList();
  }

  /** A reset by one peer and the silence of another are no evidence of a common cause. */
  private static long countLinks(Set<Suspect> suspects, boolean silent, long storageId) {
    return suspects.stream()
        .filter(suspect -> suspect.silent() == silent)
        .flatMap(suspect -> Stream.ofNullable(suspect.link()))
        .filter(
            link ->
                link.getUpstreamStorageId() == storageId
                    || link.getDownstreamStorageId() == storageId)
        .count();
  }
}
