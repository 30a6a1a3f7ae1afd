package io.chainfs.metadata.service.deletion;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.message.Empty;

/** Proposes reclaim steps while deleted inodes remain. */
public final class ReclaimDriver {
  static final Command RECLAIM =
      Command.newBuilder().setReclaim(Empty.getDefaultInstance()).build();

  /** In a state that exceeds the caches, each object costs disk reads on the serving loop. */
  private static final Command SMALL_RECLAIM = RECLAIM.toBuilder().setReclaimStepSize(32).build();

  private final LeaderContext context;
  private final MetadataState state;
  private boolean backgroundStepProposed;

  public ReclaimDriver(LeaderContext context, MetadataState state) {
    this.context = context;
    this.state = state;
  }

  /** Keeps one background step in the log. Called after every applied entry. */
  public void continueReclaim() {
    if (!backgroundStepProposed && state.hasReclaimWork()) {
      backgroundStepProposed = true;
      boolean small = FeatureLevel.of(context.getView().getSummary()).allowsSmallReclaimSteps();
      context
          .propose(small ? SMALL_RECLAIM : RECLAIM, RequestClass.BACKGROUND)
          .whenComplete((result, error) -> backgroundStepProposed = false);
    }
  }
}
