package io.chainfs.metadata.leader;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderMetrics;
import io.chainfs.metadata.service.context.Leader;
import io.chainfs.metadata.service.context.LeaderContext;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;

/** Creates the cluster management of each leadership. */
public final class LeaderFactory implements Leader.Factory {
  private final Settings settings;
  private final LeaderMetrics metrics;
  private final AtomicBoolean historyConfirmed = new AtomicBoolean();

  public LeaderFactory(Settings settings, MeterRegistry registry) {
    this.settings = settings;
    metrics = new LeaderMetrics(registry);
  }

  @Override
  public Leader startLeader(LeaderContext context) {
    return new ClusterLeader(context, settings, metrics, historyConfirmed);
  }
}
