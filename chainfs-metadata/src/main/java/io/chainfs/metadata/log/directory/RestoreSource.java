package io.chainfs.metadata.log.directory;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The state from which a member is restored: a checkpoint and the log entries that follow it. */
public record RestoreSource(
    String clusterId,
    Path checkpointDirectory,
    List<CheckpointFile> checkpointFiles,
    Map<Long, ByteString> entriesByIndex) {

  public static boolean isMemberDirectory(Path directory) {
    return Files.exists(directory.resolve(MemberDirectory.IDENTITY_FILE_NAME));
  }

  /**
   * Reads the directory of a stopped member without modifying it. The whole log is included,
   * because the member cannot know which of its last entries were committed.
   */
  public static RestoreSource readMemberDirectory(Path directory) throws IOException {
    checkStopped(directory);
    MemberIdentity identity =
        MemberIdentity.read(directory.resolve(MemberDirectory.IDENTITY_FILE_NAME));
    IncarnationFiles files = MemberDirectory.getFiles(directory, identity);
    Snapshot snapshot =
        identity.formatVersion() == 1
            ? files.describeVersion1Snapshot()
            : files.readLatestSnapshot();
    RaftLogRecovery log = files.readLog(snapshot.getTermIndex());
    List<LogEntryProto> configurations = new ArrayList<>();
    configurations.add(
        LogEntryProto.parseFrom(snapshot.manifest().getConfiguration().toByteArray()));
    Map<Long, ByteString> entries = new TreeMap<>();
    log.readEntries(
        entry -> {
          if (entry.hasConfigurationEntry()) {
            configurations.add(entry);
          } else if (entry.getIndex() > snapshot.getIndex() && entry.hasStateMachineLogEntry()) {
            entries.put(
                entry.getIndex(),
                ByteString.copyFrom(
                    entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer()));
          }
        });
    // An empty entry only starts the digest.
    entries.values().removeIf(ByteString::isEmpty);
    // The leader names a joiner in a configuration only after it has caught up.
    boolean promoted =
        configurations.stream()
            .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
            .anyMatch(peer -> peer.getId().toStringUtf8().equals(identity.memberId()));
    if ((identity.origin() == MemberIdentity.Origin.JOINER && !promoted)
        || log.getLastIndex() < identity.foundingIndex()) {
      throw new IOException(
          "%s was never complete: memberId=%s had not caught up with its group; restore from another member or from a backup"
              .formatted(directory, identity.memberId()));
    }
    return new RestoreSource(
        identity.clusterId(), snapshot.directory(), snapshot.manifest().getFilesList(), entries);
  }

  private static void checkStopped(Path directory) throws IOException {
    Path lockFile = directory.resolve(MemberDirectory.LOCK_FILE_NAME);
    if (Files.exists(lockFile)) {
      try (FileChannel channel = FileChannel.open(lockFile)) {
        if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
          throw new IOException(directory + " is in use by another process");
        }
      }
    }
  }
}
