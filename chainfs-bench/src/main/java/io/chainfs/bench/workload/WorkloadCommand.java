package io.chainfs.bench.workload;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendConfiguration;
import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.mount.MountProvider;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.bench.support.MountProcess;
import io.chainfs.bench.support.Report;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** What the load generator commands share: selecting the cluster and printing the report. */
@Command(sortOptions = false, showDefaultValues = true, abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public abstract class WorkloadCommand implements Callable<Integer> {
  private static final int DEFAULT_STORAGE_NODE_COUNT = 6;

  @Spec private CommandSpec spec;
  @ParentCommand private ClusterLauncher.Provider parent;

  @Option(
      names = "--uri",
      description = "A running cluster. Default: CHAINFS_URI if set, or a temporary cluster.")
  private @Nullable URI uri;

  @Option(names = "--directory", description = "A running local cluster from 'cluster start'.")
  private @Nullable Path directory;

  @Option(
      names = "--storage-nodes",
      paramLabel = "COUNT",
      description = "Start a temporary cluster of this size (6 if no cluster is named).")
  private @Nullable Integer storageNodeCount;

  @Option(
      names = "--metadata-nodes",
      paramLabel = "COUNT",
      defaultValue = "3",
      description = "Metadata members of the temporary cluster.")
  private int metadataNodeCount;

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Parent directory of the temporary cluster.")
  private Path temporaryDirectory;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A server setting of the temporary cluster.")
  private Map<String, String> serverSettings = new LinkedHashMap<>();

  @Option(names = "--client-set", paramLabel = "KEY=VALUE", description = "A client setting.")
  private Map<String, String> clientSettings = new LinkedHashMap<>();

  @Option(
      names = "--backend",
      defaultValue = BackendConfiguration.CHAINFS,
      paramLabel = "NAME",
      description =
          "chainfs: the Java client; gateway: the gateway at --uri; mount: a new mount, with a Python process per writer.")
  private String backendName;

  @Option(
      names = "--server-pids",
      paramLabel = "PID",
      split = ",",
      description = "With --uri: local server processes whose CPU time counts.")
  private List<Long> serverPids = new ArrayList<>();

  @Option(names = "--json", description = "Print the report as one JSON object.")
  private boolean json;

  /** Throws {@link IllegalArgumentException} if an option value is invalid. */
  protected abstract void validateOptions();

  protected List<Fault> listFaults() {
    return List.of();
  }

  protected abstract Report runWorkload(Target target, Backend backend, PrintWriter progress)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    URI remoteUri;
    try {
      validateOptions();
      remoteUri = resolveRemoteUri();
    } catch (IllegalArgumentException error) {
      throw new ParameterException(spec.commandLine(), error.getMessage(), error);
    }
    Report report;
    if (remoteUri != null) {
      report = runAgainst(remoteUri, null, null);
    } else {
      boolean proxied = directory == null && listFaults().stream().anyMatch(Fault::needsProxies);
      try (ProxyNetwork network = proxied ? new ProxyNetwork() : null;
          ClusterControl cluster = openCluster(network)) {
        report = runAgainst(cluster.getUri(), cluster, network);
      }
    }
    report.printJsonOrText(spec.commandLine().getOut(), json);
    return report.hasViolations() ? 1 : 0;
  }

  /** Returns null if the options select a local cluster. */
  private @Nullable URI resolveRemoteUri() {
    boolean temporary = storageNodeCount != null || !serverSettings.isEmpty();
    int selectorCount = (uri != null ? 1 : 0) + (directory != null ? 1 : 0) + (temporary ? 1 : 0);
    if (selectorCount > 1) {
      throw new IllegalArgumentException(
          "--uri, --directory and a temporary cluster's --storage-nodes and --set are mutually"
              + " exclusive; client settings use --client-set");
    }
    String variable = System.getenv("CHAINFS_URI");
    URI remoteUri =
        selectorCount == 0 && variable != null && !variable.isBlank() ? URI.create(variable) : uri;
    if (remoteUri != null && remoteUri.getAuthority() == null) {
      throw new IllegalArgumentException(
          "invalid uri=" + remoteUri + ": expected chainfs://host:port");
    }
    return remoteUri;
  }

  private ClusterControl openCluster(@Nullable ProxyNetwork network) throws IOException {
    if (directory != null) {
      return parent.getLauncher().attach(directory);
    }
    int nodeCount = storageNodeCount == null ? DEFAULT_STORAGE_NODE_COUNT : storageNodeCount;
    spec.commandLine()
        .getErr()
        .printf("Starting %d storage and %d metadata nodes%n", nodeCount, metadataNodeCount);
    Map<String, String> settings = new LinkedHashMap<>(serverSettings);
    if (network != null) {
      settings.putAll(network.startProxies(nodeCount, metadataNodeCount));
    }
    return parent
        .getLauncher()
        .startTemporary(temporaryDirectory, nodeCount, metadataNodeCount, settings);
  }

  private Report runAgainst(
      URI clusterUri, @Nullable ClusterControl cluster, @Nullable ProxyNetwork network)
      throws IOException, InterruptedException {
    boolean mounted = backendName.equals(MountProvider.NAME);
    Map<String, String> settings = new HashMap<>(clientSettings);
    if (cluster != null && (mounted || backendName.equals(BackendConfiguration.CHAINFS))) {
      // The URI names one member, which a fault may stop before a client's first call.
      settings.putIfAbsent(
          TransportSettings.METADATA_ADDRESSES.key(),
          cluster.listNodes().stream()
              .filter(node -> node.role() == ClusterControl.NodeRole.METADATA)
              .map(ClusterControl.Node::address)
              .collect(Collectors.joining(",")));
    }
    try (MountProcess mount =
        mounted && !settings.containsKey(MountProvider.DIRECTORY_KEY)
            ? new MountProcess(clusterUri.toString(), "/", settings)
            : null) {
      List<Long> pids = new ArrayList<>(serverPids);
      if (mount != null) {
        settings.put(MountProvider.DIRECTORY_KEY, mount.getDirectory().toString());
        pids.add(mount.getProcess().pid());
      }
      BackendConfiguration configuration =
          new BackendConfiguration(backendName, clusterUri, settings);
      return runWorkload(
          Target.create(configuration, cluster, network, pids),
          configuration.createBackend(),
          spec.commandLine().getErr());
    }
  }
}
