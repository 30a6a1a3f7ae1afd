package io.chainfs.storage.store;

import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.log.Version1Journal;
import io.chainfs.storage.volume.ObsoleteFiles;
import io.chainfs.storage.volume.VolumeScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The files of the journal directory at start. */
record JournalScan(
    Directory directory,
    List<String> fileNames,
    Directory.Location location,
    Directory.Space space,
    List<ReplicaLocation> knownNodes) {
  /** Runs on an I/O thread. */
  static JournalScan scanDirectory(Disk disk, Directory directory) throws IOException {
    VolumeScan.acquireDirectory(disk, directory, "journal.lock");
    List<String> names =
        directory.listFiles().stream().filter(name -> !Character.isDigit(name.charAt(0))).toList();
    ObsoleteFiles.deleteFiles(disk, directory, names);
    return new JournalScan(
        directory,
        names,
        directory.getLocation(),
        directory.getSpace(),
        KnownNodes.readFile(directory));
  }

  boolean hasJournalFiles() {
    return fileNames.stream()
        .anyMatch(
            name -> name.equals(Version1Journal.NAME) || LogLayout.parseShardIndex(name) >= 0);
  }

  /** Deletes the checkpoints and segments. Runs on an I/O thread. */
  JournalScan deleteJournal() throws IOException {
    List<String> remainingNames = new ArrayList<>();
    for (String name : fileNames) {
      if (LogLayout.parseShardIndex(name) >= 0) {
        directory.delete(name);
      } else {
        remainingNames.add(name);
      }
    }
    directory.sync();
    return new JournalScan(directory, remainingNames, location, space, knownNodes);
  }

  /** Removes what a migration or an interrupted format has left. Runs on an I/O thread. */
  JournalScan removeObsoleteFiles(int shardCount) throws IOException {
    for (String name : fileNames) {
      if (name.equals(Version1Journal.NAME) || LogLayout.parseShardIndex(name) >= shardCount) {
        directory.delete(name);
      }
    }
    return this;
  }
}
