package io.chainfs.cli.admin;

import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves quarantined blocks as local files, whose names sort in the order of their allocation. */
final class QuarantineExport {
  record ExportedBlock(long blockId, long length, String file) {}

  private final ChainFsAdmin admin;
  private final Path directory;
  private final Consumer<IOException> errorReporter;

  QuarantineExport(ChainFsAdmin admin, Path directory, Consumer<IOException> errorReporter)
      throws IOException {
    this.admin = admin;
    this.directory = Files.createDirectories(directory);
    this.errorReporter = errorReporter;
  }

  /**
   * Saves the longest readable replica of one block, and reports an error if a longer one is
   * unreadable. Returns null if none is readable.
   */
  @Nullable ExportedBlock exportBlock(List<QuarantinedReplica> replicas) throws IOException {
    List<QuarantinedReplica> candidates =
        replicas.stream()
            .sorted(Comparator.comparingLong(QuarantinedReplica::getLength).reversed())
            .toList();
    QuarantinedReplica longest = candidates.get(0);
    Path file = directory.resolve("block-%019d".formatted(longest.getBlockId()));
    ExportedBlock exported = null;
    IOException firstError = null;
    for (int index = 0; exported == null && index < candidates.size(); index++) {
      try {
        long length = saveReplica(candidates.get(index), file);
        exported = new ExportedBlock(longest.getBlockId(), length, file.toString());
      } catch (IOException e) {
        firstError = firstError == null ? e : firstError;
      }
    }
    if (firstError != null && (exported == null || exported.length() < longest.getLength())) {
      errorReporter.accept(
          new IOException(
              "cannot export all of blockId=%d: %s"
                  .formatted(longest.getBlockId(), firstError.getMessage()),
              firstError));
    }
    return exported;
  }

  /** The file is private and durable, because the operator may purge the quarantine next. */
  private long saveReplica(QuarantinedReplica replica, Path file) throws IOException {
    Path temporaryFile = Files.createTempFile(directory, ".block-", null);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
        FileChannel directoryChannel = FileChannel.open(directory)) {
      admin.readQuarantinedReplica(replica, Channels.newOutputStream(channel));
      channel.force(true);
      // An earlier export may have reached a longer replica.
      if (!Files.exists(file) || Files.size(file) < channel.size()) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        directoryChannel.force(true);
      }
      return Files.size(file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
