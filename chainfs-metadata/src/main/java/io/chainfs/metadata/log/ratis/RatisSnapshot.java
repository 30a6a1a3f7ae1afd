package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.snapshot.Snapshot;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;

/** Presents a snapshot to Ratis, which never transfers its files. */
record RatisSnapshot(Snapshot snapshot) implements SnapshotInfo {
  @Override
  public TermIndex getTermIndex() {
    return TermIndex.valueOf(snapshot.getPosition().term(), snapshot.getIndex());
  }

  @Override
  public List<FileInfo> getFiles() {
    return List.of();
  }
}
