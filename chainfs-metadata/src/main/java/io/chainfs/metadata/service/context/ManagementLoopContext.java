package io.chainfs.metadata.service.context;

import io.chainfs.config.Settings;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.SnapshotView;
import io.chainfs.protocol.message.Authority;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Connects the management loop to the serving loop, which passes it batches: a snapshot, the events
 * up to that snapshot, and the results of its proposals. A job therefore sees what it would see on
 * a leader that applies entries later. The methods of {@link JobContext} run on the management
 * loop.
 */
public final class ManagementLoopContext implements JobContext {
  private final LeaderContext serving;
  private final MetadataState state;
  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final SnapshotView view;

  /** Ahead of the view, because a node refuses an index below the highest that it has seen. */
  private volatile Authority authority;

  private volatile boolean closed;

  // Confined to the serving loop.
  private List<Runnable> events = new ArrayList<>();
  private List<Runnable> results = new ArrayList<>();
  private long snapshotIndex;
  private boolean batchScheduled;

  ManagementLoopContext(LeaderContext serving, MetadataState state, Network network) {
    this.serving = serving;
    this.state = state;
    loop = network.getEventLoop();
    rpcClient = new RpcClient(network);
    view = new SnapshotView(state.createSnapshot());
    snapshotIndex = state.getAppliedIndex();
    authority = serving.createAuthority(0);
  }

  /** Called on the serving loop. The event runs once the view includes the applied entries. */
  public void submitEvent(Runnable event) {
    events.add(event);
    scheduleBatch();
  }

  /** Called on the management loop. */
  public void executeOnServingLoop(Runnable task) {
    executeOn(
        serving.getEventLoop(),
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  /** Called on the serving loop after each entry. */
  void scheduleBatch() {
    if (!batchScheduled) {
      batchScheduled = true;
      serving.getEventLoop().executeAfterBatch(this::sendBatch);
    }
  }

  void close() {
    closed = true;
    executeOn(
        loop,
        () -> {
          rpcClient.close();
          view.release();
        });
  }

  @Override
  public CompletableFuture<CommandResult> propose(Command command, RequestClass requestClass) {
    CompletableFuture<CommandResult> future = new CompletableFuture<>();
    executeOnServingLoop(
        () ->
            serving
                .propose(command, requestClass)
                .whenComplete(
                    (result, error) -> {
                      results.add(
                          error == null
                              ? () -> future.complete(result)
                              : () -> future.completeExceptionally(error));
                      scheduleBatch();
                    }));
    return future;
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public RpcClient getRpcClient() {
    return rpcClient;
  }

  @Override
  public SnapshotView getView() {
    return view;
  }

  @Override
  public Settings getSettings() {
    return serving.getSettings();
  }

  @Override
  public Authority createAuthority(long storageId) {
    return authority.toBuilder().setStorageId(storageId).build();
  }

  private void sendBatch() {
    batchScheduled = false;
    if (closed) {
      return;
    }
    SnapshotView.Snapshot snapshot =
        snapshotIndex == state.getAppliedIndex() ? null : state.createSnapshot();
    snapshotIndex = state.getAppliedIndex();
    authority = serving.createAuthority(0);
    List<Runnable> tasks = events;
    tasks.addAll(results);
    events = new ArrayList<>();
    results = new ArrayList<>();
    executeOn(loop, () -> runBatch(snapshot, tasks));
  }

  private void runBatch(SnapshotView.@Nullable Snapshot snapshot, List<Runnable> tasks) {
    if (snapshot != null) {
      view.advanceTo(snapshot);
    }
    for (Runnable task : tasks) {
      if (!closed) {
        task.run();
      }
    }
  }

  private static void executeOn(EventLoop target, Runnable task) {
    try {
      target.execute(task);
    } catch (RejectedExecutionException e) {
      // The process is shutting down.
    }
  }
}
