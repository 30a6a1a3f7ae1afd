package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import java.nio.ByteBuffer;

/** A journal write completes in the page cache. It is synced just before the next write. */
final class AckBeforeSync implements PlantedBug {
  @Override
  public void configureCluster(ClusterOptions options) {
    options.setJournalDiskDecorator(
        disk ->
            Decorators.overrideMethod(
                Disk.class,
                disk,
                "call",
                arguments ->
                    disk.call(
                        (Disk.Queue) arguments[0],
                        directory ->
                            ((Disk.Operation<?>) arguments[1]).run(decorateDirectory(directory)))));
  }

  private static Directory decorateDirectory(Directory directory) {
    return Decorators.overrideMethod(
        Directory.class,
        directory,
        "open",
        arguments -> {
          String name = (String) arguments[0];
          DiskFile file = directory.open(name, (Directory.Mode) arguments[1]);
          boolean allocatedJournal =
              arguments[1] == Directory.Mode.SYNCHRONOUS && file.getSize() > 0;
          return allocatedJournal ? decorateFile(directory.open(name, Directory.Mode.WRITE)) : file;
        });
  }

  private static DiskFile decorateFile(DiskFile file) {
    return Decorators.overrideMethod(
        DiskFile.class,
        file,
        "write",
        arguments -> {
          file.sync();
          file.write((Long) arguments[0], (ByteBuffer[]) arguments[1]);
          return null;
        });
  }
}
