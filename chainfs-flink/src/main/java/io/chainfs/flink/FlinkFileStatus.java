package io.chainfs.flink;

import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.Path;

/** Adapts the client's status to Flink's interface. */
final class FlinkFileStatus implements FileStatus {
  private final ChainFsClient client;
  private final URI fileSystemUri;
  private volatile io.chainfs.client.FileStatus status;

  FlinkFileStatus(ChainFsClient client, URI fileSystemUri, io.chainfs.client.FileStatus status) {
    this.client = client;
    this.fileSystemUri = fileSystemUri;
    this.status = status;
  }

  /** Flink cannot express a lower bound, so this asks the storage nodes again for such a length. */
  @Override
  public long getLen() {
    try {
      status = client.resolveLength(status);
      return status.length();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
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

  @Override
  public String toString() {
    return status.toString();
  }
}
