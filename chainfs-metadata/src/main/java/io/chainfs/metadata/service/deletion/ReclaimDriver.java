package io.chainfs.metadata.service.deletion;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.message.Empty;

/** Proposes reclaim steps while deleted inodes remain. */
public final class ReclaimDriver {
  static final Command RECLAIM =
      Command.newBuilder().setReclaim(Empty.getDefaultInstance()).build();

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
      context
          .propose(RECLAIM, RequestClass.BACKGROUND)
          .whenComplete((result, error) -> backgroundStepProposed = false);
    }
  }
}
