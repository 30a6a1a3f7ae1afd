package io.chainfs.storage.replica;

import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import java.io.IOException;

/** One append to a replica file and its sync. The last one also gives the file its sealed name. */
final class ReplicaWrite {
  private enum Outcome {
    NOT_WRITTEN,
    WRITTEN,
    FILE_TOO_SHORT
  }

  private final ReplicaWriter writer;
  private final ReplicaFileName name;
  private final RetainedRange data;
  private final boolean last;
  private final Directory.Mode mode;
  private int[] pendingChecksums;
  private Outcome outcome = Outcome.NOT_WRITTEN;

  ReplicaWrite(ReplicaWriter writer, RetainedRange data, boolean last, Directory.Mode mode) {
    this.mode = mode;
    this.writer = writer;
    this.data = data;
    this.last = last;
    name = writer.getReplica().getName();
    pendingChecksums = writer.getBuffer().getPendingChecksums();
  }

  int getLength() {
    return data.getLength();
  }

  /** Runs on an I/O thread. */
  void run(Directory directory, long storageId) throws IOException {
    String openName = name.toOpen().toString();
    try (DiskFile file = directory.open(openName, mode)) {
      if (file.getSize() < ReplicaFile.getPosition(data.getStart())) {
        outcome = Outcome.FILE_TOO_SHORT;
        return;
      }
      pendingChecksums =
          new ReplicaFile(file, storageId, name)
              .append(data.getStart(), pendingChecksums, data.getViews(), last);
      file.sync();
    }
    if (last) {
      directory.rename(openName, name.toString());
    }
    outcome = Outcome.WRITTEN;
  }

  boolean needsDirectorySync() {
    return outcome == Outcome.WRITTEN && (last || data.getStart() == 0);
  }

  /** Runs on the event loop. If a sync has failed, the writer must have been abandoned. */
  void complete() {
    data.release();
    if (outcome == Outcome.WRITTEN) {
      writer.applyWrite(data.getStart() + data.getLength(), pendingChecksums, last);
    } else if (outcome == Outcome.FILE_TOO_SHORT) {
      StoredReplica replica = writer.getReplica();
      replica.markDamaged("its file is shorter than fileLength=" + data.getStart());
      writer.abandon(replica.createError(ErrorCode.REPLICA_UNKNOWN, "is damaged"));
    }
    writer.finishWrite();
  }
}
