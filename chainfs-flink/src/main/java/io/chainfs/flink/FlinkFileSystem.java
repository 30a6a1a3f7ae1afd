package io.chainfs.flink;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import org.apache.flink.core.fs.BlockLocation;
import org.apache.flink.core.fs.FSDataInputStream;
import org.apache.flink.core.fs.FSDataOutputStream;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.fs.RecoverableWriter;

/** Flink's view of one cluster. Flink keeps one instance per URI authority and never closes it. */
final class FlinkFileSystem extends FileSystem {
  private interface Call<T> {
    T call() throws IOException;
  }

  private final URI uri;
  private final ChainFsClient client;
  private final boolean ignoreMissingFiles;

  FlinkFileSystem(URI uri, ChainFsClient client, boolean ignoreMissingFiles) {
    this.ignoreMissingFiles = ignoreMissingFiles;
    this.uri = uri;
    this.client = client;
  }

  @Override
  public URI getUri() {
    return uri;
  }

  @Override
  public Path getWorkingDirectory() {
    return new Path(uri);
  }

  @Override
  public Path getHomeDirectory() {
    return getWorkingDirectory();
  }

  @Override
  public boolean isDistributedFS() {
    return true;
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    return new FlinkFileStatus(
        client, uri, translateErrors(() -> client.getStatus(toClientPath(path))));
  }

  /** Needs no storage node, even for an open file. */
  @Override
  public boolean exists(Path path) throws IOException {
    try {
      client.getStatus(toClientPath(path), LengthMode.SEALED);
      return true;
    } catch (PathNotFoundException e) {
      return false;
    }
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    FileStatus status = getFileStatus(path);
    if (!status.isDir()) {
      return new FileStatus[] {status};
    }
    return translateErrors(() -> client.listDirectory(toClientPath(path))).stream()
        .map(entry -> new FlinkFileStatus(client, uri, entry))
        .toArray(FileStatus[]::new);
  }

  @Override
  public BlockLocation[] getFileBlockLocations(FileStatus file, long offset, long length)
      throws IOException {
    return translateErrors(
            () -> client.getBlockLocations(toClientPath(file.getPath()), offset, length))
        .stream()
        .flatMap(block -> block.truncateAt(file.getLen()).stream())
        .map(FlinkBlockLocation::new)
        .toArray(BlockLocation[]::new);
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    return open(path);
  }

  @Override
  public FSDataInputStream open(Path path) throws IOException {
    return new FlinkInputStream(translateErrors(() -> client.open(toClientPath(path))));
  }

  @Override
  public FSDataOutputStream create(Path path, WriteMode mode) throws IOException {
    CreateOptions options = CreateOptions.DEFAULT.withOverwrite(mode == WriteMode.OVERWRITE);
    return new FlinkOutputStream(translateErrors(() -> createFile(toClientPath(path), options)));
  }

  /**
   * A restarted task overwrites the output of its predecessor, whose lease it must first revoke.
   */
  private ChainFsOutputStream createFile(String path, CreateOptions options) throws IOException {
    try {
      return client.create(path, options);
    } catch (LeaseHeldException e) {
      if (!options.overwrite()) {
        throw e;
      }
      client.recoverLease(path);
      try {
        // The writer may have been a live log's.
        client.getTrash().delete(path, /* recursive= */ false);
      } catch (PathNotFoundException absence) {
        // The recovery has discarded a staged file.
      }
      return client.create(path, options);
    }
  }

  @Override
  public RecoverableWriter createRecoverableWriter() {
    return new FlinkRecoverableWriter(this, client, ignoreMissingFiles);
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    try {
      client.getTrash().deleteUnlessWritten(toClientPath(path), recursive);
      return true;
    } catch (PathNotFoundException e) {
      return false;
    }
  }

  @Override
  public boolean mkdirs(Path path) throws IOException {
    client.createDirectories(toClientPath(path));
    return true;
  }

  /**
   * Returns false if the source or the destination's parent is missing, or the destination exists.
   */
  @Override
  public boolean rename(Path source, Path destination) throws IOException {
    try {
      client.rename(toClientPath(source), toClientPath(destination));
      return true;
    } catch (PathNotFoundException | PathExistsException e) {
      return false;
    }
  }

  /** Refuses a path of another file system. */
  String toClientPath(Path path) throws IOException {
    URI pathUri = path.toUri();
    if ((pathUri.getScheme() != null && !pathUri.getScheme().equalsIgnoreCase(uri.getScheme()))
        || (pathUri.getAuthority() != null && !pathUri.getAuthority().equals(uri.getAuthority()))) {
      throw new IOException("path=%s is outside the file system %s".formatted(path, uri));
    }
    return pathUri.getPath().startsWith("/") ? pathUri.getPath() : "/" + pathUri.getPath();
  }

  /** Throws the exception types by which Flink recognizes a missing or an existing file. */
  private static <T> T translateErrors(Call<T> call) throws IOException {
    try {
      return call.call();
    } catch (PathNotFoundException e) {
      throw (IOException) new FileNotFoundException(e.getMessage()).initCause(e);
    } catch (PathExistsException e) {
      throw (IOException) new FileAlreadyExistsException(null, null, e.getMessage()).initCause(e);
    }
  }
}
