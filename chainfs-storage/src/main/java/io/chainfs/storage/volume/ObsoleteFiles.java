package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files with which release 0.4.0 tracked replaced disks. It also starts without them. */
public final class ObsoleteFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ObsoleteFiles.class);
  private static final Pattern NAME =
      Pattern.compile("replaced|declared|started|path-[0-9]+-[-0-9a-f]{36}");

  private ObsoleteFiles() {}

  /** Runs on an I/O thread. */
  public static void deleteFiles(Disk disk, Directory directory, List<String> fileNames)
      throws IOException {
    if (fileNames.contains("replaced")) {
      LOG.warn(
          "{}/replaced has no effect. After a change of disks, run 'chainfs admin accept-directories NODE'",
          disk.getName());
    }
    for (String name : fileNames) {
      if (NAME.matcher(name).matches()) {
        directory.delete(name);
      }
    }
  }
}
