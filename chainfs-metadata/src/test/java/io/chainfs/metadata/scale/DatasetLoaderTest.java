package io.chainfs.metadata.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.MetadataState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetLoaderTest {
  @Test
  void mergedShardsFormOneConsistentState(@TempDir Path directory) throws Exception {
    int fileCount = Dataset.FILES_PER_SHARD + 500;
    Dataset dataset = new Dataset(fileCount, "127.0.0.1:1");
    Path memberDirectory = directory.resolve("member");
    DatasetLoader.formatMember(
        dataset,
        Settings.of(
            Map.of(
                "listen.address",
                "127.0.0.1:1",
                "metadata.directory",
                memberDirectory.toString())));

    try (RocksDbStore store = RocksDbStore.createEmpty(directory.resolve("store"), 16 << 20)) {
      Snapshot snapshot = Snapshot.read(DatasetLoader.findSnapshot(memberDirectory));
      store.loadCheckpoint(snapshot.directory(), snapshot.manifest().getFilesList());
      MetadataState state = new MetadataState(store, 100);
      assertThat(state.getOpenFiles()).isEmpty();
      assertThat(state.getSummary().getFileCount()).isEqualTo(fileCount);
      assertThat(state.getSummary().getBlockCount()).isEqualTo(2L * fileCount);
      assertThat(
              state.getNodes().stream()
                  .mapToLong(node -> state.getReplicaCount(node.getStorageId()))
                  .sum())
          .isEqualTo(6L * fileCount);
      for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
        List<BlockRecord> blocks =
            state.listFileBlocks(Caller.getDefaultInstance(), dataset.getPath(fileIndex), 0, 0, 10);
        assertThat(blocks).hasSize(2);
        for (BlockRecord block : blocks) {
          for (ReplicaRecord replica : block.getReplicasList()) {
            assertThat(replica.getReplicaId())
                .isLessThanOrEqualTo(state.getSummary().getLastReplicaId());
            assertThat(state.findBlockOfReplica(replica.getStorageId(), replica.getReplicaId()))
                .isEqualTo(block);
          }
        }
      }
    }
  }
}
