package io.chainfs.metadata.leader.runtime;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.FinishRecoveryCommand;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The runtime of the serving loop. */
public final class LeaderRuntime extends JobRuntime {
  private final LeaderContext context;
  private final LeaderMetrics metrics;
  private final LeaderClock clock;
  private final JobRuntime managementRuntime;
  private final Map<LeaderEvent, Long> eventCounts = new EnumMap<>(LeaderEvent.class);

  public LeaderRuntime(LeaderContext context, LeaderMetrics metrics) {
    this(context, metrics, new LeaderClock(context.getEventLoop()));
  }

  private LeaderRuntime(LeaderContext context, LeaderMetrics metrics, LeaderClock clock) {
    super(context, metrics, clock);
    this.context = context;
    this.metrics = metrics;
    this.clock = clock;
    managementRuntime = new JobRuntime(context.getManagement(), metrics, clock);
    schedulePeriodic(TICK_INTERVAL, clock::recordTick);
  }

  @Override
  public LeaderContext getContext() {
    return context;
  }

  @Override
  public StateView getView() {
    return context.getView();
  }

  /** The result is confined to the management loop. */
  public JobRuntime getManagementRuntime() {
    return managementRuntime;
  }

  /** Runs the event on the management loop, once its view includes the applied entries. */
  public void submitToManagement(Runnable event) {
    context.getManagement().submitEvent(() -> managementRuntime.runUnlessClosed(event));
  }

  /** Closes a file under its recovery stamp, once all of {@code blocks} have been replicated. */
  public CompletableFuture<CommandResult> proposeFinishRecovery(
      OpenFile file, List<CompletableFuture<RecoveredBlock>> blocks) {
    CompletableFuture<FinishRecoveryCommand.Builder> command =
        CompletableFuture.completedFuture(
            FinishRecoveryCommand.newBuilder()
                .setFileId(file.getFileId())
                .setRecoveryStamp(file.getRecoveryStamp()));
    for (CompletableFuture<RecoveredBlock> block : blocks) {
      command = command.thenCombine(block, FinishRecoveryCommand.Builder::addBlocks);
    }
    return command.thenCompose(
        finish -> propose(Command.newBuilder().setFinishRecovery(finish), RequestClass.RECOVERY));
  }

  @Override
  public void countEvents(LeaderEvent event, int eventCount) {
    eventCounts.merge(event, (long) eventCount, Long::sum);
    super.countEvents(event, eventCount);
  }

  /** Returns the count on the serving loop since this leader was elected. */
  public long getEventCount(LeaderEvent event) {
    return eventCounts.getOrDefault(event, 0L);
  }

  public void close() {
    clock.stop();
    metrics.removeGauges();
  }
}
