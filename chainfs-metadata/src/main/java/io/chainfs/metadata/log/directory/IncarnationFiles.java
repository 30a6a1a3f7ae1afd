package io.chainfs.metadata.log.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.chainfs.metadata.kv.CheckpointFiles;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import io.chainfs.metadata.message.StoredLogEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The files of one member ID: its snapshots, its Ratis storage and its acknowledgments. */
public record IncarnationFiles(Path root) {
  /** Member IDs are random, so they already keep different groups apart. */
  public static final UUID GROUP_UUID = new UUID(0, 1);

  Path getSnapshotRoot() {
    return root.resolve("snapshots");
  }

  public Path getRaftDirectory() {
    return root.resolve("raft");
  }

  public Path getLogDirectory() {
    return getRaftDirectory().resolve(GROUP_UUID.toString()).resolve("current");
  }

  /** Returns the highest index that segments of {@code retainedBytes} follow, or 0. */
  public long findPurgeableIndex(long retainedBytes) throws IOException {
    List<SegmentFile> segments = SegmentFile.listSegments(getLogDirectory());
    Collections.reverse(segments);
    long byteCount = 0;
    for (SegmentFile segment : segments) {
      // An open segment is preallocated, and Ratis may be truncating a closed one.
      byteCount += segment.isOpen() ? 0 : segment.file().toFile().length();
      if (byteCount >= retainedBytes) {
        return segment.startIndex() - 1;
      }
    }
    return 0;
  }

  /** Deletes the closed segments that end before {@code startIndex}, oldest first. */
  public void deleteSegmentsBefore(long startIndex) throws IOException {
    for (SegmentFile segment : SegmentFile.listSegments(getLogDirectory())) {
      if (segment.endIndex() < startIndex) {
        Files.deleteIfExists(segment.file());
      }
    }
  }

  /** Returns the size of the last configuration that is readable despite damage, or 0. */
  public int findVoterCount() throws IOException {
    NavigableMap<Long, Integer> countsByIndex = new TreeMap<>(Map.of(0L, 0));
    Consumer<StoredLogEntry> collector =
        entry -> {
          if (entry.hasConfigurationEntry()) {
            countsByIndex.put(entry.getIndex(), entry.getConfigurationEntry().getPeersCount());
          }
        };
    for (SegmentFile segment : SegmentFile.listSegments(getLogDirectory())) {
      segment.readPrefix(collector);
    }
    try {
      collector.accept(parseConfiguration(readLatestSnapshot()));
    } catch (CorruptStateException e) {
      // Every term starts with a configuration entry, so the log usually has one.
    }
    return countsByIndex.lastEntry().getValue();
  }

  /** Returns the highest index of a snapshot or of a segment's start, or 0. Reads no file. */
  long findHighestNamedIndex() throws IOException {
    return LongStream.concat(
            SnapshotStore.listPositions(getSnapshotRoot()).stream().mapToLong(LogPosition::index),
            SegmentFile.listSegments(getLogDirectory()).stream().mapToLong(SegmentFile::startIndex))
        .max()
        .orElse(0);
  }

  /** Verifies the log without modifying it. */
  RaftLogRecovery readLog(LogPosition snapshotPosition) throws IOException {
    return new RaftLogRecovery(
        getLogDirectory(),
        snapshotPosition,
        AcknowledgmentFile.readPosition(getAcknowledgmentPath()));
  }

  Snapshot readLatestSnapshot() throws IOException {
    return Snapshot.read(
        SnapshotStore.getDirectory(
            getSnapshotRoot(), SnapshotStore.findLatestPosition(getSnapshotRoot())));
  }

  /** Computes the manifest that the latest snapshot lacks in format version 1. */
  Snapshot describeVersion1Snapshot() throws IOException {
    LogPosition position = SnapshotStore.findLatestPosition(getSnapshotRoot());
    Path directory = SnapshotStore.getDirectory(getSnapshotRoot(), position);
    return new Snapshot(
        directory,
        Snapshot.createManifest(
            position,
            findVersion1Configuration(position),
            CheckpointFiles.describeCheckpoint(directory)));
  }

  /** Returns the configuration entries of the snapshot and of the verified log. */
  List<StoredLogEntry.Configuration> readConfigurations(Snapshot snapshot) throws IOException {
    List<StoredLogEntry.Configuration> configurations = new ArrayList<>();
    Consumer<StoredLogEntry> collector =
        entry -> {
          if (entry.hasConfigurationEntry()) {
            configurations.add(entry.getConfigurationEntry());
          }
        };
    collector.accept(parseConfiguration(snapshot));
    readLog(snapshot.getPosition()).readEntries(collector);
    return configurations;
  }

