package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.restore.RestoredFileRecovery;
import io.chainfs.metadata.leader.restore.SourceSearch;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RecoverLeaseResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts for each file under lease recovery until it is closed, and answers the waiters. */
public final class LeaseRecoveryService {
  private static final Logger logger = LoggerFactory.getLogger(LeaseRecoveryService.class);
  private static final Duration RETRY_DELAY_INCREMENT = Duration.ofMillis(100);
  private static final int MAX_RETRY_DELAY_INCREMENTS = 20;

  private static final class Recovery {
    final long startMillis;
    final @Nullable RestoredFileRecovery restored;
    final Set<Node> suspects = new LinkedHashSet<>();
    final Set<Runnable> waiters = new LinkedHashSet<>();
    final CompletableFuture<Void> fenced = new CompletableFuture<>();
    Supplier<String> pendingReason = () -> "a new leader is restarting the recovery";
    PeerProber.@Nullable Reachability partition;
    int abandonedCopyCount;
    int failureCount;

    Recovery(long startMillis, @Nullable RestoredFileRecovery restored) {
      this.restored = restored;
      this.startMillis = startMillis;
    }
  }

  private final RecoveryContext context;
  private final RestoredFileRecovery.Context restoreContext;
  private final LeaderRuntime runtime;
  private final Map<Long, Recovery> recoveries = new HashMap<>();

  public LeaseRecoveryService(RecoveryContext context) {
    this.context = context;
    runtime = context.runtime();
    restoreContext =
        new RestoredFileRecovery.Context(
            runtime,
            context.registry(),
            context.nodeClient(),
            context.planner(),
            new SourceSearch(runtime, context.registry(), context.nodeClient()));
    for (OpenFile file : runtime.getView().getOpenFiles().values()) {
      if (file.getRecoveryStamp() != 0) {
        runtime.countEvent(LeaderEvent.LEASE_RECOVERY_RESUMED);
        scheduleNextAttempt(file, getOrAddRecovery(file));
      }
    }
  }

  static WriterHandle createHandle(OpenFile file) {
    return WriterHandle.newBuilder()
        .setFileId(file.getFileId())
        .setLeaseEpoch(file.getLeaseEpoch())
        .build();
  }

  public void registerHandlers() {
    runtime.getContext().register(NamespaceMethods.RECOVER_LEASE, this::recoverLease);
    runtime
        .getContext()
        .register(
            NamespaceMethods.AWAIT_RECOVERY,
            (peer, request) ->
                runtime
                    .getContext()
                    .awaitReadBarrier(RequestClass.RECOVERY)
                    .thenCompose(
                        confirmed ->
                            awaitRecovery(request.getRecovery(), request.getWaitMillis())));
  }

  /** Runs the attempt whose stamp has just been committed. */
  public void startAttempt(OpenFile file) {
    Recovery recovery = getOrAddRecovery(file);
    runtime.handleResult(
        recovery.restored == null
            ? runAttempt(file, recovery)
            : runAttempt(file, recovery, recovery.restored),
        closed -> {
          runtime.countEvent(LeaderEvent.LEASE_RECOVERED);
          logger.info(
              "Recovered the lease of fileId={}: recoveryStamp={} attemptCount={} durationMillis={}",
              file.getFileId(),
              file.getRecoveryStamp(),
              recovery.failureCount + 1,
              runtime.getTimeMillis() - recovery.startMillis);
        },
        error -> handleFailure(file, recovery, error));
  }

  private CompletableFuture<Void> runAttempt(OpenFile file, Recovery recovery) {
    RecoveryAttempt attempt =
        new RecoveryAttempt(
            context,
            file,
            recovery.suspects,
            recovery.fenced,
            recovery.partition,
            recovery.abandonedCopyCount);
    recovery.pendingReason = attempt::getPendingReason;
    return attempt
        .start()
        .whenComplete(
            (closed, error) -> {
              recovery.partition = attempt.getPartition();
              recovery.abandonedCopyCount = attempt.getAbandonedCopyCount();
            });
  }

  private static CompletableFuture<Void> runAttempt(
      OpenFile file, Recovery recovery, RestoredFileRecovery restored) {
    // The registrations after the restore have stopped the writer.
    recovery.fenced.complete(null);
    recovery.pendingReason = restored::getPendingReason;
    return restored.startAttempt(file);
  }

