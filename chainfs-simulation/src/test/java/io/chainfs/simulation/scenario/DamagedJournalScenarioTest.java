package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DamagedJournalScenarioTest extends Scenario {
  private static final int BATCH_MAGIC = 0x43464231;

  @Test
  void nodeKeepsADamagedJournalUntilAnOperatorAcceptsIt() {
    file.writeAndFlush(1000);
    StorageHost host = file.locateChain().get(0);
    host.crash();
    host.getJournalDisk()
        .flipBit("checkpoint", host.getJournalDisk().getFileSize("checkpoint") - 1);
    byte[] damagedCheckpoint = host.getJournalDisk().readFile("checkpoint").clone();

    host.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(host.isReady()).isFalse();
    assertThat(host.getJournalDisk().readFile("checkpoint")).isEqualTo(damagedCheckpoint);
    NodeInfo change = simulation.await(host.getOperator().findChange()).orElseThrow();
    assertThat(change.getStateReason()).contains("its journal is damaged");
    simulation.await(host.getOperator().acceptChange(change, /* acceptDataLoss= */ false));
    simulation.runUntil(host::isReady);
    host.crash();
    host.start();
    simulation.runUntil(host::isReady);
    file.closeAndVerify();
  }

  @Test
  void logOutlastsADestroyedBatchOnEachMember() {
    for (int index = 0; index < 12; index++) {
      file.writeAndFlush(2048);
    }
    List<StorageHost> chain = file.locateChain();
    for (int index = 0; index < chain.size(); index++) {
      chain.get(index).crash();
      zeroBatch(chain.get(index).getJournalDisk(), 2 + 3 * index);
    }

    chain.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(chain).allMatch(StorageHost::isReady);
    file.writeAndFlush(1000);
    file.closeAndVerify();
  }

  /** Zeroes the first page of the batch that precedes the last one by {@code distance} batches. */
  private static void zeroBatch(SimulatedDisk disk, int distance) {
    record Page(String fileName, int offset) {}
    NavigableMap<Long, Page> pagesByAddress = new TreeMap<>();
    for (String name : disk.listFiles()) {
      ByteBuffer segment = ByteBuffer.wrap(disk.readFile(name));
      for (int offset = 0;
          name.startsWith("log-0-") && offset < segment.limit();
          offset += Disk.PAGE_BYTES) {
        if (segment.getInt(offset) == BATCH_MAGIC) {
          pagesByAddress.put(segment.getLong(offset + 12), new Page(name, offset));
        }
      }
    }
    Page page = List.copyOf(pagesByAddress.descendingMap().values()).get(distance);
    byte[] content = disk.readFile(page.fileName()).clone();
    Arrays.fill(content, page.offset(), page.offset() + Disk.PAGE_BYTES, (byte) 0);
    disk.replaceFile(page.fileName(), content);
  }
}
