package io.chainfs.metadata.service.runtime;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.VersionRange;
import java.util.Map;

/**
 * What a release of the service supports. The committed feature level is the format version of the
 * log entries and of the state, so it is replicated, saved and restored with them.
 *
 * @param commandLevels the commands that need more than the lowest of {@code levels}
 */
public record FeatureSet(VersionRange levels, Map<Command.OperationCase, Integer> commandLevels) {
  public static final FeatureSet CURRENT =
      new FeatureSet(
          VersionRange.FEATURE_LEVELS,
          Map.of(
              Command.OperationCase.FORBID_CONTINUATION,
              3,
              Command.OperationCase.CREATE_STAGED,
              3,
              Command.OperationCase.FINISH_RESTORE,
              4,
              Command.OperationCase.RECORD_DIRECTORIES,
              4,
              Command.OperationCase.FINISH_DELETION,
              3,
              Command.OperationCase.PUBLISH,
              3,
              Command.OperationCase.RESUME,
              3,
              Command.OperationCase.DISCARD,
              3,
              Command.OperationCase.DECLARE_LOST,
              4,
              Command.OperationCase.APPEND_STAGED,
              5));

  /** A new cluster starts at the highest level, and an existing one keeps its own. */
  public int getLevel(StateSummary summary) {
    return summary.getTokenKey().isEmpty()
        ? levels.max()
        : Math.max(levels.min(), summary.getFormatVersion());
  }

  public int getRequiredLevel(Command command) {
    if (command.getStartRecovery().hasMaxStamp() || command.getAppend().hasMaxStamp()) {
      return FeatureLevel.LEVEL_5.getNumber();
    }
    return commandLevels.getOrDefault(command.getOperationCase(), levels.min());
  }
}
