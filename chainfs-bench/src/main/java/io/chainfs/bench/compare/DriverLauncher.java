package io.chainfs.bench.compare;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.MessageLite;
import io.chainfs.bench.backend.BackendConfiguration;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.JavaProcess;
import io.chainfs.bench.support.Report;
import io.chainfs.client.ChainFsClient;
import io.chainfs.config.Units;
import io.chainfs.protocol.message.Stall;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jctools.queues.atomic.MpscAtomicArrayQueue;
import picocli.CommandLine;

/** Runs workloads for one variant, each in a new {@link Driver} JVM. */
final class DriverLauncher {
  static final String HISTOGRAM_FILE = "latency.hlog";

  /**
   * One class from each jar that the driver needs beside a peer's. ChainFS's other dependencies are
   * omitted: with two Netty versions on the class path, BookKeeper falls back from epoll to NIO.
   */
  private static final List<Class<?>> DRIVER_LIBRARIES =
      List.of(
          Driver.class,
          Units.class,
          ChainFsClient.class,
          Stall.class,
          MessageLite.class,
          CommandLine.class,
          Histogram.class,
          MpscAtomicArrayQueue.class,
          ObjectMapper.class,
          JsonParser.class,
          JsonProperty.class);

  private final Variant variant;
  private final String backendName;
  private final List<String> classPath = new ArrayList<>();
  private final List<String> jvmOptions =
      new ArrayList<>(
          List.of(
              "-Xlog:disable",
              "-Xlog:all=warning:stderr",
              "--enable-native-access=ALL-UNNAMED",
              "-Dsun.misc.unsafe.memory.access=allow"));

  /** Throws if the variant's jars have not been built. */
  DriverLauncher(Variant variant, PeerOptions peerOptions, List<String> userJvmOptions)
      throws IOException {
    this.variant = variant;
    if (variant.product == Product.BOOKKEEPER) {
      backendName = BookKeeperPeer.MODULE;
      jvmOptions.addAll(BookKeeperPeer.JVM_OPTIONS);
    } else if (variant == Variant.CHAINFS_HADOOP) {
      backendName = HdfsPeer.MODULE;
      classPath.add(peerOptions.getConnectorJar());
    } else {
      backendName =
          variant.product == Product.HDFS ? HdfsPeer.MODULE : BackendConfiguration.CHAINFS;
    }
    if (backendName.equals(BackendConfiguration.CHAINFS)) {
      classPath.add(JavaProcess.getCurrentClassPath());
    } else {
      classPath.add(peerOptions.getClassPath(backendName));
      classPath.addAll(listLibraries());
    }
    jvmOptions.addAll(userJvmOptions);
  }

  static List<String> listLibraries() {
    return DRIVER_LIBRARIES.stream().map(DriverLauncher::locateJar).toList();
  }

  static String locateJar(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()))
        .toString();
  }

  Variant getVariant() {
    return variant;
  }

  Report runOnRemoteCluster(Workload workload, URI uri, Path runDirectory)
      throws IOException, InterruptedException {
    return runWorkload(workload, "--uri=" + uri, runDirectory);
  }

  Report runOnLocalCluster(Workload workload, URI uri, List<Node> nodes, Path runDirectory)
      throws IOException, InterruptedException {
    SignaledCluster.writeManifest(runDirectory, uri, nodes);
    return runWorkload(workload, "--directory=" + runDirectory, runDirectory);
  }

  /** Leaves the report, the driver's log and the latency histogram in {@code runDirectory}. */
  private Report runWorkload(Workload workload, String clusterOption, Path runDirectory)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(variant.listDriverArguments(workload));
    arguments.addAll(List.of("--json", "--backend=" + backendName, clusterOption));
    if (workload.isWal()) {
      arguments.add("--histogram=" + runDirectory.resolve(HISTOGRAM_FILE));
    }
    Path reportFile = runDirectory.resolve("report.json");
    Path logFile = runDirectory.resolve("driver.log");
    ProcessBuilder builder =
        JavaProcess.buildCommand(
                jvmOptions,
                String.join(File.pathSeparator, classPath),
                Driver.class.getName(),
                arguments)
            .redirectOutput(reportFile.toFile())
            .redirectError(logFile.toFile());
    try (JavaProcess driver = new JavaProcess(builder)) {
      int status = driver.getProcess().waitFor();
      if (Files.size(reportFile) == 0) {
        throw new IOException("the driver exited with status=" + status + "; see " + logFile);
      }
    }
    return Report.parseJson(Files.readString(reportFile));
  }
}
