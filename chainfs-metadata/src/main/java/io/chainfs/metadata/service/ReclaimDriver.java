package io.chainfs.metadata.service;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.message.Empty;

/** Proposes reclaim steps while deleted inodes remain. */
final class ReclaimDriver {
  static final Command RECLAIM =
      Command.newBuilder().setReclaim(Empty.getDefaultInstance()).build();

  private final LeaderContext context;
  private final MetadataState state;
  private boolean backgroundStepProposed;

  ReclaimDriver(LeaderContext context, MetadataState state) {
    this.context = context;
    this.state = state;
  }

  /** Keeps one background step in the log. Called after every applied entry. */
  void continueReclaim() {
    if (!backgroundStepProposed && state.hasReclaimWork()) {
      backgroundStepProposed = true;
      context
          .propose(RECLAIM, RequestClass.BACKGROUND)
          .whenComplete((result, error) -> backgroundStepProposed = false);
    }
  }
}
