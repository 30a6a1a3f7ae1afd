package io.chainfs.storage.shard;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The shards of a node, as seen from one loop. Operations run on the loop of their shard, in the
 * order of their calls, and their futures complete on the caller's loop.
 */
public final class ShardSet {
  /** Runs on the loop of {@code shard}. */
  public interface Operation<T> {
    CompletableFuture<T> start(Shard shard) throws ChainFsException;
  }

  private final EventLoop callerLoop;
  private final List<Shard> shards;

  public ShardSet(EventLoop callerLoop, List<Shard> shards) {
    this.callerLoop = callerLoop;
    this.shards = shards;
  }

  public int getShardCount() {
    return shards.size();
  }

  public Shard getShardOfBlock(long blockId) {
    return shards.get(Shards.getShardIndex(blockId, shards.size()));
  }

  /** Completes with the shard of each replica that is present. */
  public CompletableFuture<Map<Long, Shard>> findShardsOfReplicas(List<Long> replicaIds) {
    return queryAll(
            shard ->
                replicaIds.stream()
                    .filter(replicaId -> shard.getStore().getReplica(replicaId) != null)
                    .toList())
        .thenApply(
            presentIds -> {
              Map<Long, Shard> shardsByReplicaId = new HashMap<>();
              for (int index = 0; index < shards.size(); index++) {
                for (long replicaId : presentIds.get(index)) {
                  shardsByReplicaId.put(replicaId, shards.get(index));
                }
              }
              return shardsByReplicaId;
            });
  }

  /** Every shard learns the deletion of an absent replica, so that none creates it later. */
  public CompletableFuture<Void> updateReplicas(UpdateReplicasRequest request) {
    return findShardsOfReplicas(request.getDeletedReplicaIdsList())
        .thenCompose(
            owners ->
                callAll(
                    shard ->
                        shard
                            .getCommands()
                            .updateReplicas(
                                request,
                                replicaId -> owners.getOrDefault(replicaId, shard) == shard)))
        .thenAccept(results -> {});
  }

  public <T> CompletableFuture<T> call(Shard shard, Operation<T> operation) {
    EventLoop shardLoop = shard.getNetwork().getEventLoop();
    if (shardLoop.equals(callerLoop)) {
      return startOperation(shard, operation);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    shardLoop.execute(
        () ->
            startOperation(shard, operation)
                .whenCompleteAsync(
                    (value, error) -> {
                      if (error == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(error);
                      }
                    },
                    callerLoop));
    return result;
  }

  public <T> CompletableFuture<List<T>> callAll(Operation<T> operation) {
    List<CompletableFuture<T>> results =
        shards.stream().map(shard -> call(shard, operation)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(completed -> results.stream().map(CompletableFuture::join).toList());
  }

  public <T> CompletableFuture<List<T>> queryAll(Function<Shard, T> query) {
    return callAll(shard -> CompletableFuture.completedFuture(query.apply(shard)));
  }

  public void runOnAll(Consumer<Shard> task) {
    queryAll(
        shard -> {
          task.accept(shard);
          return shard;
        });
  }

  private static <T> CompletableFuture<T> startOperation(Shard shard, Operation<T> operation) {
    try {
      return operation.start(shard);
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
