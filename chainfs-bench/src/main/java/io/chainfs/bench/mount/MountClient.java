package io.chainfs.bench.mount;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A mount of the cluster's root, on which each open output file is a {@link WriterProcess}. */
record MountClient(Path root) implements BackendClient {
  @Override
  public Output create(String path, long blockSize) throws IOException {
    if (blockSize != DEFAULT_BLOCK_SIZE) {
      throw new IOException("a mount cannot select blockSize=" + blockSize);
    }
    Path file = resolvePath(path);
    Files.createDirectories(file.getParent());
    return new WriterProcess(file, /* append= */ false);
  }

  @Override
  public Output append(String path) throws IOException {
    return new WriterProcess(resolvePath(path), /* append= */ true);
  }

  @Override
  public InputStream open(String path) throws IOException {
    return Files.newInputStream(resolvePath(path));
  }

  @Override
  public long getLength(String path) throws IOException {
    return Files.size(resolvePath(path));
  }

  @Override
  public void rename(String source, String destination) throws IOException {
    Files.move(resolvePath(source), resolvePath(destination));
  }

  @Override
  public void delete(String path) throws IOException {
    Directories.deleteRecursively(resolvePath(path));
  }

  @Override
  public void close() {}

  private Path resolvePath(String path) {
    return Path.of(root.toString(), path);
  }
}
