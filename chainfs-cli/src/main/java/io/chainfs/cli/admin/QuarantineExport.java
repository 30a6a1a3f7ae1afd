package io.chainfs.cli.admin;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves quarantined blocks as local files, whose names sort in the order of their allocation. */
final class QuarantineExport {
  /**
   * The local files of one block.
   *
   * @param excessBytes the bytes of {@code file} beyond the sealed length, from an earlier export
   * @param unsealedFile the copy of an open replica that exceeds the sealed length, or empty
   * @param sealed whether a sealed replica confirms the block's length
   */
  record ExportedBlock(
      long blockId,
      long length,
      String file,
      long excessBytes,
      String unsealedFile,
      boolean sealed) {}

  interface ReplicaReader {
    void readReplica(QuarantinedReplica replica, OutputStream output) throws IOException;
  }

  private final ReplicaReader reader;
  private final Path directory;
  private final Set<Long> retiredStorageIds;
  private final Consumer<IOException> errorReporter;
  private final Consumer<String> warningReporter;

  /** {@code retiredStorageIds} are the nodes that the operator has decommissioned. */
  QuarantineExport(
      ReplicaReader reader,
      Path directory,
      Set<Long> retiredStorageIds,
      Consumer<IOException> errorReporter,
      Consumer<String> warningReporter)
      throws IOException {
    this.reader = reader;
    this.directory = Files.createDirectories(directory);
    this.retiredStorageIds = retiredStorageIds;
    this.errorReporter = errorReporter;
    this.warningReporter = warningReporter;
  }

  /**
   * Saves the longest readable replica of one block, up to its sealed length, and reports an error
   * if a longer one is unreadable. An open replica that exceeds the seal is saved separately. Never
   * shrinks a local file. Returns null if none is readable.
   */
  @Nullable ExportedBlock exportBlock(List<QuarantinedReplica> replicas) throws IOException {
    List<QuarantinedReplica> candidates =
        replicas.stream()
            .sorted(
                Comparator.comparing(QuarantinedReplica::getSealed)
                    .thenComparingLong(QuarantinedReplica::getLength)
                    .reversed())
            .toList();
    QuarantinedReplica longest = candidates.get(0);
    Path file = directory.resolve("block-%019d".formatted(longest.getBlockId()));
    // A stale replica may have unacknowledged bytes, which the next block repeats.
    long maxLength = longest.getSealed() ? longest.getLength() : Long.MAX_VALUE;
    long length = saveFirstReadableReplica(candidates, file, maxLength);
    if (length < 0) {
      return null;
    }
    // A recovery after a restore may instead have sealed the stale replica.
    List<QuarantinedReplica> longerReplicas =
        candidates.stream().filter(replica -> replica.getLength() > maxLength).toList();
    Path unsealedFile = directory.resolve("unsealed-%019d".formatted(longest.getBlockId()));
    boolean unsealedSaved =
        !longerReplicas.isEmpty()
            && saveFirstReadableReplica(longerReplicas, unsealedFile, Long.MAX_VALUE) >= 0;
    return new ExportedBlock(
        longest.getBlockId(),
        length,
        file.toString(),
        Math.max(0, length - maxLength),
        unsealedSaved ? unsealedFile.toString() : "",
        longest.getSealed());
  }

  /** Returns the length of {@code file}, or -1 if no candidate is readable. */
  private long saveFirstReadableReplica(
      List<QuarantinedReplica> candidates, Path file, long maxLength) {
    QuarantinedReplica longest = candidates.get(0);
    long length = -1;
    IOException firstError = null;
    for (int index = 0; length < 0 && index < candidates.size(); index++) {
      try {
        length = saveReplica(candidates.get(index), file, maxLength);
      } catch (IOException e) {
        firstError = firstError == null ? e : firstError;
      }
    }
    if (firstError != null && length < 0 && isPresumedUnwritten(candidates)) {
      warningReporter.accept(
          "skipped blockId=%d, which has no known bytes and only decommissioned holders: %s"
              .formatted(longest.getBlockId(), firstError.getMessage()));
    } else if (firstError != null && length < longest.getLength()) {
      errorReporter.accept(
          new IOException(
              "cannot export all of blockId=%d: %s"
                  .formatted(longest.getBlockId(), firstError.getMessage()),
              firstError));
    }
    return length;
  }

  /**
   * A restore quarantines the members of a pending pipeline unseen, and only a node's inventory
   * removes such a record. Flushed bytes would also be on the members that have no record left.
   */
  private boolean isPresumedUnwritten(List<QuarantinedReplica> replicas) {
    return replicas.size() < Limits.REPLICA_COUNT
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.getLength() == 0 && retiredStorageIds.contains(replica.getStorageId()));
  }

  /** The file is private and durable, because the operator may purge the quarantine next. */
  private long saveReplica(QuarantinedReplica replica, Path file, long maxLength)
      throws IOException {
    Path temporaryFile = Files.createTempFile(directory, ".block-", null);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
        FileChannel directoryChannel = FileChannel.open(directory)) {
      reader.readReplica(replica, Channels.newOutputStream(channel));
      channel.truncate(maxLength).force(true);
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
