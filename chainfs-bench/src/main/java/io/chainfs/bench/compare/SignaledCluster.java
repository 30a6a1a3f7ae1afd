package io.chainfs.bench.compare;

import static io.chainfs.bench.support.OptionValues.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.Signals;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The driver's control over the servers that a comparison has started. It only sends signals, so
 * every system gets the same faults from the same code.
 */
final class SignaledCluster implements ClusterControl {
  private static final String MANIFEST_FILE = "cluster.json";

  private record Manifest(URI uri, List<Node> nodes) {}

  private final Manifest manifest;

  private SignaledCluster(Manifest manifest) {
    this.manifest = manifest;
  }

  static void writeManifest(Path directory, URI uri, List<Node> nodes) throws IOException {
    new ObjectMapper()
        .writeValue(directory.resolve(MANIFEST_FILE).toFile(), new Manifest(uri, nodes));
  }

  static SignaledCluster readManifest(Path directory) throws IOException {
    return new SignaledCluster(
        new ObjectMapper().readValue(directory.resolve(MANIFEST_FILE).toFile(), Manifest.class));
  }

  /** Throws {@link IllegalArgumentException} unless signals to storage nodes can inject it. */
  static void checkSupported(Fault fault) {
    boolean supported =
        switch (fault.action()) {
          case KILL, TERMINATE -> fault.duration().isZero();
          case FREEZE, PAUSE, FREEZE_CLIENT -> true;
          case ROLLING_RESTART, SLOW_DISK, SLOW_LINK, PARTITION -> false;
        };
    checkArgument(
        supported && fault.target().equals("storage"),
        "a comparison's --fault must have target=storage and be freeze, pause, freeze-client, or"
            + " kill or terminate without a duration");
  }

  @Override
  public URI getUri() {
    return manifest.uri();
  }

  @Override
  public List<Node> listNodes() {
    return manifest.nodes().stream()
        .map(
            node ->
                new Node(
                    node.name(),
                    node.role(),
                    node.address(),
                    node.dataDirectory(),
                    node.pid(),
                    ProcessHandle.of(node.pid()).isPresent()))
        .toList();
  }

  @Override
  public void killNode(String name) throws IOException {
    ProcessHandle process = getProcess(name);
    process.destroyForcibly();
    process.onExit().join();
  }

  @Override
  public void terminateNode(String name) throws IOException {
    ProcessHandle process = getProcess(name);
    process.destroy();
    process.onExit().join();
  }

  @Override
  public void pauseNode(String name) throws IOException {
    Signals.sendSignal("STOP", getProcess(name).pid(), name);
  }

  @Override
  public void resumeNode(String name) throws IOException {
    Signals.sendSignal("CONT", getProcess(name).pid(), name);
  }

  @Override
  public Optional<String> findLeader() throws IOException {
    throw createUnsupportedError("find the leader");
  }

  @Override
  public void startNode(String name) throws IOException {
    throw createUnsupportedError("start " + name);
  }

  @Override
  public void awaitNodeReady(String name) throws IOException {
    throw createUnsupportedError("wait for " + name);
  }

  @Override
  public void acceptDirectories(String name) throws IOException {
    throw createUnsupportedError("accept the directories of " + name);
  }

  /** Leaves the servers running: the comparison owns them. */
  @Override
  public void close() {}

  private ProcessHandle getProcess(String name) throws IOException {
    return manifest.nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .flatMap(node -> ProcessHandle.of(node.pid()))
        .orElseThrow(() -> new IOException(name + " is not running"));
  }

  private static IOException createUnsupportedError(String operation) {
    return new IOException("the driver of a comparison cannot " + operation);
  }
}
