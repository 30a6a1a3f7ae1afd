package io.chainfs.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.LogUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a directory follower owes its consumer: each byte that a file had while it was in the tree
 * arrives once and in order, or an update reports that loss. A report covers only the bytes that
 * were in the tree before it, and only those that can no longer be read there.
 */
final class FollowerModel {
  static final String VIOLATION_PREFIX = "the follower has violated its model: ";

  /** A file between two truncations. */
  private static final class Version {
    String content;
    int requiredLength;
    int deliveredLength;
    int reportedLength;

    Version(String content) {
      this.content = content;
    }
  }

  private static final class File {
    /** By truncation count. */
    final List<Version> versions = new ArrayList<>(List.of(new Version("")));

    boolean inTree;
    boolean hasLeftTree;

    /** The bytes that were in the tree when one of the file's ancestors left it. */
    final Map<Version, Integer> lengthsAtDirectoryRemoval = new HashMap<>();

    /** Whether the consumer may be sent the file from offset 0 again. */
    boolean positionDropped = true;

    long offset;
    long truncationCount;

    Version getCurrentVersion() {
      return versions.get(versions.size() - 1);
    }
  }

  private final Map<Long, File> files = new TreeMap<>();
  private final List<String> history = new ArrayList<>();

  void recordStep(String description) {
    history.add(description);
  }

  String getContent(long fileId) {
    return files.get(fileId).getCurrentVersion().content;
  }

  void appendText(long fileId, String text) {
    files.get(fileId).getCurrentVersion().content += text;
    updateRequiredLength(files.get(fileId));
  }

  void truncateFile(long fileId, int length) {
    files.get(fileId).versions.add(new Version(getContent(fileId).substring(0, length)));
    updateRequiredLength(files.get(fileId));
  }

  void setLocation(long fileId, boolean inTree, boolean withDirectory) {
    File file = files.computeIfAbsent(fileId, unused -> new File());
    if (file.inTree && !inTree) {
      file.hasLeftTree = true;
      if (withDirectory) {
        file.versions.forEach(
            version -> file.lengthsAtDirectoryRemoval.put(version, version.requiredLength));
      }
    }
    file.inTree = inTree;
    updateRequiredLength(file);
  }

  private static void updateRequiredLength(File file) {
    if (file.inTree) {
      file.getCurrentVersion().requiredLength = file.getCurrentVersion().content.length();
    }
  }

  void applyUpdate(LogUpdate update) {
    if (update.type() == LogUpdate.Type.CURSOR) {
      return;
    }
    String data = UTF_8.decode(update.data().duplicate()).toString();
    recordStep(
        "  %s fileId=%d offset=%d truncationCount=%d %s%s"
            .formatted(
                update.type(),
                update.fileId(),
                update.offset(),
                update.truncationCount(),
                data,
                update.error()));
    File file = files.get(update.fileId());
    switch (update.type()) {
      case DATA -> applyData(file, update, data);
      case TRUNCATE -> {
        List<Version> earlier = file.versions.subList(0, (int) update.truncationCount());
        check(!earlier.isEmpty(), "fileId=%d was never truncated".formatted(update.fileId()));
        earlier.forEach(version -> version.reportedLength = version.requiredLength);
        file.offset = 0;
      }
      case TRASH, REMOVE -> {
        check(file.hasLeftTree, "fileId=%d has never left the tree".formatted(update.fileId()));
        if (!update.error().isEmpty()) {
          file.versions.forEach(version -> version.reportedLength = version.requiredLength);
        }
        if (update.type() == LogUpdate.Type.REMOVE) {
          file.positionDropped = true;
          file.offset = 0;
        }
      }
      case GAP ->
          files.values().stream()
              .flatMap(any -> any.lengthsAtDirectoryRemoval.entrySet().stream())
              .forEach(
                  entry ->
                      entry.getKey().reportedLength =
                          Math.max(entry.getKey().reportedLength, entry.getValue()));
      case OPEN, CLOSE, ERROR, CURSOR -> {}
    }
  }

  private void applyData(File file, LogUpdate update, String data) {
    Version version = file.versions.get((int) update.truncationCount());
    check(
        update.offset() == file.offset
            && (file.offset == 0 || update.truncationCount() == file.truncationCount)
            && (file.offset > 0 || file.positionDropped || version.deliveredLength == 0)
            && version.content.startsWith(data, (int) file.offset),
        "fileId=%d has other data at offset=%d".formatted(update.fileId(), file.offset));
    file.positionDropped = false;
    file.offset += data.length();
    file.truncationCount = update.truncationCount();
    version.deliveredLength = Math.max(version.deliveredLength, (int) file.offset);
  }

  /** Call this once the follower is idle. No report excuses the bytes that the tree still has. */
  void checkCompleteness() {
    files.forEach(
        (fileId, file) -> {
          for (Version version : file.versions) {
            boolean readable = file.inTree && version == file.getCurrentVersion();
            check(
                version.requiredLength
                    <= Math.max(version.deliveredLength, readable ? 0 : version.reportedLength),
                "fileId=%d had '%s' in the tree, of which %d bytes arrived"
                    .formatted(
                        fileId,
                        version.content.substring(0, version.requiredLength),
                        version.deliveredLength));
          }
        });
  }

  private void check(boolean condition, String message) {
    if (!condition) {
      throw new AssertionError(VIOLATION_PREFIX + message + "\n" + String.join("\n", history));
    }
  }
}
