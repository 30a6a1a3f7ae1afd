package io.chainfs.metadata.leader.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower that cannot reach every member of an open block which bytes all three hold. The
 * proof is the writer's acked length, or else the members' answers to the leader.
 */
public final class FollowerLengthService {
  private final LeaderRuntime runtime;
  private final ReplicatedLengths replicatedLengths;

  /** A writer without a chain repeats its request, so a new leader learns these again. */
  private final Map<Long, Map<Long, Long>> ackedLengthsByFileAndBlockId = new HashMap<>();

  public FollowerLengthService(RecoveryContext context) {
    runtime = context.runtime();
    replicatedLengths = new ReplicatedLengths(context);
  }

  public void registerHandlers() {
    runtime
        .getContext()
        .register(NamespaceMethods.GET_REPLICATED_LENGTH, (peer, request) -> queryLength(request));
  }

  /** Records the {@code ackedLength} of a request in which the lease holder asks for a pipeline. */
  public void recordAckedLength(BlockRecord block, long ackedLength) {
    Map<Long, Long> lengthsByBlockId =
        ackedLengthsByFileAndBlockId.computeIfAbsent(block.getFileId(), unused -> new HashMap<>());
    lengthsByBlockId.keySet().removeIf(blockId -> !isOpen(runtime.getView().getBlock(blockId)));
    lengthsByBlockId.merge(block.getBlockId(), ackedLength, Math::max);
  }

  public void removeFile(long fileId) {
    ackedLengthsByFileAndBlockId.remove(fileId);
  }

  private CompletableFuture<ReplicaLength> queryLength(RecordVisibleLengthRequest request)
      throws ChainFsException {
    long blockId = request.getBlockId();
    new BlockTokens(runtime.getView().getSummary().getTokenKey())
        .verifyLength(blockId, request.getAnswer());
    BlockRecord block = runtime.getView().getBlock(blockId);
    // The writer and the members of a restored block may belong to the discarded history.
    if (block == null
        || block.getSealed()
        || Blocks.isRestored(block, runtime.getView().getSummary())) {
      return completedFuture(ReplicaLength.getDefaultInstance());
    }
    long maxLength = request.getAnswer().getLength();
    long ackedLength =
        ackedLengthsByFileAndBlockId
            .getOrDefault(block.getFileId(), Map.of())
            .getOrDefault(blockId, 0L);
    CompletableFuture<Long> provenLength =
        ackedLength >= maxLength
            ? completedFuture(ackedLength)
            : replicatedLengths
                .queryLength(block)
                .thenApply(length -> Math.max(ackedLength, length.orElse(0)));
    return provenLength.thenApply(
        length ->
            ReplicaLength.newBuilder()
                .setLength(Math.min(length, maxLength))
                .setStamp(block.getStamp())
                .setReplicated(true)
                .build());
  }

  private static boolean isOpen(@Nullable BlockRecord block) {
    return block != null && !block.getSealed();
  }
}
