package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.repair.ReplicationManager;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.StatusReport;
import java.util.Comparator;
import java.util.List;

/** Serves {@link AdminMethods#GET_STATUS_REPORT}. */
public final class StatusReporter {
  private static final int MAX_NODE_COUNT = 2000;
  private static final int MAX_WRITER_COUNT = 10;
  private static final int MAX_RECOVERING_FILE_COUNT = 100;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LinkGraph graph;
  private final ClusterReporter reporter;
  private final PipelineRecoveryLog recoveryLog;
  private final ReplicationManager replication;
  private final FlushMeter flushes;

  public StatusReporter(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LinkGraph graph,
      ClusterReporter reporter,
      PipelineRecoveryLog recoveryLog,
      ReplicationManager replication) {
    this.replication = replication;
    this.runtime = runtime;
    this.registry = registry;
    this.graph = graph;
    this.reporter = reporter;
    this.recoveryLog = recoveryLog;
    flushes = new FlushMeter(runtime);
    registry.addListener(flushes);
  }

  public void registerHandlers() {
    LeaderContext context = runtime.getContext();
    context.register(
        AdminMethods.GET_STATUS_REPORT,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.MEMBERSHIP)
                .thenApply(confirmed -> createReport()));
  }

  private StatusReport createReport() {
    ClusterSummary summary = reporter.summarizeCluster();
    StatusReport.Builder report = StatusReport.newBuilder();
    flushes.summarizeFlushes().ifPresent(report::setFlushes);
    return report
        .setSummary(summary)
        .setRepair(replication.describeRepair())
        .setWritable(
            registry.canPlaceBlock(
                node ->
                    node.isServing()
                        && !graph.isCutOff(node)
                        && !node.getLoad().getOpenReplicaLimitReached()
                        && node.hasSpace(summary.getDefaultBlockSize())))
        .addAllNodes(
            reporter.describeNodes().stream()
                .sorted(Comparator.comparing(NodeWarnings::isHealthy))
                .limit(MAX_NODE_COUNT)
                .toList())
        .addAllSlowestWriters(reporter.listSlowestWriters(MAX_WRITER_COUNT))
        .addAllRecoveringFiles(
            summary.getPendingRecoveryCount() == 0
                ? List.of()
                : reporter.listRecoveringFiles(MAX_RECOVERING_FILE_COUNT))
        .addAllPipelineRecoveries(recoveryLog.listRecentRecoveries())
        .build();
  }
}
