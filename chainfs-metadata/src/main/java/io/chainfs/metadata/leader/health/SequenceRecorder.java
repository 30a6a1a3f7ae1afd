package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.NodeSequence;
import io.chainfs.metadata.message.RecordSequencesCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Commits the sequence numbers from heartbeats, which the rollback check compares against. */
final class SequenceRecorder {
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

  private final LeaderRuntime runtime;
  private final Map<Long, NodeSequence> changedSequences = new LinkedHashMap<>();

  SequenceRecorder(LeaderRuntime runtime) {
    this.runtime = runtime;
    runtime.schedulePeriodic(COMMIT_INTERVAL, this::commitSequences);
  }

  void recordSequence(NodeRecord node, long durableSequence) {
    NodeSequence queued =
        changedSequences.getOrDefault(node.getStorageId(), NodeSequence.getDefaultInstance());
    if (durableSequence > Math.max(node.getDurableSequence(), queued.getDurableSequence())) {
      changedSequences.put(
          node.getStorageId(),
          NodeSequence.newBuilder()
              .setStorageId(node.getStorageId())
              .setBootId(node.getBootId())
              .setDurableSequence(durableSequence)
              .build());
    }
  }

  /** After a failure, the next heartbeats queue the values again. */
  private void commitSequences() {
    if (!changedSequences.isEmpty()) {
      runtime.propose(
          Command.newBuilder()
              .setRecordSequences(
                  RecordSequencesCommand.newBuilder().addAllSequences(changedSequences.values())),
          RequestClass.MEMBERSHIP);
      changedSequences.clear();
    }
  }
}
