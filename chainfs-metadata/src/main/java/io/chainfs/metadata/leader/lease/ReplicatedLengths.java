package io.chainfs.metadata.leader.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaLength;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a length of an open block that covers every earlier flush, and that all three members hold.
 * A reader's length has only the first property, and a follower's only the second.
 */
public final class ReplicatedLengths {
  private final MemberQueries queries;

  public ReplicatedLengths(RecoveryContext context) {
    queries = new MemberQueries(context);
  }

  /** Makes one attempt. The result is empty if the answers prove no such length. */
  public CompletableFuture<OptionalLong> queryLength(BlockRecord block) {
    List<ReplicaRecord> members = Blocks.getValidReplicas(block);
    // The head usually knows, because its ack follows those of the others.
    return queryMembers(block, members.stream().limit(1).toList())
        .thenCompose(
            length -> length.isPresent() ? completedFuture(length) : queryMembers(block, members));
  }

  static OptionalLong decideLength(List<ReplicaLength> answers) {
    boolean complete = answers.size() == Limits.REPLICA_COUNT;
    // One certain answer covers every flush. Uncertain ones do so only together.
    OptionalLong flushBound =
        answers.stream()
            .filter(answer -> answer.getSealed() || !answer.getRestarted())
            .mapToLong(ReplicaLength::getLength)
            .min();
    if (flushBound.isEmpty() && complete) {
      flushBound = answers.stream().mapToLong(ReplicaLength::getLength).max();
    }
    long replicatedLength =
        Math.max(
            complete ? answers.stream().mapToLong(ReplicaLength::getLength).min().orElseThrow() : 0,
            answers.stream()
                .filter(ReplicaLength::getReplicated)
                .mapToLong(ReplicaLength::getLength)
                .max()
                .orElse(0));
    return flushBound.isPresent() && replicatedLength >= flushBound.getAsLong()
        ? OptionalLong.of(replicatedLength)
        : OptionalLong.empty();
  }

  private CompletableFuture<OptionalLong> queryMembers(
      BlockRecord block, List<ReplicaRecord> members) {
    List<ReplicaLength> answers = new ArrayList<>();
    return CompletableFuture.allOf(
            members.stream()
                .map(
                    member ->
                        queries
                            .queryMember(block, member)
                            .thenAccept(
                                result ->
                                    result
                                        .filter(
                                            answer ->
                                                !answer.getLost()
                                                    && answer.getLength() >= block.getLength())
                                        .ifPresent(answers::add)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> decideLength(answers));
  }
}
