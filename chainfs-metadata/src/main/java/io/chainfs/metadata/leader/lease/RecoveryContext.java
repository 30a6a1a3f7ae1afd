package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ChainPlanner;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;

/** The services that lease recovery uses. */
public record RecoveryContext(
    LeaderRuntime runtime,
    NodeRegistry registry,
    LivenessMonitor liveness,
    NodeClient nodeClient,
    ChainPlanner planner,
    PeerProber prober) {}