  /** The leader names a joiner in a configuration only after it has caught up. */
  boolean wasPromoted(Snapshot snapshot, String memberId) throws IOException {
    return readConfigurations(snapshot).stream()
        .flatMap(configuration -> configuration.getPeersList().stream())
        .anyMatch(peer -> peer.getId().equals(memberId));
  }

  /** Returns the file whose presence means that this member ID must never vote again. */
  Path getRetirementMarker() {
    return root.resolve("retired");
  }

  boolean isRetired() throws IOException {
    return DurableFiles.exists(getRetirementMarker());
  }

  /** Verifies and repairs the files that Ratis is about to open on top of {@code snapshot}. */
  public AcknowledgmentFile prepareLog(Snapshot snapshot) throws IOException {
    RaftLogRecovery recovery = readLog(snapshot.getPosition());
    ByteString configuration = snapshot.manifest().getConfiguration();
    AcknowledgmentFile.Position stored = AcknowledgmentFile.readPosition(getAcknowledgmentPath());
    AcknowledgmentFile.Position recorded =
        requireNonNullElse(stored, new AcknowledgmentFile.Position(0, 0));
    // A failed write of Ratis leaves the vote file empty or outdated.
    long term =
        stored != null && DurableFiles.exists(getVoteFile()) && Files.size(getVoteFile()) == 0
            ? -1
            : readTerm(!configuration.isEmpty() || recovery.getLastIndex() > snapshot.getIndex());
    if (term < recorded.term()) {
      term = Math.max(recorded.term(), recovery.getLastTerm());
      rebuildVoteFile(term);
    }
    AcknowledgmentFile acknowledgments =
        new AcknowledgmentFile(
            getAcknowledgmentPath(),
            new AcknowledgmentFile.Position(
                recorded.term(), Math.min(recorded.index(), recovery.getLastIndex())));
    try {
      DurableFiles.createDirectories(getLogDirectory());
      recovery.repairFiles();
      // The configuration files of Ratis have no checksum. The snapshot and the log determine them.
      for (Path file : DurableFiles.listDirectory(getLogDirectory())) {
        if (file.getFileName().toString().startsWith("raft-meta.")) {
          Files.delete(file);
        }
      }
      if (!configuration.isEmpty()) {
        Files.write(getConfigurationFile(), configuration.toByteArray());
      }
      DurableFiles.sync(getLogDirectory());
      acknowledgments.advanceTo(term, recovery.getLastIndex());
      return acknowledgments;
    } catch (IOException e) {
      acknowledgments.close();
      throw e;
    }
  }

  /** The member has voted in no term above {@code term}, and casts no further vote in that one. */
  private void rebuildVoteFile(long term) throws IOException {
    DurableFiles.createDirectories(getLogDirectory());
    DurableFiles.replaceFile(
        getVoteFile(), ("term=" + term + "\nvotedFor=unknown\n").getBytes(UTF_8));
  }

  private long readTerm(boolean required) throws IOException {
    if (!required && Files.notExists(getVoteFile())) {
      return 0;
    }
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(getVoteFile())) {
      properties.load(input);
      if (!properties.containsKey("votedFor")) {
        throw new IllegalArgumentException("votedFor is absent");
      }
      return Long.parseLong(properties.getProperty("term", ""));
    } catch (NoSuchFileException | IllegalArgumentException e) {
      throw new CorruptStateException(
          getVoteFile() + " is missing or malformed: " + e.getMessage());
    }
  }

  private ByteString findVersion1Configuration(LogPosition position) throws IOException {
    Deque<StoredLogEntry> configurations = new ArrayDeque<>();
    readLog(position)
        .readEntries(
            entry -> {
              if (entry.hasConfigurationEntry() && entry.getIndex() <= position.index()) {
                configurations.add(entry);
              }
            });
    if (configurations.isEmpty() && DurableFiles.exists(getConfigurationFile())) {
      try {
        // The entry was purged. The last applied configuration is the closest committed one.
        StoredLogEntry applied =
            StoredLogEntry.parseFrom(Files.readAllBytes(getConfigurationFile()));
        configurations.add(
            applied.toBuilder().setIndex(Math.min(applied.getIndex(), position.index())).build());
      } catch (InvalidProtocolBufferException e) {
        throw new CorruptStateException(
            getConfigurationFile() + " is malformed: " + e.getMessage());
      }
    }
    return configurations.isEmpty() ? ByteString.EMPTY : configurations.getLast().toByteString();
  }

  private static StoredLogEntry parseConfiguration(Snapshot snapshot) throws IOException {
    return StoredLogEntry.parseFrom(snapshot.manifest().getConfiguration());
  }

  private Path getVoteFile() {
    return getLogDirectory().resolve("raft-meta");
  }

  private Path getConfigurationFile() {
    return getLogDirectory().resolve("raft-meta.conf");
  }

  Path getAcknowledgmentPath() {
    return root.resolve("acknowledged");
  }
}
