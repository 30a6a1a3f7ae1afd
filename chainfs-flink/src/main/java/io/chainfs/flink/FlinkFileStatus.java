package io.chainfs.flink;

import io.chainfs.protocol.Limits;
import java.net.URI;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.Path;

/** Adapts the client's status to Flink's interface. */
record FlinkFileStatus(URI fileSystemUri, io.chainfs.client.FileStatus status)
    implements FileStatus {
  @Override
  public long getLen() {
    return status.length();
  }

  @Override
  public long getBlockSize() {
    return status.blockSize();
  }

  @Override
  public short getReplication() {
    return Limits.REPLICA_COUNT;
  }

  @Override
  public long getModificationTime() {
    return status.modificationTime().toEpochMilli();
  }

  @Override
  public long getAccessTime() {
    return status.accessTime().toEpochMilli();
  }

  @Override
  public boolean isDir() {
    return status.directory();
  }

  @Override
  public Path getPath() {
    return new Path(fileSystemUri.getScheme(), fileSystemUri.getAuthority(), status.path());
  }
}
