package io.chainfs.storage.command;

import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Examines all replicas of one shard for a restore, one page per task of its event loop. */
public final class ReplicaSurvey {
  private static final int PAGE_SIZE = 1024;

  private final EventLoop loop;
  private final ReplicaStore store;
  private final Set<Long> blockIds;
  private final SurveyNodeResponse.Builder response = SurveyNodeResponse.newBuilder();
  private final CompletableFuture<SurveyNodeResponse> result = new CompletableFuture<>();

  private ReplicaSurvey(EventLoop loop, ReplicaStore store, Set<Long> blockIds) {
    this.loop = loop;
    this.store = store;
    this.blockIds = blockIds;
  }

  /** Completes with the fields of the response that describe replicas and directories. */
  public static CompletableFuture<SurveyNodeResponse> surveyReplicas(
      EventLoop loop, ReplicaStore store, Set<Long> blockIds) {
    ReplicaSurvey survey = new ReplicaSurvey(loop, store, blockIds);
    survey.scanPage(0);
    return survey.result;
  }

  private void scanPage(long startAfterReplicaId) {
    List<Replica> page = store.listReplicas(startAfterReplicaId, PAGE_SIZE);
    page.forEach(this::addReplica);
    if (page.size() < PAGE_SIZE) {
      // No replica has the ID 0, and the store proves an absence unless a directory has failed.
      result.complete(response.setDirectoryFailed(!store.isReplicaMissing(0)).build());
    } else {
      loop.execute(() -> scanPage(page.get(PAGE_SIZE - 1).getReplicaId()));
    }
  }

  private void addReplica(Replica replica) {
    response.setMaxIdentifier(
        Math.max(
            Math.max(response.getMaxIdentifier(), replica.getReplicaId()),
            replica.isSealed() ? 0 : replica.getStamp()));
    response.setMaxBlockId(
        Math.max(response.getMaxBlockId(), BlockIds.getOriginalId(replica.getBlockId())));
    if (blockIds.contains(replica.getBlockId())) {
      response.addReplicas(
          ReplicaTable.createReport(replica).toBuilder()
              .setLength(replica.isSealed() ? replica.getLength() : replica.getDurableLength()));
      if (!replica.hasProvableLength()) {
        response.addTruncatedReplicaIds(replica.getReplicaId());
      }
    }
  }
}
