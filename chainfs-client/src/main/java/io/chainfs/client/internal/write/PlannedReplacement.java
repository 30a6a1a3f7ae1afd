package io.chainfs.client.internal.write;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PrecopyReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Prepares the replacement of members that still work, so that the writer hardly stalls. */
final class PlannedReplacement {
  /** Copying a shorter prefix takes no longer than the extra round trip. */
  private static final long MIN_PRECOPY_BYTES = 16 << 10;

  private static final Duration PRECOPY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final WriteContext context;
  private boolean running;
  private long nextAttemptNanos;

  PlannedReplacement(WriteContext context) {
    this.context = context;
    nextAttemptNanos = context.loop().nanoTime();
  }

  boolean isRunning() {
    return running;
  }

  boolean isDue(PipelineStream stream) {
    return stream.hasLeavingMembers()
        && !running
        && context.loop().nanoTime() - nextAttemptNanos >= 0;
  }

  /** Returns the members to replace, which the next allocation avoids. */
  List<ReplicaLocation> start(PipelineStream stream) {
    running = true;
    List<ReplicaLocation> leavingMembers = stream.takeLeavingMembers();
    leavingMembers.forEach(context.suspects()::addNode);
    return leavingMembers;
  }

  /** Copies the prefix to the new members, and completes with whether to switch to the pipeline. */
  CompletableFuture<Boolean> prepare(
      Pipeline pipeline, List<ReplicaLocation> leavingMembers, long length) {
    if (leavingMembers.stream()
        .allMatch(member -> containsNode(pipeline.getMembersList(), member))) {
      return CompletableFuture.completedFuture(finish(false));
    }
    CompletableFuture<?>[] copies =
        IntStream.range(0, pipeline.getMembersCount())
            .filter(
                index ->
                    length >= MIN_PRECOPY_BYTES
                        && !containsNode(pipeline.getSourcesList(), pipeline.getMembers(index)))
            .mapToObj(index -> copyPrefix(pipeline, index, length))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(copies).handle((copied, error) -> finish(error == null));
  }

  boolean finish(boolean prepared) {
    running = false;
    nextAttemptNanos = context.loop().nanoTime() + RETRY_DELAY.toNanos();
    return prepared;
  }

  private CompletableFuture<Empty> copyPrefix(Pipeline pipeline, int memberIndex, long length) {
    ReplicaLocation member = pipeline.getMembers(memberIndex);
    PrecopyReplicaRequest request =
        PrecopyReplicaRequest.newBuilder()
            .setPipeline(pipeline)
            .setMemberIndex(memberIndex)
            .setLength(length)
            .build();
    return context
        .rpc()
        .call(member.getAddress(), StorageMethods.PRECOPY_REPLICA, request, PRECOPY_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                context.suspects().addNode(member);
              }
            });
  }

  private static boolean containsNode(List<ReplicaLocation> locations, ReplicaLocation node) {
    return locations.stream().anyMatch(location -> location.getStorageId() == node.getStorageId());
  }
}
