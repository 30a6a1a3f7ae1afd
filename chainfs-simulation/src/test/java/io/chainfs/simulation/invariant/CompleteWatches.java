package io.chainfs.simulation.invariant;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.replay.WatchedTree;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A watcher that stores its cursor gets each change once and in commit order. After the run, the
 * committed log is replayed, and the events must reproduce the listing after every entry. A restore
 * must end the watch instead.
 */
public final class CompleteWatches {
  private static final int WAIT_MILLIS = 1000;

  private final SimulatedCluster cluster;
  private final ClientHost host;
  private final String path;
  private final String startCursor;
  private final Deque<NamespaceEvent> events = new ArrayDeque<>();
  private String cursor;
  private ChainFsException failure;

  public CompleteWatches(SimulatedCluster cluster, String hostName, String path) {
    this.cluster = cluster;
    this.path = path;
    host = cluster.startClient(hostName);
    startCursor =
        cluster
            .getSimulation()
            .await(host.getClient().pollEvents(WatchRequest.getDefaultInstance()))
            .getCursor();
    cursor = startCursor;
    // The first process has had the response with the cursor.
    AtomicBoolean firstProcess = new AtomicBoolean(true);
    host.runAtEachStart(() -> pollEvents(/* contacted= */ firstProcess.getAndSet(false)));
  }

  /** {@code contacted} is whether this process has had a response. */
  private void pollEvents(boolean contacted) {
    host.getClient()
        .pollEvents(
            WatchRequest.newBuilder()
                .setPath(path)
                .setCursor(cursor)
                .setWaitMillis(WAIT_MILLIS)
                .setReportAppends(true)
                .build())
        .whenComplete(
            (response, error) -> {
              if (error == null) {
                events.addAll(response.getEventsList());
                cursor = response.getCursor();
                pollEvents(/* contacted= */ true);
              } else if (isRetryable(ChainFsException.from(error), contacted)) {
                pollEvents(contacted);
              } else {
                failure = ChainFsException.from(error);
              }
            });
  }

  /** A client that has never reached a member fails early, because its addresses may be wrong. */
  private static boolean isRetryable(ChainFsException error, boolean contacted) {
    return error.getCode() == ErrorCode.TIMEOUT
        || (!contacted && error.getMessage().startsWith("cannot reach the metadata service"));
  }

  /** Runs after the faults have stopped. Returns the number of events. */
  public int verifyEvents() {
    Map<Integer, ByteString> entries = cluster.awaitLeader().listAppliedEntries();
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    if (cluster.awaitLeader().readState().getSummary().getRestoreFloor() > 0) {
      if (failure == null || failure.getCode() != ErrorCode.CURSOR_EXPIRED) {
        throw new Violation(this, "after a restore, the watch has failure=" + failure);
      }
      return 0;
    }
    if (failure != null) {
      throw new Violation(this, "the watch of " + path + " failed: " + failure);
    }
    int eventCount = events.size();
    MetadataState state = new MetadataState(new InMemoryKeyValueStore(), 1000);
    WatchedTree tree = null;
    for (Map.Entry<Integer, ByteString> entry : entries.entrySet()) {
      int index = entry.getKey();
      state.applyEntry(
          index, MetadataState.parseEntry(index, entry.getValue()), new StateListener() {});
      String entryCursor = state.getEventReader().getCurrentCursor();
      if (tree != null) {
        verifyEntry(tree, state, entryCursor);
      } else if (entryCursor.equals(startCursor)) {
        tree = new WatchedTree(state, Caller.getDefaultInstance(), path);
      }
    }
    if (tree == null) {
      throw new Violation(this, "no committed state has cursor=" + startCursor);
    }
    return eventCount;
  }

  private void verifyEntry(WatchedTree tree, MetadataState state, String entryCursor) {
    List<NamespaceEvent> entryEvents = new ArrayList<>();
    while (!events.isEmpty() && events.getFirst().getCursor().compareTo(entryCursor) <= 0) {
      entryEvents.add(events.removeFirst());
    }
    try {
      tree.verifyEvents(entryEvents, state);
    } catch (AssertionError e) {
      throw new Violation(this, "at logIndex=" + state.getAppliedIndex() + ": " + e.getMessage());
    }
  }
}