  /** Answers the waiters of a file that was closed or deleted. */
  public void finishRecovery(long fileId) {
    Recovery recovery = recoveries.remove(fileId);
    if (recovery != null) {
      List.copyOf(recovery.waiters).forEach(Runnable::run);
      // The waiters read the view, whose other notifications may still be undelivered.
      runtime.execute(() -> recovery.fenced.complete(null));
    }
  }

  /** Completes once no file is under a recovery that has yet to stop its writer. */
  public CompletableFuture<Void> awaitFences(List<OpenFile> files) {
    CompletableFuture<?>[] fences =
        files.stream()
            .map(file -> recoveries.get(file.getFileId()))
            .filter(recovery -> recovery != null && !recovery.fenced.isDone())
            .map(recovery -> recovery.fenced)
            .toArray(CompletableFuture<?>[]::new);
    return DeletedBlockFencer.failAfterTimeout(
        runtime,
        CompletableFuture.allOf(fences),
        () -> Stream.of(fences).filter(fence -> !fence.isDone()).count());
  }

  boolean isFenced(long fileId) {
    Recovery recovery = recoveries.get(fileId);
    return recovery != null && recovery.fenced.isDone();
  }

  public boolean isRecovering(long fileId) {
    return recoveries.containsKey(fileId);
  }

  public int getPendingCount() {
    return recoveries.size();
  }

  /** Returns what the file's recovery waits for, or an empty string if there is none. */
  public String getPendingReason(long fileId) {
    Recovery recovery = recoveries.get(fileId);
    return recovery == null ? "" : recovery.pendingReason.get();
  }

  private Recovery getOrAddRecovery(OpenFile file) {
    return recoveries.computeIfAbsent(
        file.getFileId(),
        unused ->
            new Recovery(
                runtime.getTimeMillis(),
                RestoredFileRecovery.isRestored(runtime.getView(), file)
                    ? new RestoredFileRecovery(restoreContext)
                    : null));
  }

  private void handleFailure(OpenFile file, Recovery recovery, ChainFsException error) {
    if (!RecoveryAttempt.isCurrent(runtime.getView(), file)) {
      return;
    }
    logger.warn(
        "Lease recovery of fileId={} failed under recoveryStamp={}: {}",
        file.getFileId(),
        file.getRecoveryStamp(),
        error.getMessage());
    runtime.countEvent(LeaderEvent.LEASE_RECOVERY_RETRIED);
    recovery.pendingReason = () -> "retrying after an error: " + error.getMessage();
    scheduleNextAttempt(file, recovery);
    recovery.failureCount++;
  }

  private void scheduleNextAttempt(OpenFile file, Recovery recovery) {
    Command.Builder command =
        Command.newBuilder()
            .setStartRecovery(
                StartRecoveryCommand.newBuilder()
                    .setHandle(createHandle(file))
                    .setSupersededStamp(file.getRecoveryStamp()));
    runtime.schedule(
        RETRY_DELAY_INCREMENT.multipliedBy(
            Math.min(recovery.failureCount, MAX_RETRY_DELAY_INCREMENTS)),
        () ->
            runtime.handleResult(
                runtime.propose(command, RequestClass.RECOVERY),
                started -> {},
                error -> handleFailure(file, recovery, error)));
  }

