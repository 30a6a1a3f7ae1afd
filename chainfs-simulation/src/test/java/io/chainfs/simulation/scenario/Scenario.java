package io.chainfs.simulation.scenario;

import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.transport.simulation.BandwidthLimit;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.SimulatedNetwork;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A scripted failure on six storage nodes with 64 KiB blocks. All durations are virtual time. */
abstract class Scenario {
  static final int BLOCK_BYTES = 64 << 10;
  static final Duration REPAIR_DURATION = Duration.ofSeconds(60);
  private static final int SEGMENT_BYTES = 16 << 10;

  final Simulation simulation;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final ScenarioFile file;

  Scenario() {
    this(new ClusterOptions());
  }

  Scenario(ClusterOptions options) {
    this(options, 1);
  }

  Scenario(ClusterOptions options, long seed) {
    simulation = new Simulation(seed);
    cluster = SimulatedCluster.start(simulation, options);
    network = cluster.getNetwork();
    file = new ScenarioFile(cluster, "log");
  }

  /** Applies the action to the next matching frame, and completes with that frame. */
  CompletableFuture<SimulatedFrame> interceptOnce(
      Predicate<SimulatedFrame> filter, Consumer<SimulatedFrame> action) {
    CompletableFuture<SimulatedFrame> intercepted = new CompletableFuture<>();
    network.addInterceptor(
        frame -> {
          if (!intercepted.isDone() && filter.test(frame)) {
            action.accept(frame);
            intercepted.complete(frame);
          }
        });
    return intercepted;
  }

  /**
   * Returns between a deletion's commit and its fence, so that a fault can delay only the fence.
   */
  void awaitUnfencedDeletion() {
    MetadataHost leader = cluster.awaitLeader();
    simulation.runUntil(
        () -> !new RecordStore(leader.getStore(), 0).loadTable(Table.UNFENCED_DELETIONS).isEmpty());
  }

  /** Answers the leader in place of each standby, so that a rebuild must copy its whole block. */
  void keepStandbysEmpty() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
            frame.forgeResponse(
                FollowReplicaResponse.newBuilder()
                    .setState(FollowReplicaResponse.State.BULK)
                    .build());
            frame.drop();
          }
        });
  }

  /** Runs until a matching frame is sent, and holds it. */
  SimulatedFrame holdNextFrame(Predicate<SimulatedFrame> filter) {
    return simulation.await(interceptOnce(filter, SimulatedFrame::hold));
  }

  /** Delivers the frame at the rate of {@code limit}, and reports each segment's arrival. */
  void sendInSegments(SimulatedFrame frame, BandwidthLimit limit) {
    frame.hold();
    for (int byteCount = frame.getBytes().length; byteCount > 0; byteCount -= SEGMENT_BYTES) {
      simulation.schedule(
          Duration.ofNanos(
              limit.reserveBytes(simulation.nanoTime(), Math.min(byteCount, SEGMENT_BYTES))),
          byteCount > SEGMENT_BYTES ? frame::reportPartialArrival : frame::release);
    }
  }

  /** Flushes all logs every 5 ms and returns the longest flush. */
  Duration flushRepeatedly(List<ScenarioFile> logs, Duration duration) {
    long endNanos = simulation.nanoTime() + duration.toNanos();
    long longestNanos = 0;
    while (simulation.nanoTime() < endNanos) {
      long startNanos = simulation.nanoTime();
      logs.stream().map(log -> log.startFlush(30)).toList().forEach(simulation::await);
      longestNanos = Math.max(longestNanos, simulation.nanoTime() - startNanos);
      simulation.runFor(Duration.ofMillis(5));
    }
    return Duration.ofNanos(longestNanos);
  }

  /** Returns what the recovery of the first open file waits for. */
  String getPendingReason() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance()))
        .getFiles(0)
        .getPendingReason();
  }

  static Predicate<SimulatedFrame> matchDataPacketTo(SimulatedHost host) {
    return frame ->
        frame.getType() == FrameType.PACKET
            && frame.getBytes().length > ChainFrames.HEADER_BYTES
            && frame.getDestination().equals(host.getName());
  }

  static boolean isSealPacket(SimulatedFrame frame) {
    return frame.getType() == FrameType.PACKET
        && (ChainFrames.getFlags(Frames.wrap(frame)) & ChainFrames.SEAL) != 0;
  }

  boolean isWriterOpenStream(SimulatedFrame frame) {
    return frame.getType() == FrameType.OPEN_STREAM
        && frame.getSource().equals(file.getClient().getName());
  }
}
