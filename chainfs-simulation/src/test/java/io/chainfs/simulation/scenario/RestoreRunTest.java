package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores an outdated backup of one open block, after seeded chain changes, fences and losses. */
class RestoreRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("chainfs.restore.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredLogHasEveryFlushedByteAndNoneOfAFencedWriter(long seed) {
    new Run(seed).restoreAndVerify();
  }

  private static final class Run extends Scenario {
    private final Random random;

    Run(long seed) {
      super(new ClusterOptions(), seed);
      random = new Random(simulation.getRandom().nextLong());
    }

    void restoreAndVerify() {
      changeChains();
      InMemoryKeyValueStore backup = cluster.backUpMetadata();
      changeChains();
      boolean fenced = random.nextBoolean();
      int closedLength = fenced ? fenceIsolatedWriter() : 0;
      if (!fenced) {
        interruptChainChange();
      }
      cluster.getMetadataHosts().forEach(MetadataHost::crash);
      network.heal();
      List<StorageHost> hosts = new ArrayList<>(cluster.getStorageHosts());
      Collections.shuffle(hosts, random);
      List<StorageHost> lostHosts = hosts.subList(0, random.nextInt(3));
      hosts.stream().filter(host -> random.nextBoolean()).forEach(StorageHost::losePower);
      lostHosts.forEach(StorageHost::crash);
      hosts.subList(lostHosts.size(), hosts.size()).forEach(StorageHost::start);

      cluster.restoreMetadata(backup, lostHosts);
      CompletableFuture<?> recovery = file.startLeaseRecovery();
      boolean decided = simulation.tryRunUntil(recovery::isDone, Duration.ofSeconds(30));
      if (!decided) {
        assertThat(getPendingReason()).contains("is undecided");
        simulation.await(cluster.getDefaultClient().acceptLongestReplica(file.getPath()));
      }
      simulation.await(recovery);

      int length = file.verifyReplicas();
      if (fenced && decided) {
        assertThat(length).isEqualTo(closedLength);
      }
    }

    private void changeChains() {
      file.writeAndFlush(random.nextInt(1, 2000));
      for (int count = random.nextInt(4); count > 0; count--) {
        StorageHost member = file.locateChain().get(random.nextInt(3));
        member.crash();
        file.writeAndFlush(random.nextInt(1, 2000));
        // A member that stays down keeps its stale replica.
        if (random.nextBoolean() || countStoppedHosts() > 1) {
          member.start();
          simulation.runFor(Duration.ofMillis(random.nextInt(500, 3000)));
        }
      }
    }

    private long countStoppedHosts() {
      return cluster.getStorageHosts().stream().filter(host -> !host.isRunning()).count();
    }

    private void interruptChainChange() {
      file.locateChain().get(random.nextInt(3)).crash();
      file.startFlush(random.nextInt(1, 2000));
      simulation.runFor(Duration.ofNanos(random.nextLong(1, 20_000_000)));
      file.getClient().crash();
    }

    /** Returns the recovered length. The head misses the fence, and then receives more bytes. */
    private int fenceIsolatedWriter() {
      StorageHost head = file.locateChain().get(0);
      String writer = file.getClient().getName();
      cluster.listHosts().stream()
          .map(host -> host.getName())
          .filter(name -> !name.equals(writer) && !name.equals(head.getName()))
          .forEach(
              name -> {
                network.partition(name, writer);
                network.partition(name, head.getName());
              });
      simulation.await(file.startLeaseRecovery());
      int length = file.verifyContent();
      file.startFlush(random.nextInt(1, 2000));
      simulation.runFor(Duration.ofMillis(100));
      return length;
    }
  }
}
