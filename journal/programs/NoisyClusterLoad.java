package io.chainfs.simulation.scenario;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.StandbyState;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.SimulatedNetwork;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.HdrHistogram.Histogram;

/**
 * Counts chain changes and unready standbys in a simulated cluster with round trips of 2 ms, pauses
 * with a Pareto distribution, and nodes that are slow for a while. Compile it against the test
 * classes of chainfs-simulation. See journal/pause-history.md and journal/standby-successor.md.
 *
 * <p>Arguments: seed, measured seconds, pauses above 10 ms per node and minute, the percentage of
 * slow nodes, and the seconds between freezes (0 for none).
 *
 * <p>Blocks are small. The leader is told that a new standby copies up to 128 MiB at the rate that it
 * has requested, so the readiness is realistic but the stall of a copy is not.
 */
final class NoisyClusterLoad {
  private static final int NODE_COUNT = 24;
  private static final int LOG_COUNT = Integer.getInteger("logs", 48);
  private static final long RECORD_NANOS = 5_000_000;
  private static final double PARETO_SHAPE = Double.parseDouble(System.getProperty("shape", "2"));

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Random random;
  private final List<ScenarioFile> logs = new ArrayList<>();
  private final List<PipelineRecovery> recoveries = new ArrayList<>();
  private final Histogram latencyMicros = new Histogram(3);
  private final Histogram faultLatencyMicros = new Histogram(3);
  private final Set<StorageHost> frozenNodes = new HashSet<>();
  private final Map<Long, Double> missingBytesByReplicaId = new HashMap<>();
  private final Map<Long, Long> callNanosByReplicaId = new HashMap<>();
  private boolean longCopies;
  private int copyCount;

  private NoisyClusterLoad(long seed) {
    random = new Random(seed);
    simulation = new Simulation(seed);
    cluster =
        SimulatedCluster.start(
            simulation,
            new ClusterOptions()
                .setStorageNodeCount(NODE_COUNT)
                .setRackCount(6)
                .set("storage.journal.size", "2MiB")
                .set("storage.journal.max.size", "16MiB")
                .set("storage.cache.size", "4MiB")
                .set("inventory.interval", "600s")
                .set("repair.delay", "600s"));
  }

  public static void main(String[] arguments) {
    new NoisyClusterLoad(Long.parseLong(arguments[0]))
        .runLoad(
            Integer.parseInt(arguments[1]),
            Double.parseDouble(arguments[2]),
            Double.parseDouble(arguments[3]),
            Integer.parseInt(arguments[4]));
  }

  private void runLoad(int seconds, double pausesPerMinute, double slowPercent, int freezeSeconds) {
    for (int index = 0; index < LOG_COUNT; index++) {
      ScenarioFile log = new ScenarioFile(cluster, "log-" + index, 8 << 20, 512 << 10);
      for (int step = 0; step < 17; step++) {
        log.writeAndFlush(16 << 10);
      }
      log.getClient().getClient().setRecoveryListener(recoveries::add);
      logs.add(log);
    }
    cluster.getNetwork().addInterceptor(this::emulateLongCopy);
    cluster
        .getNetwork()
        .setDelay(SimulatedNetwork.ANY_HOST, SimulatedNetwork.ANY_HOST, Duration.ofNanos(800_000));
    logs.forEach(log -> flushRecords(log, simulation.nanoTime()));
    simulation.runFor(Duration.ofSeconds(5));
    longCopies = true;
    for (StorageHost node : cluster.getStorageHosts()) {
      schedulePause(node, new Random(random.nextLong()), pausesPerMinute);
      scheduleSlowPhase(node, new Random(random.nextLong()), slowPercent);
    }
    simulation.runFor(Duration.ofSeconds(15));
    recoveries.clear();
    latencyMicros.reset();
    copyCount = 0;
    Random faultRandom = new Random(random.nextLong());
    List<Long> freezeMillis = new ArrayList<>();
    double unreadySum = 0;
    int sampleCount = 0;
    for (int second = 1; second <= seconds; second++) {
      boolean freeze = freezeSeconds > 0 && second % freezeSeconds == 0;
      if (freeze || freezeSeconds == 0) {
        unreadySum += countUnreadyLogs();
        sampleCount++;
      }
      if (freeze) {
        List<StorageHost> chain = logs.get(faultRandom.nextInt(LOG_COUNT)).locateChain();
        StorageHost node = chain.get(faultRandom.nextInt(chain.size()));
        frozenNodes.add(node);
        node.pause();
        simulation.schedule(Duration.ofSeconds(20), () -> resumeNode(node));
      }
      faultLatencyMicros.reset();
      simulation.runFor(Duration.ofSeconds(1));
      if (freeze) {
        freezeMillis.add(faultLatencyMicros.getMaxValue() / 1000);
      }
    }
    long plannedCount = recoveries.stream().filter(PipelineRecovery::planned).count();
    System.out.printf(
        "unplanned=%d planned=%d copies=%d unready=%.2f%% p50=%.1f p99=%.1f p99.9=%.1f max=%.0f freezes=%s%n",
        recoveries.size() - plannedCount,
        plannedCount,
        copyCount,
        100 * unreadySum / sampleCount / LOG_COUNT,
        latencyMicros.getValueAtPercentile(50) / 1e3,
        latencyMicros.getValueAtPercentile(99) / 1e3,
        latencyMicros.getValueAtPercentile(99.9) / 1e3,
        latencyMicros.getMaxValue() / 1e3,
        freezeMillis);
  }

