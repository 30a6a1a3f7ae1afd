package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.ExpireEventsCommand;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.metadata.message.ExpireTrashCommand;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.event.DeferredCloses;
import io.chainfs.metadata.state.event.EventLog;
import io.chainfs.metadata.state.query.NamespaceReader;
import io.chainfs.metadata.state.query.ObjectReader;
import io.chainfs.metadata.state.query.RetentionScan;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's periodic namespace jobs. Each has a bounded amount of work in the log. */
public final class NamespaceMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceMaintenance.class);

  /** Leaves nearly all of the event loop's time to clients while a large tree is scanned. */
  private static final Duration SCAN_PAGE_DELAY = Duration.ofMillis(10);

  /** Two intervals stay below the most that one log entry adds to the state's clock. */
  private static final Duration CLOCK_CHECK_INTERVAL = Duration.ofSeconds(25);

  private static final Duration CLOSE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ServingLoopContext context;
  private final NamespaceReader reader;
  private final Duration interval;
  private final Duration trashRetention;

  private final List<Job> jobs;
  private @Nullable RetentionScan retentionScan;
  private long clockCheckIndex = -1;
  private boolean closed;

  public NamespaceMaintenance(
      ServingLoopContext context,
      NamespaceReader reader,
      EventLog events,
      DeferredCloses deferredCloses,
      ObjectReader objects) {
    this.context = context;
    this.reader = reader;
    interval = context.getSettings().get(ServiceSettings.EXPIRY_INTERVAL);
    trashRetention = context.getSettings().get(ServiceSettings.TRASH_RETENTION);

    jobs =
        List.of(
            new Job(this::countUsage),
            new Job(this::expireTrash),
            new Job(this::expireFiles),
            new Job(() -> expireEvents(events)),
            new Job(() -> expireUploads(objects)),
            new Job(() -> advanceClockForCloses(deferredCloses)),
            new Job(this::advanceClock));
  }

  public void close() {
    closed = true;
    jobs.forEach(job -> job.timer.cancel());
  }

  private CompletableFuture<Duration> countUsage() {
    return reader.hasUncountedEntries()
        ? proposeCommand(Command.newBuilder().setCountUsage(Empty.getDefaultInstance()))
            .thenApply(result -> Duration.ZERO)
        : completedFuture(interval);
  }

  /** Also proposes before an entry is due, because only log entries advance the state's clock. */
  private CompletableFuture<Duration> expireTrash() {
    if (!reader.hasTrash()) {
      return completedFuture(interval);
    }
    return proposeCommand(
            Command.newBuilder()
                .setExpireTrash(
                    ExpireTrashCommand.newBuilder().setRetentionMillis(trashRetention.toMillis())))
        .thenApply(result -> reader.hasExpiredTrash(trashRetention) ? Duration.ZERO : interval);
  }

  private CompletableFuture<Duration> expireEvents(EventLog events) {
    ExpireEventsCommand limits =
        ExpireEventsCommand.newBuilder()
            .setRetentionMillis(
                context.getSettings().get(ServiceSettings.WATCH_RETENTION).toMillis())
            .setRetentionBytes(context.getSettings().get(ServiceSettings.WATCH_RETENTION_SIZE))
            .build();
    if (!events.hasExpiredRecords(limits, 1)) {
      return completedFuture(interval);
    }
    // Under a steady load some event is always due, and would cost each entry another command.
    return proposeCommand(Command.newBuilder().setExpireEvents(limits))
        .thenApply(
            result ->
                events.hasExpiredRecords(limits, EventLog.EXPIRY_STEP_SIZE)
                    ? Duration.ZERO
                    : interval);
  }

  private CompletableFuture<Duration> expireUploads(ObjectReader objects) {
    long retentionMillis = context.getSettings().get(ServiceSettings.UPLOAD_RETENTION).toMillis();
    return objects.hasExpiredUploads(retentionMillis)
        ? proposeCommand(Command.newBuilder().setExpireUploads(retentionMillis))
            .thenApply(result -> Duration.ZERO)
        : completedFuture(interval);
  }

  private CompletableFuture<Duration> expireFiles() {
    if (retentionScan == null || retentionScan.isFinished()) {
      retentionScan = reader.createRetentionScan();
    }
    boolean hasRules = !retentionScan.isFinished();
    List<Long> fileIds =
        retentionScan.findExpiredFileIds(
            context.getEventLoop().currentTimeMillis(),
            Counters.getMinUnrecordedAgeMillis(context.getView().getSummary()));
    Duration delay = retentionScan.isFinished() ? interval : SCAN_PAGE_DELAY;
    // Each pass ends with a command, because only log entries advance the state's clock.
    if (fileIds.isEmpty() && !(hasRules && retentionScan.isFinished())) {
      return completedFuture(delay);
    }
    return proposeCommand(createExpiryCommand(fileIds)).thenApply(result -> delay);
  }

  private Command.Builder createExpiryCommand(List<Long> fileIds) {
    return Command.newBuilder()
        .setExpireFiles(
            ExpireFilesCommand.newBuilder()
                .addAllFileIds(fileIds)
                .setUseTrash(!trashRetention.isZero()));
  }

  /** Any log entry records the close events that are due, but an idle cluster has none. */
  private CompletableFuture<Duration> advanceClockForCloses(DeferredCloses deferredCloses) {
    return deferredCloses.isEmpty()
        ? completedFuture(CLOSE_CHECK_INTERVAL)
        : proposeEmptyCommand().thenApply(result -> CLOSE_CHECK_INTERVAL);
  }

  /** Files must also age in an idle cluster that has no retention rule yet. */
  private CompletableFuture<Duration> advanceClock() {
    StateView view = context.getView();
    boolean idle = view.getAppliedIndex() == clockCheckIndex;
    clockCheckIndex = view.getAppliedIndex();
    if (!idle) {
      return completedFuture(CLOCK_CHECK_INTERVAL);
    }
    return proposeEmptyCommand().thenApply(result -> CLOCK_CHECK_INTERVAL);
  }

  private CompletableFuture<CommandResult> proposeEmptyCommand() {
    return proposeCommand(
        Command.newBuilder().setExpireFiles(ExpireFilesCommand.getDefaultInstance()));
  }

  private CompletableFuture<CommandResult> proposeCommand(Command.Builder command) {
    return context.propose(command.build(), RequestClass.BACKGROUND);
  }

  /** Repeats a step, which completes with the delay before its next run. */
  private final class Job {
    private final Supplier<CompletableFuture<Duration>> step;
    private EventLoop.Timer timer;

    Job(Supplier<CompletableFuture<Duration>> step) {
      this.step = step;
      timer = context.getEventLoop().schedule(Duration.ZERO, this::runStep);
    }

    private void runStep() {
      step.get()
          .whenComplete(
              (delay, error) -> {
                if (closed) {
                  return;
                }
                if (error != null) {
                  LOG.warn("A namespace job failed and will be repeated", error);
                }
                timer =
                    context
                        .getEventLoop()
                        .schedule(error == null ? delay : interval, this::runStep);
              });
    }
  }
}
