package io.chainfs.metadata.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;

/** The state from which a member is restored: a checkpoint and the log entries that follow it. */
public record RestoreSource(
    String clusterId, List<Path> checkpointFiles, Map<Long, ByteString> entriesByIndex) {
  public static boolean isMemberDirectory(Path directory) {
    return Files.exists(directory.resolve(MemberDirectory.IDENTITY_FILE_NAME));
  }

  /**
   * Reads the directory of a stopped member. The whole log is included, because the member cannot
   * know which of its last entries were committed.
   */
  public static RestoreSource readMemberDirectory(Path path) throws IOException {
    try (MemberDirectory directory =
        MemberDirectory.open(Settings.of(Map.of(GroupSettings.DIRECTORY.key(), path.toString())))) {
      MemberIdentity identity = requireNonNull(directory.readIdentity());
      SnapshotStore snapshots = directory.openSnapshots(identity);
      TermIndex position = snapshots.getLatest().getTermIndex();
      Path logDirectory = RaftNode.getLogDirectory(directory.getRaftDirectory(identity));
      RaftLogRecovery.recover(logDirectory, position.getIndex());
      return new RestoreSource(
          identity.clusterId(),
          DurableFiles.listDirectory(snapshots.getDirectory(position)),
          RaftLogRecovery.readEntries(logDirectory, position.getIndex()));
    }
  }
}
