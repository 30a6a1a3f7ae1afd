package io.chainfs.metadata.leader.restore;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SurveyNodeRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every storage node for its replicas of source blocks. A node scans all its replicas for each
 * call, so the queries of many files share one round of calls.
 */
public final class SourceSearch {
  private static final int MAX_QUERIES_PER_ROUND = 2048;
  private static final Duration ROUND_DELAY = Duration.ofMillis(200);

  private record Query(List<Long> blockIds, CompletableFuture<SourceEvidence> result) {}

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeClient nodeClient;
  private final Queue<Query> waitingQueries = new ArrayDeque<>();
  private boolean running;

  public SourceSearch(LeaderRuntime runtime, NodeRegistry registry, NodeClient nodeClient) {
    this.runtime = runtime;
    this.registry = registry;
    this.nodeClient = nodeClient;
  }

  /** Fails unless every node answers or is retired. */
  CompletableFuture<SourceEvidence> findReplicas(List<Long> blockIds) {
    Query query = new Query(blockIds, new CompletableFuture<>());
    waitingQueries.add(query);
    if (!running) {
      scheduleRound();
    }
    return query.result();
  }

  private void scheduleRound() {
    running = !waitingQueries.isEmpty();
    if (running) {
      runtime.schedule(ROUND_DELAY, this::runRound);
    }
  }

  private void runRound() {
    List<Query> queries = new ArrayList<>();
    SurveyNodeRequest.Builder request = SurveyNodeRequest.newBuilder();
    while (queries.size() < MAX_QUERIES_PER_ROUND && !waitingQueries.isEmpty()) {
      request.addAllBlockIds(waitingQueries.element().blockIds());
      queries.add(waitingQueries.remove());
    }
    runtime.handleResult(
        surveyNodes(request.build()),
        evidence -> {
          queries.forEach(
              query -> query.result().complete(evidence.selectBlocks(query.blockIds())));
          scheduleRound();
        },
        error -> {
          queries.forEach(query -> query.result().completeExceptionally(error));
          scheduleRound();
        });
  }

  private CompletableFuture<SourceEvidence> surveyNodes(SurveyNodeRequest request) {
    List<Node> silentNodes = registry.getNodes().stream().filter(SourceSearch::isSilent).toList();
    List<Node> awaitedNodes =
        silentNodes.stream().filter(node -> !registry.isRetired(node.getRecord())).toList();
    if (!awaitedNodes.isEmpty()) {
      return CompletableFuture.failedFuture(RestoreGate.createWaitError(awaitedNodes));
    }
    long lostHostCount =
        silentNodes.stream()
            .filter(node -> registry.isLostIfSilent(node.getRecord()))
            .map(Node::getHost)
            .distinct()
            .count();
    Map<Node, CompletableFuture<SurveyNodeResponse>> calls = new LinkedHashMap<>();
    registry.getNodes().stream()
        .filter(node -> !isSilent(node))
        .forEach(node -> calls.put(node, nodeClient.surveyNode(node, request)));
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> mergeAnswers(calls, (int) lostHostCount));
  }

  private SourceEvidence mergeAnswers(
      Map<Node, CompletableFuture<SurveyNodeResponse>> calls, int lostHostCount) {
    List<SourceEvidence.Replica> replicas = new ArrayList<>();
    calls.forEach(
        (node, call) -> {
          for (ReplicaReport report : call.join().getReplicasList()) {
            replicas.add(
                new SourceEvidence.Replica(
                    NodeTable.getLocation(
                            Quarantine.createRecord(node.getStorageId(), report), node.getRecord())
                        .toBuilder()
                        .setSourceBlockId(report.getBlockId())
                        .build(),
                    node.getHost(),
                    report,
                    call.join().getTruncatedReplicaIdsList().contains(report.getReplicaId())));
          }
        });
    return new SourceEvidence(
        replicas,
        lostHostCount,
        calls.values().stream().anyMatch(call -> call.join().getDirectoryFailed())
            || hasThirdLossByJournal(),
        runtime.getView().getSummary().getRestoreSourceOutdated());
  }

  /** A node that has lost its journal answers, but may lack the only remaining replica. */
  private boolean hasThirdLossByJournal() {
    return registry.listHostsLostAtRestore().size() >= Limits.REPLICA_COUNT
        && registry.getNodes().stream()
            .anyMatch(node -> !isSilent(node) && node.getRecord().getJournalLostAtRestore());
  }

  private static boolean isSilent(Node node) {
    return NodeTable.needsRegistration(node.getRecord())
        || !(node.isReachable() || node.isRunningButUnreachable());
  }
}
