package io.chainfs.metadata.service.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateSnapshotCommand;
import io.chainfs.metadata.message.SnapshotRoot;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListSnapshotsResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.PeerIdentity;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the calls that manage snapshots, and runs the schedules, for one leadership. */
public final class SnapshotService {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotService.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(10);
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'auto-'uuuuMMdd'T'HHmmss'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final ServingLoopContext context;
  private final MetadataState state;
  private final LeaderServices leader;
  private final Counter failures;

  /** The roots whose scheduled snapshot is being created, or has just failed. */
  private final Set<Long> busyRootIds = new HashSet<>();

  public SnapshotService(ServingLoopContext context, MetadataState state, LeaderServices leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
    failures = context.getMeterRegistry().counter("chainfs.leader.snapshot.schedule.failures");
  }

  public void start() {
    context.register(
        SnapshotMethods.CREATE_SNAPSHOT,
        (peer, request) ->
            createSnapshot(
                    createCommand(peer, request.getCall())
                        .setCreateSnapshot(
                            CreateSnapshotCommand.newBuilder()
                                .setPath(request.getPath())
                                .setName(request.getName())))
                .thenApply(result -> Empty.getDefaultInstance()));
    context.register(
        SnapshotMethods.DELETE_SNAPSHOT,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setDeleteSnapshot(request.toBuilder().clearCall())));
    context.register(
        SnapshotMethods.SET_SNAPSHOT_SCHEDULE,
        (peer, request) ->
            proposeCommand(
                createCommand(peer, request.getCall())
                    .setSetSnapshotSchedule(request.toBuilder().clearCall())));
    context.register(
        SnapshotMethods.LIST_SNAPSHOTS,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> listSnapshots(peer, request)));
    context.getEventLoop().schedule(CHECK_INTERVAL, this::checkSchedules);
  }

  private CompletableFuture<ListSnapshotsResponse> listSnapshots(
      PeerIdentity peer, PathRequest request) {
    try {
      return completedFuture(
          state
              .getReader()
              .getSnapshots()
              .listSnapshots(Permissions.createCaller(peer), request.getPath()));
    } catch (ChainFsException e) {
      return failedFuture(e);
    }
  }

  /**
   * Each interval of the wall clock gets one snapshot. Missed intervals get none, so neither an
   * outage nor a jump of the clock replaces more than one old snapshot.
   */
  private void checkSchedules() {
    if (context.isClosed()) {
      return;
    }
    context.getEventLoop().schedule(CHECK_INTERVAL, this::checkSchedules);
    long nowMillis = context.getEventLoop().currentTimeMillis();
    for (SnapshotRoot root : state.getReader().getSnapshots().getRoots()) {
      long intervalMillis = root.getSchedule().getIntervalMillis();
      if (intervalMillis == 0 || !leader.awaitHistoryConfirmation().isDone()) {
        continue;
      }
      long dueMillis = nowMillis - Math.floorMod(nowMillis, intervalMillis);
      String name = NAME_FORMAT.format(Instant.ofEpochMilli(dueMillis));
      if (dueMillis != root.getLastScheduledTimeMillis()
          && !state.getReader().getSnapshots().hasSnapshot(root.getDirectoryId(), name)
          && busyRootIds.add(root.getDirectoryId())) {
        createScheduledSnapshot(root.getDirectoryId(), name, dueMillis);
      }
    }
  }

  private void createScheduledSnapshot(long rootId, String name, long dueMillis) {
    String path = requireNonNull(state.getPath(rootId));
    createSnapshot(
            Command.newBuilder()
                .setCreateSnapshot(
                    CreateSnapshotCommand.newBuilder()
                        .setPath(path)
                        .setName(name)
                        .setScheduledTimeMillis(dueMillis)))
        .whenComplete(
            (result, error) -> {
              if (error == null || context.isClosed()) {
                busyRootIds.remove(rootId);
                return;
              }
              failures.increment();
              LOG.warn(
                  "The scheduled snapshot of fileId={} failed and will be repeated: {}",
                  rootId,
                  ChainFsException.from(error).getMessage());
              context.getEventLoop().schedule(FAILURE_DELAY, () -> busyRootIds.remove(rootId));
            });
  }

  private CompletableFuture<CommandResult> createSnapshot(Command.Builder command) {
    return new SnapshotCreation(context, state, leader, command.build()).start();
  }

  private CompletableFuture<Empty> proposeCommand(Command.Builder command) {
    return context
        .propose(command.build(), RequestClass.NAMESPACE)
        .thenApply(result -> Empty.getDefaultInstance());
  }

  private static Command.Builder createCommand(PeerIdentity peer, CallId call) {
    return Command.newBuilder().setCall(call).setCaller(Permissions.createCaller(peer));
  }
}
