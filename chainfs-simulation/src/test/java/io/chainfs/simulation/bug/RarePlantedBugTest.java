package io.chainfs.simulation.bug;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.invariant.MonotonicLength;
import io.chainfs.simulation.invariant.NoUnprovenDamage;
import io.chainfs.simulation.invariant.Violation;
import io.chainfs.simulation.invariant.Visibility;
import io.chainfs.simulation.workload.RecordedWriter;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Scripts the faults for the planted bugs that few random seeds expose. */
class RarePlantedBugTest {
  @Test
  void absentReplicaTreatedAsEmptyShortensReads() {
    assertDetected(
        new AbsentReplicaTreatedAsEmpty(),
        Visibility.class,
        ScriptedRun::readPreparedBlockAfterTwoLosses);
  }

  @Test
  void unavailableReplicaTakenForDamagedIsReported() {
    assertDetected(
        new UnavailableReplicaTakenForDamaged(),
        NoUnprovenDamage.class,
        ScriptedRun::readWhileDisksFail);
  }

  private static void assertDetected(
      PlantedBug bug, Class<?> expectedInvariant, Consumer<ScriptedRun> script) {
    script.accept(new ScriptedRun(PlantedBug.NONE));
    assertThatExceptionOfType(Violation.class)
        .isThrownBy(() -> script.accept(new ScriptedRun(bug)))
        .extracting(Violation::getInvariant)
        .isEqualTo(expectedInvariant);
  }

  /** A cluster with one open log, under the invariants of a seeded run. */
  private static final class ScriptedRun {
    private final Simulation simulation = new Simulation(1);
    private final FileRecord file = new FileRecord("/log");
    private final SimulatedCluster cluster;
    private final History history;
    private final ClientHost writerHost;
    private final ClientHost readerHost;
    private final RecordedWriter writer;
    private final List<StorageHost> chain;

    ScriptedRun(PlantedBug bug) {
      ClusterOptions options = new ClusterOptions().set("storage.rewrite.delay", "10ms");

      bug.configureCluster(options);
      cluster = SimulatedCluster.start(simulation, options);
      history =
          new History(
              simulation,
              List.of(
                  new Visibility(), new MonotonicLength(cluster), new NoUnprovenDamage(cluster)));
      simulation.getNetwork().addInterceptor(bug::interceptFrame);
      writerHost = cluster.startClient("writer");
      readerHost = cluster.startClient("reader");
      writer =
          new RecordedWriter(
              history, file, simulation.await(writerHost.create(file.getPath(), 0)), 0);
      writeAndFlush(10_000);
      chain = cluster.locateLastBlock(file.getPath());
    }

    private void writeAndFlush(int byteCount) {
      simulation.await(writer.write(byteCount).thenCompose(written -> writer.flush()));
    }

    /** Readers refuse answers below the committed length, which is 0 only for a prepared block. */
    void readPreparedBlockAfterTwoLosses() {
      writeAndFlush(55_000);
      simulation.runFor(Duration.ofMillis(100));
      writeAndFlush(5000);
      writerHost.crash();
      for (StorageHost host : cluster.locateLastBlock(file.getPath()).subList(0, 2)) {
        host.listReplicas()
            .forEach(
                replica -> simulation.await(host.getStore().deleteReplica(replica.getReplicaId())));
      }
      ReaderRecord reader = ReaderRecord.capture(file);
      byte[] content = simulation.await(readerHost.readFile(file.getPath()));
      history.publish(listener -> listener.onLengthReturned(reader, content.length));
      simulation.runFor(Duration.ZERO);
    }

    void readWhileDisksFail() {
      simulation.await(writer.write(200_000).thenCompose(written -> writer.close()));
      simulation.runFor(Duration.ofSeconds(10));
      // A restart empties the caches, so that the read opens the replica file.
      chain.forEach(StorageHost::restart);
      simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
      chain.forEach(host -> host.getJournalDisk().setFailed(true));
      readerHost.readFile(file.getPath());
      simulation.runFor(Duration.ofSeconds(10));
    }
  }
}