  private void resumeNode(StorageHost node) {
    frozenNodes.remove(node);
    node.resume();
  }

  /** Each flush covers the records that are due, and each latency counts from a due time. */
  private void flushRecords(ScenarioFile log, long dueNanos) {
    long startNanos = simulation.nanoTime();
    log.startFlush(4)
        .thenRun(
            () -> {
              long nextNanos = dueNanos;
              for (; nextNanos <= startNanos; nextNanos += RECORD_NANOS) {
                latencyMicros.recordValue((simulation.nanoTime() - nextNanos) / 1000);
                faultLatencyMicros.recordValue((simulation.nanoTime() - nextNanos) / 1000);
              }
              long nextDueNanos = nextNanos;
              simulation.schedule(
                  Duration.ofNanos(Math.max(0, nextNanos - simulation.nanoTime())),
                  () -> flushRecords(log, nextDueNanos));
            });
  }

  private void schedulePause(StorageHost node, Random source, double pausesPerMinute) {
    if (pausesPerMinute == 0) {
      return;
    }
    long pauseNanos = (long) Math.min(4e8, 1e7 / Math.pow(1 - source.nextDouble(), 1 / PARETO_SHAPE));
    simulation.schedule(
        Duration.ofNanos((long) (source.nextExponential() * 60e9 / pausesPerMinute)),
        () -> {
          node.pause();
          simulation.schedule(
              Duration.ofNanos(pauseNanos),
              () -> {
                if (!frozenNodes.contains(node)) {
                  node.resume();
                }
                schedulePause(node, source, pausesPerMinute);
              });
        });
  }

  /** A slow phase lasts 15 s. */
  private void scheduleSlowPhase(StorageHost node, Random source, double slowPercent) {
    if (slowPercent == 0) {
      return;
    }
    simulation.schedule(
        Duration.ofNanos((long) (source.nextExponential() * 15e9 * (100 / slowPercent - 1))),
        () -> {
          node.getJournalDisk().setAddedLatency(Duration.ofMillis(10));
          simulation.schedule(
              Duration.ofSeconds(15),
              () -> {
                node.getJournalDisk().setAddedLatency(Duration.ZERO);
                scheduleSlowPhase(node, source, slowPercent);
              });
        });
  }

  private void emulateLongCopy(SimulatedFrame frame) {
    if (!frame.isSuccessfulResponse(StorageMethods.FOLLOW_REPLICA)) {
      return;
    }
    FollowReplicaRequest request = frame.parseRequest(StorageMethods.FOLLOW_REPLICA);
    long replicaId = request.getReplica().getReplicaId();
    long nowNanos = simulation.nanoTime();
    Long previousNanos = callNanosByReplicaId.put(replicaId, nowNanos);
    if (previousNanos == null && longCopies && request.getDemotedReplicaId() == 0) {
      copyCount++;
      missingBytesByReplicaId.put(replicaId, new Random(request.getBlockId() * 7919).doubles(2).toArray()[1] * (128 << 20));
    } else if (previousNanos != null) {
      missingBytesByReplicaId.computeIfPresent(
          replicaId,
          (id, bytes) -> bytes - request.getCopyBytesPerSecond() * (nowNanos - previousNanos) / 1e9);
    }
    if (missingBytesByReplicaId.getOrDefault(replicaId, 0.0) > 0) {
      frame.replaceMessage(
          FollowReplicaResponse.newBuilder().setDurableLength(nowNanos / 10_000_000).build());
    }
  }

  private long countUnreadyLogs() {
    List<OpenFileInfo> files =
        simulation
            .await(
                cluster
                    .getDefaultClient()
                    .getClient()
                    .call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance()))
            .getFilesList();
    return files.stream().filter(file -> file.getStandbyState() != StandbyState.STANDBY_READY).count();
  }
}
