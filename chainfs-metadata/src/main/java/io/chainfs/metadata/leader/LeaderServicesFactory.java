package io.chainfs.metadata.leader;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderMetrics;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;

/** Creates the cluster management of each leadership. */
public final class LeaderServicesFactory implements LeaderServices.Factory {
  private final Settings settings;
  private final LeaderMetrics metrics;
  private final AtomicBoolean historyConfirmed = new AtomicBoolean();

  public LeaderServicesFactory(Settings settings, MeterRegistry registry) {
    this.settings = settings;
    metrics = new LeaderMetrics(registry);
  }

  @Override
  public LeaderServices startServices(LeaderContext context) {
    return new DefaultLeaderServices(context, settings, metrics, historyConfirmed);
  }
}
