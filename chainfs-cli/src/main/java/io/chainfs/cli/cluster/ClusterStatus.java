package io.chainfs.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Table;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The report of {@code cluster status}. */
record ClusterStatus(
    String uri,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clientConfig,
    List<NodeStatus> nodes) {
  record NodeStatus(
      String name,
      String role,
      @Nullable Long pid,
      String address,
      String httpAddress,
      String dataDirectory,
      String logFile,
      boolean running,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean leader) {}

  static ClusterStatus collect(LocalCluster cluster) throws IOException {
    Optional<LocalNode> leader = cluster.findLeader();
    List<NodeStatus> nodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      Optional<Long> pid = node.findPid();
      nodes.add(
          new NodeStatus(
              node.getName(),
              node.getRole().getCommandName(),
              pid.orElse(null),
              node.getAddress(),
              node.getHttpAddress(),
              node.getDataDirectory().toString(),
              node.getLogFile().toString(),
              pid.isPresent(),
              node.getRole() == ServerRole.METADATA ? leader.equals(Optional.of(node)) : null));
    }
    return new ClusterStatus(
        cluster.getUri().toString(),
        cluster.getClientConfigurationFile().map(Path::toString).orElse(null),
        nodes);
  }

  void printText(PrintWriter output) {
    Table table = new Table("NAME", "STATE", "PID", "ADDRESS", "HTTP");
    for (NodeStatus node : nodes) {
      String state = node.running() ? "running" : "stopped";
      table.addRow(
          node.name(),
          Boolean.TRUE.equals(node.leader()) ? "leader" : state,
          node.pid() == null ? "-" : node.pid(),
          node.address(),
          node.httpAddress());
    }
    table.print(output);
    output.println();
    output.println("export CHAINFS_URI=" + uri);
    if (clientConfig != null) {
      output.println("export CHAINFS_CONFIG='" + clientConfig.replace("'", "'\\''") + "'");
    }
  }
}
