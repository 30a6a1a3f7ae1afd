package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class RenameRaceIT {
  /** The rename succeeds in either order: into the directory, or onto its former path. */
  @Test
  void renameSucceedsWhileItsDestinationDirectoryIsDeleted() throws Exception {
    try (FileSystem fileSystem = FileSystem.newInstance(SharedCluster.createConfiguration())) {
      Path source = new Path("/rename-race/source");
      Path destination = new Path("/rename-race/destination");
      for (int delayMicros = 0; delayMicros < 2000; delayMicros += 50) {
        fileSystem.mkdirs(source);
        fileSystem.mkdirs(destination);
        FutureTask<Boolean> rename = new FutureTask<>(() -> fileSystem.rename(source, destination));
        new Thread(rename).start();
        LockSupport.parkNanos(delayMicros * 1000L);
        fileSystem.delete(destination, true);

        assertThat(rename.get()).as("result with delayMicros=%d", delayMicros).isTrue();
      }
      fileSystem.delete(source.getParent(), true);
    }
  }
}
