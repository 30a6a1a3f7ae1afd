package io.chainfs.flink;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.fs.RecoverableFsDataOutputStream;
import org.apache.flink.core.fs.RecoverableWriter;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each file under a hidden staging name, and commits it with an atomic rename. A restore
 * fences the previous writer and truncates the staging file to the checkpoint's length. It then
 * continues in a new file, so that a delayed restore of the same checkpoint finds nothing more to
 * discard.
 */
final class FlinkRecoverableWriter implements RecoverableWriter {
  private static final Logger logger = LoggerFactory.getLogger(FlinkRecoverableWriter.class);

  private static final String COMMIT_SUFFIX = ".commit";

  private final FlinkFileSystem fileSystem;
  private final ChainFsClient client;
  private final boolean ignoreMissingFiles;

  private final class RenameCommitter implements RecoverableFsDataOutputStream.Committer {
    private final StagedFile file;

    RenameCommitter(StagedFile file) {
      this.file = file;
    }

    @Override
    public void commit() throws IOException {
      client.rename(
          file.earlierParts().isEmpty() ? restoreParts(file.listParts()).get(0) : concatParts(file),
          fileSystem.toClientPath(file.targetPath()));
    }

    @Override
    public void commitAfterRecovery() throws IOException {
      try {
        commit();
      } catch (PathNotFoundException e) {
        for (StagedFile.Part part : file.listParts()) {
          if (fileSystem.exists(part.path())) {
            throw e;
          }
        }
        checkCommitted(e);
      }
    }

    /** Only the target proves a commit, because a hidden file can also have been deleted. */
    private void checkCommitted(PathNotFoundException cause) throws IOException {
      if (fileSystem.exists(file.targetPath())
          || client.getObjects().isInTrash(fileSystem.toClientPath(file.targetPath()))) {
        return;
      }
      String message =
          "neither stagingPath=%s nor targetPath=%s exists"
              .formatted(file.stagingPath(), file.targetPath());
      if (!ignoreMissingFiles) {
        throw new IOException(
            message
                + "; restore the hidden file from the trash, or set %s=true if a consumer has removed the committed file"
                    .formatted(FlinkFileSystemFactory.IGNORE_MISSING_FILES.key()),
            cause);
      }
      logger.warn("The restore skips a file: {}", message);
    }

    @Override
    public CommitRecoverable getRecoverable() {
      return file;
    }
  }

  FlinkRecoverableWriter(
      FlinkFileSystem fileSystem, ChainFsClient client, boolean ignoreMissingFiles) {
    this.ignoreMissingFiles = ignoreMissingFiles;
    this.fileSystem = fileSystem;
    this.client = client;
  }

  @Override
  public RecoverableFsDataOutputStream open(Path targetPath) throws IOException {
    return createPart(targetPath, List.of());
  }

  @Override
  public RecoverableFsDataOutputStream recover(ResumeRecoverable recoverable) throws IOException {
    StagedFile file = (StagedFile) recoverable;
    RestoredOutputStream output = new RestoredOutputStream(this, file);
    try {
      for (String path : restoreParts(file.listParts())) {
        output.holdLease(client.append(path));
      }
    } catch (IOException e) {
      output.close();
      throw e;
    }
    return output;
  }

  RecoverableOutputStream createPart(Path targetPath, List<StagedFile.Part> earlierParts)
      throws IOException {
    String stagingName = "." + targetPath.getName() + ".inprogress." + UUID.randomUUID();
    Path stagingPath = new Path(targetPath.getParent() + Path.SEPARATOR + stagingName);
    return new RecoverableOutputStream(
        this,
        new StagedFile(targetPath, stagingPath, 0, earlierParts),
        client.create(fileSystem.toClientPath(stagingPath)));
  }

  @Override
  public RecoverableFsDataOutputStream.Committer recoverForCommit(CommitRecoverable recoverable) {
    return new RenameCommitter((StagedFile) recoverable);
  }

  @Override
  public boolean supportsResume() {
    return true;
  }

  @Override
  public boolean requiresCleanupOfRecoverableState() {
    return false;
  }

  @Override
  public boolean cleanupRecoverableState(ResumeRecoverable recoverable) {
    return false;
  }

  @Override
  public SimpleVersionedSerializer<CommitRecoverable> getCommitRecoverableSerializer() {
    return new StagedFile.Serializer<>(CommitRecoverable.class);
  }

  @Override
  public SimpleVersionedSerializer<ResumeRecoverable> getResumeRecoverableSerializer() {
    return new StagedFile.Serializer<>(ResumeRecoverable.class);
  }

  private List<String> restoreParts(List<StagedFile.Part> parts) throws IOException {
    List<String> paths = new ArrayList<>();
    for (StagedFile.Part part : parts) {
      paths.add(restoreStagingFile(part));
    }
    return paths;
  }

  /** Returns the path of the whole content. No checkpoint names it, so no restore truncates it. */
  private String concatParts(StagedFile file) throws IOException {
    Path commitPath = new Path(file.stagingPath() + COMMIT_SUFFIX);
    String path = fileSystem.toClientPath(commitPath);
    List<StagedFile.Part> parts = file.listParts();
    try {
      List<String> laterPaths = restoreParts(parts.subList(1, parts.size()));
      try {
        // Unlike a new file, this needs no quota.
        client.rename(restoreStagingFile(parts.get(0)), path);
      } catch (PathNotFoundException e) {
        if (!fileSystem.exists(commitPath)) {
          throw e;
        }
      }
      // A delayed restore may have opened the first part before the rename.
      client.recoverLease(path);
      client.concat(path, laterPaths);
    } catch (PathNotFoundException e) {
      // Another attempt may have finished the concat.
      if (!fileSystem.exists(commitPath)) {
        throw e;
      }
      long expectedLength = file.getEarlierLength() + file.length();
      long length = client.getStatus(path, LengthMode.SEALED).length();
      if (length != expectedLength) {
        throw createLengthMismatch(new StagedFile.Part(commitPath, expectedLength), length);
      }
    }
    return path;
  }

  /** Closes the staging file at the checkpoint's length, and returns its path. */
  private String restoreStagingFile(StagedFile.Part file) throws IOException {
    String path = fileSystem.toClientPath(file.path());
    var status = client.getStatus(path, LengthMode.SEALED);
    if (status.open()) {
      client.recoverLease(path);
      status = client.getStatus(path, LengthMode.SEALED);
    }
    if (status.length() < file.length()) {
      throw createLengthMismatch(file, status.length());
    }
    if (status.length() > file.length()) {
      client.truncate(path, file.length());
    }
    return path;
  }

  private static IOException createLengthMismatch(StagedFile.Part file, long actualLength) {
    return new IOException(
        "stagingPath=%s has length=%d, but the checkpoint has length=%d"
            .formatted(file.path(), actualLength, file.length()));
  }
}
