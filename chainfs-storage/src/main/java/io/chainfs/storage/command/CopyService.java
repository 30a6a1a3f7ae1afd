package io.chainfs.storage.command;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.copy.ReplicaCopy;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the copies that the leader commands on one shard, and reports their progress. */
public final class CopyService {
  private record RunningCopy(
      CopyReplicaRequest request,
      Replica replica,
      ReplicaCopy copy,
      List<CompletableFuture<CopyReplicaResponse>> waiters) {}

  private final EventLoop loop;
  private final AccessControl access;
  private final ReplicaTable replicas;
  private final ReplicaCopier copier;
  private final Map<Long, RunningCopy> copiesByReplicaId = new HashMap<>();

  public CopyService(
      EventLoop loop, AccessControl access, ReplicaTable replicas, ReplicaCopier copier) {
    this.loop = loop;
    this.access = access;
    this.replicas = replicas;
    this.copier = copier;
  }

  public CompletableFuture<CopyReplicaResponse> copyReplica(CopyReplicaRequest request)
      throws ChainFsException {
    access.checkCommand(request.getAuthority());
    long length = request.getLength();
    long replicaId = request.getReplicaId();
    if (length < 0 || length > Limits.MAX_BLOCK_BYTES || replicaId <= 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid copy: replicaId=%d length=%d".formatted(replicaId, length));
    }
    RunningCopy running = copiesByReplicaId.get(replicaId);
    if (running != null && request.getStamp() < running.request.getStamp()) {
      throw new ChainFsException(
          ErrorCode.STALE_STAMP,
          "stamp=%d is superseded by a copy to replicaId=%d"
              .formatted(request.getStamp(), replicaId));
    }
    if (running != null
        && request.getStamp() == running.request.getStamp()
        && length == running.request.getLength()) {
      return awaitProgress(running, request.getWaitMillis());
    }
    // A new replica has stamp 0 until it is complete, so it answers no reader before then.
    Replica replica = replicas.getOrCreate(replicaId, request.getBlockId(), 0);
    if (replica.isSealed() && replica.getLength() == length) {
      return replica.sync().thenApply(synced -> CopyReplicaResponse.getDefaultInstance());
    }
    return awaitProgress(startCopy(request, replica), request.getWaitMillis());
  }

  private RunningCopy startCopy(CopyReplicaRequest request, Replica replica)
      throws ChainFsException {
    // A fenced member has the request's stamp already, and must accept it.
    replicas.supersede(replica, request.getStamp() + 1);
    long sourceStamp =
        request.getSourceStamp() == 0 ? request.getStamp() : request.getSourceStamp();
    var task =
        new ReplicaCopy.Task(replica, request.getSourcesList(), sourceStamp, request.getLength());
    ReplicaCopy copy;
    if (request.getRepair()) {
      copy = request.getUrgent() ? copier.copyForUrgentRepair(task) : copier.copyForRepair(task);
    } else {
      copy = copier.copyForRecovery(task);
    }
    replicas.activate(replica).setAppender(copy);
    RunningCopy running = new RunningCopy(request, replica, copy, new ArrayList<>());
    copiesByReplicaId.put(request.getReplicaId(), running);
    copy.getResult()
        .thenCompose(copied -> completeReplica(request, replica))
        .whenComplete(
            loop.guardCallback(
                (synced, error) -> {
                  copiesByReplicaId.remove(request.getReplicaId(), running);
                  for (CompletableFuture<CopyReplicaResponse> waiter :
                      List.copyOf(running.waiters)) {
                    if (error == null) {
                      waiter.complete(CopyReplicaResponse.getDefaultInstance());
                    } else {
                      waiter.completeExceptionally(
                          describeFailure(running, ChainFsException.from(error)));
                    }
                  }
                }));
    return running;
  }

  private CompletableFuture<Void> completeReplica(CopyReplicaRequest request, Replica replica) {
    if (request.getRepair()) {
      return replicas
          .sealReplica(replica.getReplicaId(), request.getLength())
          .thenCompose(result -> replica.sync());
    }
    replica.adoptStamp(request.getStamp());
    return replica.sync();
  }

  private static ChainFsException describeFailure(RunningCopy running, ChainFsException error) {
    return running.request.getSourceStamp() != 0 && running.copy.hasUnreadableRange()
        ? new ChainFsException(ErrorCode.CHECKSUM_MISMATCH, error.toResponse().getMessage())
        : error;
  }

  /** A leader of 0.4.0 sets no {@code waitMillis}, and waits for the end of the copy. */
  private CompletableFuture<CopyReplicaResponse> awaitProgress(
      RunningCopy running, int waitMillis) {
    CompletableFuture<CopyReplicaResponse> waiter = new CompletableFuture<>();
    running.waiters.add(waiter);
    if (waitMillis > 0) {
      EventLoop.Timer timer =
          loop.schedule(
              Duration.ofMillis(Math.min(waitMillis, Limits.MAX_WAIT_MILLIS)),
              () -> {
                waiter.complete(
                    CopyReplicaResponse.newBuilder()
                        .setRunning(true)
                        .setCopiedLength(running.replica.getLength())
                        .setThrottled(running.copy.isThrottled())
                        .build());
                running.waiters.removeIf(CompletableFuture::isDone);
              });
      waiter.whenComplete((response, error) -> timer.cancel());
    }
    return waiter;
  }
}
