package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.TemporaryPaths;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stages a file under a temporary name, for a cluster below feature level 3. The file stays open
 * for as long as it has that name, so that the leader deletes it if the lease expires.
 */
final class RenamedStagedFile implements StagedFile {
  private final ChainFsClient client;
  private final String path;
  private final CreateOptions options;
  private final @Nullable FileStatus replaced;
  private final String temporaryPath;
  private final ChainFsOutputStream output;

  private RenamedStagedFile(
      ChainFsClient client, String path, CreateOptions options, @Nullable FileStatus replaced)
      throws IOException {
    this.client = client;
    this.path = path;
    this.options = options;
    this.replaced = replaced;
    temporaryPath = TemporaryPaths.createSibling(path);
    output = client.create(temporaryPath, replaced == null ? options : options.withMode(0600));
  }

  static StagedFile create(ChainFsClient client, String path, CreateOptions options)
      throws IOException {
    FileStatus replaced;
    try {
      replaced = client.getStatus(path, LengthMode.SEALED);
    } catch (PathNotFoundException e) {
      return new RenamedStagedFile(client, path, options, null);
    }
    if (!options.overwrite()) {
      throw Errors.createTypedException(
          new ChainFsException(ErrorCode.FILE_ALREADY_EXISTS, "path already exists: " + path));
    }
    checkWritable(client, path);
    return new RenamedStagedFile(client, path, options, replaced);
  }

  @Override
  public ChainFsOutputStream getOutput() {
    return output;
  }

  @Override
  public CompletableFuture<Long> finishContentAsync() {
    return output.flushAsync();
  }

  @Override
  public void publish(boolean keepAttributes) throws IOException {
    output.flush();
    if (replaced != null) {
      client.setMode(temporaryPath, keepAttributes ? copyOwnership(replaced) : options.mode());
    }
    client.rename(temporaryPath, path, options.overwrite());
    output.close();
  }

  @Override
  public void close() throws IOException {
    output.abort();
    try {
      client.delete(temporaryPath);
    } catch (PathNotFoundException e) {
      // The file is published or deleted.
    }
  }

  /** A truncate checks the access and the lease before it refuses an impossible length. */
  private static void checkWritable(ChainFsClient client, String path) throws IOException {
    try {
      client.truncate(path, -1);
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  /** Returns the mode. Another group gets only the access that its members had as others. */
  private int copyOwnership(FileStatus source) throws IOException {
    boolean sameGroup =
        trySetOwner(source.owner(), source.group()) || trySetOwner(null, source.group());
    return source.mode() & (0707 | (sameGroup ? 0070 : (source.mode() & 0007) << 3));
  }

  private boolean trySetOwner(@Nullable String owner, String group) throws IOException {
    try {
      client.setOwner(temporaryPath, owner, group);
      return true;
    } catch (PermissionDeniedException e) {
      return false;
    }
  }
}
