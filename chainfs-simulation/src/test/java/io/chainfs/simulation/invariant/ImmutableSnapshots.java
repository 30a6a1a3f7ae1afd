package io.chainfs.simulation.invariant;

import com.google.protobuf.ByteString;
import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.replay.SnapshotModel;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.SnapshotInfo;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.history.ReaderRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A snapshot of the root has every byte whose flush returned before its call, and each read of it
 * gives the same bytes. After the run, the committed log is replayed against {@link SnapshotModel},
 * and deleting the snapshots must leave no row. {@link Liveness} then finds any leaked block.
 */
public final class ImmutableSnapshots {
  private final SimulatedCluster cluster;
  private final History history;
  private final Coverage coverage;
  private final Map<String, List<SavedFile>> filesBySnapshot = new LinkedHashMap<>();
  private int nameCount;

  /** A file that a snapshot must contain, and the result of its first read. */
  private static final class SavedFile {
    final ReaderRecord stateAtCall;
    final String path;
    byte[] content;

    SavedFile(String snapshotName, ReaderRecord stateAtCall) {
      this.stateAtCall = stateAtCall;
      path = ChainFsSnapshots.getPath("/", snapshotName) + stateAtCall.file().getPath();
    }
  }

  public ImmutableSnapshots(SimulatedCluster cluster, History history, Coverage coverage) {
    this.cluster = cluster;
    this.history = history;
    this.coverage = coverage;
  }

  /** Lists the snapshots that were confirmed, and whose deletion nobody has requested. */
  public List<String> listNames() {
    return List.copyOf(filesBySnapshot.keySet());
  }

  public CompletableFuture<?> createSnapshot(ClientHost host) {
    String name = "s" + nameCount++;
    List<ReaderRecord> files =
        history.listExistingFiles().stream().map(ReaderRecord::capture).toList();
    return host.changeSnapshot(SnapshotMethods.CREATE_SNAPSHOT, "/", name)
        .thenRun(
            () -> {
              coverage.count("snapshot: created");
              filesBySnapshot.put(
                  name,
                  files.stream()
                      .filter(each -> !each.file().isDeletionRequested())
                      .map(each -> new SavedFile(name, each))
                      .toList());
            });
  }

  public CompletableFuture<?> deleteSnapshot(ClientHost host, String name) {
    filesBySnapshot.remove(name);
    return host.changeSnapshot(SnapshotMethods.DELETE_SNAPSHOT, "/", name);
  }

  /** The snapshot must not be deleted meanwhile. */
  public CompletableFuture<?> readSnapshot(ClientHost host, String name) {
    return CompletableFuture.allOf(
        filesBySnapshot.get(name).stream()
            .map(
                file ->
                    history
                        .tolerateConcurrentRestore(host.readFile(file.path))
                        .thenAccept(
                            content -> history.publish(unused -> checkContent(file, content))))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Runs after the faults and the clients have stopped. */
  public void verifyAndDeleteSnapshots(Liveness liveness) {
    ClientHost client = cluster.getDefaultClient();
    // The leader may still work on the call of a client that has crashed.
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    for (String name : listNames()) {
      liveness.awaitCall("read of snapshot " + name, readSnapshot(client, name));
    }
    if (cluster.awaitLeader().readState().getSummary().getRestoreFloor() == 0) {
      replayLog(cluster.awaitLeader().listAppliedEntries());
    }
    PathRequest root = PathRequest.newBuilder().setPath("/").build();
    for (SnapshotInfo snapshot :
        liveness
            .awaitCall(
                "listing snapshots", client.getClient().call(SnapshotMethods.LIST_SNAPSHOTS, root))
            .getSnapshotsList()) {
      liveness.awaitCall(
          "deletion of snapshot " + snapshot.getName(), deleteSnapshot(client, snapshot.getName()));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    SnapshotModel.verifyNoLeaks(cluster.awaitLeader().getStore());
  }

  private void checkContent(SavedFile file, byte[] content) {
    if (content.length < file.stateAtCall.flushedLength()) {
      throw new Violation(
          this,
          "%s has length=%d, below flushedLength=%d"
              .formatted(file.path, content.length, file.stateAtCall.flushedLength()));
    }
    if (file.content == null
        ? file.stateAtCall.findMatchingWriter(content).isEmpty()
        : !Arrays.equals(file.content, content)) {
      throw new Violation(
          this, "%s differs from the written bytes or from an earlier read".formatted(file.path));
    }
    file.content = content;
  }

  /** Splits the entries, because a snapshot can follow another command of the same entry. */
  private void replayLog(Map<Integer, ByteString> entries) {
    MetadataState state = new MetadataState(new InMemoryKeyValueStore(), 1000);
    SnapshotModel model = new SnapshotModel();
    try {
      for (Map.Entry<Integer, ByteString> logged : entries.entrySet()) {
        LogEntry entry = MetadataState.parseEntry(logged.getKey(), logged.getValue());
        applyEntry(state, entry.toBuilder().clearCommands());
        for (Command command : entry.getCommandsList()) {
          if (command.hasDeleteSnapshot()) {
            model.verifySnapshots(state);
          }
          model.applyCommand(
              state,
              command,
              () ->
                  applyEntry(
                          state,
                          entry.toBuilder()
                              .clearElapsedMillis()
                              .clearCommands()
                              .addCommands(command))
                      .get(0));
        }
      }
      coverage.add("snapshot: entries compared with the model", model.verifySnapshots(state));
    } catch (ChainFsException | AssertionError e) {
      throw new Violation(this, "the replayed log differs from the model: " + e.getMessage());
    }
  }

  private static List<CommandResult> applyEntry(MetadataState state, LogEntry.Builder entry) {
    return state.applyEntry(state.getAppliedIndex() + 1, entry.build(), new StateListener() {});
  }
}