  private CompletableFuture<RecoverLeaseResponse> recoverLease(
      PeerIdentity peer, RecoverLeaseRequest request) throws ChainFsException {
    // The state machine validates the path; this keeps an oversized request out of the log.
    if (request.getSerializedSize() > 2 * Limits.MAX_PATH_BYTES) {
      throw new ChainFsException(
          ErrorCode.LIMIT_EXCEEDED,
          "RecoverLease request size is %d bytes; a path has at most %d"
              .formatted(request.getSerializedSize(), Limits.MAX_PATH_BYTES));
    }
    if (request.getAcceptLongest()
        && DirectoryEntry.isDeletedPath(request.getPath())
        && !Permissions.createCaller(peer).getRestricted()) {
      // A snapshot may need a deleted file. No lookup reaches it, but operators are shown this
      // path.
      for (OpenFile file : runtime.getView().getOpenFiles().values()) {
        if (isRecovering(file.getFileId())
            && request.getPath().equals(runtime.getView().getPath(file.getFileId()))) {
          acceptLongest(peer, file);
          return awaitRecovery(createHandle(file), request.getWaitMillis());
        }
      }
    }
    if (request.hasOwnLease()) {
      return runtime
          .getContext()
          .awaitReadBarrier(RequestClass.RECOVERY)
          .thenCompose(confirmed -> expireOwnLease(peer, request.getOwnLease()))
          .thenCompose(
              result -> awaitRecovery(createHandle(result.getOpenFile()), request.getWaitMillis()));
    }
    Command.Builder command =
        Command.newBuilder()
            .setCall(request.getCall())
            .setCaller(Permissions.createCaller(peer))
            .setStartRecovery(
                StartRecoveryCommand.newBuilder()
                    .setPath(request.getPath())
                    .setResumingWriterId(request.getResumingWriterId()));
    if (request.hasMaxStamp()) {
      command.getStartRecoveryBuilder().setMaxStamp(request.getMaxStamp());
    }
    return runtime
        .propose(command, RequestClass.RECOVERY)
        .thenCompose(
            result -> {
              if (request.getAcceptLongest()) {
                acceptLongest(peer, result.getOpenFile());
              }
              return awaitRecovery(createHandle(result.getOpenFile()), request.getWaitMillis());
            });
  }

  private void acceptLongest(PeerIdentity peer, OpenFile file) {
    Recovery recovery = recoveries.get(file.getFileId());
    if (recovery != null && recovery.restored != null) {
      logger.warn(
          "user={} accepts the longest replica of fileId={}", peer.name(), file.getFileId());
      recovery.restored.acceptLongest();
    }
  }

  /** The command checks only the epoch, whose holder never changes. */
  private CompletableFuture<CommandResult> expireOwnLease(PeerIdentity peer, WriterHandle handle) {
    OpenFile file = runtime.getView().getOpenFiles().get(handle.getFileId());
    if (file == null
        || file.getLeaseEpoch() != handle.getLeaseEpoch()
        || !Permissions.mayUseLease(Permissions.createCaller(peer), file)) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.LEASE_LOST,
              "the caller does not hold leaseEpoch=%d of fileId=%d"
                  .formatted(handle.getLeaseEpoch(), handle.getFileId())));
    }
    return runtime.propose(
        Command.newBuilder()
            .setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(createHandle(file))),
        RequestClass.RECOVERY);
  }

  private CompletableFuture<RecoverLeaseResponse> awaitRecovery(
      WriterHandle handle, int waitMillis) {
    Recovery recovery = recoveries.get(handle.getFileId());
    if (isOpen(handle) && recovery == null) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "leaseEpoch=%d of fileId=%d names a live lease, not a recovery"
                  .formatted(handle.getLeaseEpoch(), handle.getFileId())));
    }
    if (recovery == null || !isOpen(handle) || waitMillis <= 0) {
      return CompletableFuture.completedFuture(describeRecovery(handle));
    }
    CompletableFuture<RecoverLeaseResponse> response = new CompletableFuture<>();
    Runnable waiter = () -> response.complete(describeRecovery(handle));
    recovery.waiters.add(waiter);
    EventLoop.Timer timer =
        runtime.schedule(Duration.ofMillis(Math.min(waitMillis, Limits.MAX_WAIT_MILLIS)), waiter);
    return response.whenComplete(
        (result, error) -> {
          timer.cancel();
          recovery.waiters.remove(waiter);
        });
  }

  private boolean isOpen(WriterHandle handle) {
    OpenFile file = runtime.getView().getOpenFiles().get(handle.getFileId());
    return file != null && file.getLeaseEpoch() == handle.getLeaseEpoch();
  }

  private RecoverLeaseResponse describeRecovery(WriterHandle handle) {
    return isOpen(handle)
        ? RecoverLeaseResponse.newBuilder()
            .setRecovery(handle)
            .setPendingReason(getPendingReason(handle.getFileId()))
            .build()
        : RecoverLeaseResponse.newBuilder().setClosed(true).build();
  }
}
