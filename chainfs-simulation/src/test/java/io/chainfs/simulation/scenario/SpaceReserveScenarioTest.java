package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.ClusterOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Batch writers whose open blocks together exceed the free space and its reserve. */
class SpaceReserveScenarioTest extends Scenario {
  private static final int DISK_BYTES = 64 << 20;
  private static final int BATCH_FILE_BYTES = 8 << 20;
  private static final int WRITE_BYTES = 256 << 10;
  private static final int WRITER_COUNT = 9;

  SpaceReserveScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .set("block.size", "8MiB")
            .set("client.write.window.size", "16MiB")
            .set("placement.reserve.percent", "25"));
  }

  @Test
  void openBlocksOfABatchJobStopNoLog() throws ChainFsException {
    setDiskCapacities(DISK_BYTES);
    file.writeAndFlush(100);
    simulation.runFor(Duration.ofMinutes(1));
    List<FileWriter> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      AsyncClient client = cluster.startClient("batch-" + index).getClient();
      writers.add(simulation.await(client.create("/batch/" + index, CreateOptions.DEFAULT)));
    }
    for (int offset = 0; offset < BATCH_FILE_BYTES; offset += WRITE_BYTES) {
      for (FileWriter writer : writers) {
        assertThat(writer.write(ByteBuffer.allocate(WRITE_BYTES))).isEqualTo(WRITE_BYTES);
      }
      simulation.runFor(Duration.ofMillis(100));
    }
    CompletableFuture<?> batchClose =
        CompletableFuture.allOf(
            writers.stream().map(FileWriter::close).toArray(CompletableFuture<?>[]::new));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(batchClose).isNotDone();

    ScenarioFile rolled = new ScenarioFile(cluster, "rolled");
    long startNanos = simulation.nanoTime();
    for (int flushCount = 0; flushCount < 24; flushCount++) {
      file.writeAndFlush(BLOCK_BYTES / 16);
      rolled.writeAndFlush(BLOCK_BYTES / 16);
    }
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    file.closeAndVerify();
    rolled.closeAndVerify();

    setDiskCapacities(4 * DISK_BYTES);
    simulation.await(batchClose);
  }

  private void setDiskCapacities(long capacityBytes) {
    cluster
        .getStorageHosts()
        .forEach(host -> host.getJournalDisk().setCapacityBytes(capacityBytes));
  }
}
