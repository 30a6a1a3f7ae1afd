package io.chainfs.simulation.workload;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.bench.chaos.workload.NamespaceCalls;
import io.chainfs.client.AsyncClient;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.invariant.AtomicAppends;
import io.chainfs.simulation.invariant.ImmutableSnapshots;
import io.chainfs.simulation.invariant.LinearizableContent;
import io.chainfs.simulation.invariant.Liveness;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The clients of a seeded run. A client that restarts runs a new instance of its actor. */
public final class Workload {
  private static final int STAGED_APPEND_BLOCK_BYTES = 10_000;

  final Simulation simulation;
  final Sampler sampler;
  final History history;

  private final SimulatedCluster cluster;
  private final List<Actor> actors = new ArrayList<>();
  private final List<ClientHost> namespaceClients;
  private final PeerIdentity identity;
  private final LinearizableContent contentInvariant = new LinearizableContent();
  private final AtomicAppends appendInvariant = new AtomicAppends();
  private int fileCount;
  private long suspensionEndNanos;
  private boolean stopping;

  public Workload(SimulatedCluster cluster, Sampler sampler, History history) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.sampler = sampler;
    this.history = history;
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .mutate(
                NamespaceMethods.CREATE_DIRECTORIES,
                call ->
                    CreateDirectoriesRequest.newBuilder()
                        .setCall(call)
                        .setPath(NamespaceActor.DIRECTORY)
                        .build()));
    // Storage nodes check the block tokens of every role but NODE.
    identity =
        sampler.chooseBoolean(0.3)
            ? new PeerIdentity("application", List.of(), Role.ADMIN, true)
            : PeerIdentity.createUnauthenticated("application");
    startClients(
        "writer", sampler.chooseInt(1, 3), sampler.choose(List.of(1, 1, 2)), WriterActor::new);
    startClients("reader", sampler.chooseInt(1, 2), 1, ReaderActor::new);
    namespaceClients =
        new ArrayList<>(
            startClients("namespace", sampler.choose(List.of(0, 2, 3)), 1, NamespaceActor::new));
  }

  public void startContentClients(Coverage coverage) {
    simulation.await(new ContentCalls(cluster.getDefaultClient()).createDirectories());
    namespaceClients.addAll(
        startClients(
            "content",
            2,
            1,
            (workload, host) -> new ContentActor(workload, host, contentInvariant, coverage)));
  }

  public void startStagedAppendClients(Coverage coverage) {
    simulation.await(
        cluster
            .getDefaultClient()
            .create(StagedAppendActor.PATH, STAGED_APPEND_BLOCK_BYTES)
            .thenCompose(opened -> opened.writer().close()));
    startClients(
        "appender",
        2,
        1,
        (workload, host) -> new StagedAppendActor(workload, host, appendInvariant, coverage));
  }

  public void startSnapshotClient(ImmutableSnapshots invariant, Coverage coverage) {
    startClients(
        "snapshots",
        1,
        1,
        (workload, host) -> new SnapshotActor(workload, host, invariant, coverage));
  }

  /** Reads the target of the staged appends, and deletes it so that no replica may remain. */
  public void verifyAndDeleteAppends(Liveness liveness) {
    ClientHost client = cluster.getDefaultClient();
    Consumer<byte[]> check = appendInvariant.startRead();
    check.accept(
        liveness.awaitCall("read of the appends", client.readFile(StagedAppendActor.PATH)));
    liveness.awaitCall(
        "deletion of the appends",
        client.getClient().delete(StagedAppendActor.PATH, /* recursive= */ false));
  }

  /** Reads the files of the content clients, and deletes them so that no replica may remain. */
  public void verifyAndDeleteContent(Liveness liveness) {
    ContentCalls calls = new ContentCalls(cluster.getDefaultClient());
    for (String path : NamespaceCalls.getPaths()) {
      NamespaceCall read =
          new NamespaceCall(
              contentInvariant.issueCallId(),
              ContentCalls.TREE,
              NamespaceOperation.READ_FILE,
              path,
              "",
              0,
              0);
      simulation
          .await(contentInvariant.checkCall(read, () -> calls.sendCall(read)))
          .filter(LinearizableContent::isOutcomeUnknown)
          .ifPresent(error -> liveness.failFinalRead(path, error.toString()));
    }
    AsyncClient client = cluster.getDefaultClient().getClient();
    simulation.await(client.delete(ContentCalls.ROOT, /* recursive= */ true));
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(ContentCalls.ROOT);
    do {
      selection.setPageToken(
          simulation.await(client.purgeTrash(selection.build())).getNextPageToken());
    } while (!selection.getPageToken().isEmpty());
  }

  /** Returns the clients that must not crash, because each lost result doubles the P7 search. */
  public List<ClientHost> getNamespaceClients() {
    return namespaceClients;
  }

  /** Delays new calls, so that CPU time goes to the periods with faults. Files stay open. */
  public void suspend(Duration duration) {
    suspensionEndNanos = simulation.nanoTime() + duration.toNanos();
  }

  Duration getRemainingSuspension() {
    return Duration.ofNanos(Math.max(0, suspensionEndNanos - simulation.nanoTime()));
  }

  /** Lets each actor finish its session. */
  public void requestStop() {
    stopping = true;
  }

  public List<String> listBusyClients() {
    return actors.stream().filter(actor -> !actor.hasStopped()).map(Actor::toString).toList();
  }

  boolean isStopping() {
    return stopping;
  }

  String generatePath() {
    return "/logs/" + fileCount++ + "/log";
  }

  private List<ClientHost> startClients(
      String role,
      int count,
      int actorsPerClient,
      BiFunction<Workload, ClientHost, Actor> actorFactory) {
    List<ClientHost> clients =
        IntStream.range(0, count)
            .mapToObj(index -> cluster.startClient(role + "-" + index))
            .toList();
    for (ClientHost client : clients) {
      client.runAtEachStart(
          () -> {
            client.getProcess().setIdentity(identity);
            for (int index = 0; index < actorsPerClient; index++) {
              Actor actor = actorFactory.apply(this, client);
              actors.add(actor);
              actor.runSessions();
            }
          });
    }
    return clients;
  }
}
