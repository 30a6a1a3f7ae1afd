package io.chainfs.metadata.log.directory;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state from which a member is restored: a checkpoint and the log entries that follow it.
 *
 * @param lastTerm the term of the last log entry, or 0 for a backup
 */
public record RestoreSource(
    String clusterId,
    Path checkpointDirectory,
    List<CheckpointFile> checkpointFiles,
    Map<Long, ByteString> entriesByIndex,
    long lastTerm) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreSource.class);

  public RestoreSource(
      String clusterId,
      Path checkpointDirectory,
      List<CheckpointFile> checkpointFiles,
      Map<Long, ByteString> entriesByIndex) {
    this(clusterId, checkpointDirectory, checkpointFiles, entriesByIndex, 0);
  }

  public static boolean isMemberDirectory(Path directory) throws IOException {
    return DurableFiles.exists(directory.resolve(MemberDirectory.IDENTITY_FILE_NAME));
  }

  /**
   * Reads the directory of a stopped member without modifying it. The whole log is included,
   * because the member cannot know which of its last entries were committed. If the current member
   * ID has not caught up, reads the previous one. That may be retired, because the peer that
   * rejected it may itself have run on an old directory.
   */
  public static RestoreSource readMemberDirectory(Path directory) throws IOException {
    checkStopped(directory);
    MemberIdentity identity =
        MemberIdentity.read(directory.resolve(MemberDirectory.IDENTITY_FILE_NAME));
    return readIncarnation(directory, identity);
  }

  private static RestoreSource readIncarnation(Path directory, MemberIdentity identity)
      throws IOException {
    IncarnationFiles files = MemberDirectory.getFiles(directory, identity);
    Snapshot snapshot =
        identity.formatVersion() == 1
            ? files.describeVersion1Snapshot()
            : files.readLatestSnapshot();
    RaftLogRecovery log = files.readLog(snapshot.getPosition());
    if ((identity.origin() == MemberIdentity.Origin.JOINER
            && !files.wasPromoted(snapshot, identity.memberId()))
        || log.getLastIndex() < identity.foundingIndex()) {
      MemberIdentity predecessor =
          MemberDirectory.findPredecessor(directory, identity, /* includeRetired= */ true);
      if (predecessor == null) {
        throw new IOException(
            "%s was never complete: memberId=%s had not caught up with its group; restore from another member or from a backup"
                .formatted(directory, identity.memberId()));
      }
      return readIncarnation(directory, predecessor);
    }
    if (files.isRetired()) {
      LOG.warn(
          "memberId={} is retired, so another member may have a more recent log; see {}",
          identity.memberId(),
          files.getRetirementMarker());
    }
    Map<Long, ByteString> entries = new TreeMap<>();
    log.readEntries(
        entry -> {
          if (entry.getIndex() > snapshot.getIndex() && entry.hasStateMachineLogEntry()) {
            entries.put(entry.getIndex(), entry.getStateMachineLogEntry().getLogData());
          }
        });
    // An empty entry only starts the digest.
    entries.values().removeIf(ByteString::isEmpty);
    return new RestoreSource(
        identity.clusterId(),
        snapshot.directory(),
        snapshot.manifest().getFilesList(),
        entries,
        log.getLastTerm());
  }

  private static void checkStopped(Path directory) throws IOException {
    Path lockFile = directory.resolve(MemberDirectory.LOCK_FILE_NAME);
    if (DurableFiles.exists(lockFile)) {
      try (FileChannel channel = FileChannel.open(lockFile)) {
        if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
          throw new IOException(directory + " is in use by another process");
        }
      }
    }
  }
}
