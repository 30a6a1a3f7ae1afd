package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.contract.ContractTestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocatedListingIT {
  private FileSystem fileSystem;

  @BeforeEach
  void openFileSystem() throws IOException {
    fileSystem = FileSystem.newInstance(SharedCluster.createConfiguration());
  }

  @AfterEach
  void closeFileSystem() throws IOException {
    fileSystem.close();
  }

  @Test
  void fileThatIsDeletedDuringTheListingHasNoHosts() throws IOException {
    int fileCount = 70;
    for (int index = 0; index < fileCount; index++) {
      ContractTestUtils.createFile(
          fileSystem, new Path("/located/%02d".formatted(index)), false, new byte[index + 1]);
    }
    RemoteIterator<LocatedFileStatus> entries = fileSystem.listLocatedStatus(new Path("/located"));
    fileSystem.delete(new Path("/located/66"), false);

    for (int index = 0; index < fileCount; index++) {
      BlockLocation[] locations = entries.next().getBlockLocations();
      assertThat(locations).extracting(BlockLocation::getLength).containsExactly(index + 1L);
      assertThat(locations[0].getHosts()).hasSize(index == 66 ? 0 : 3);
    }
    assertThat(entries.hasNext()).isFalse();
  }

  @Test
  void locationsCoverTheFlushedBytesOfAnOpenFile() throws IOException {
    Path directory = new Path("/located-open");
    try (FSDataOutputStream log = fileSystem.create(new Path(directory, "log"))) {
      log.writeBytes("flushed");
      log.hsync();
      assertThat(fileSystem.listLocatedStatus(directory).next().getBlockLocations())
          .extracting(location -> List.of(location.getLength(), (long) location.getHosts().length))
          .containsExactly(List.of(7L, 3L));
    }
  }
}
