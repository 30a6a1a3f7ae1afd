package io.chainfs.metadata.service.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.HistoryTerms;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.Authority;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a {@link LeaderServices} may use during one leadership, on the event loop. When the
 * leadership ends, the leader is closed first; then pending and later futures fail with {@code
 * NOT_LEADER}.
 */
public interface LeaderContext extends JobContext {
  @Override
  StateView getView();

  ManagementLoopContext getManagement();

  MeterRegistry getMeterRegistry();

  String getClusterId();

  /** Returns the term of the last applied entry. */
  long getAppliedTerm();

  /** Returns an empty string until the cluster's first log entry is applied. */
  default String getClusterUuid() {
    return ClusterIdentity.getUuid(getView().getSummary());
  }

  ByteString generateTokenKey();

  String getLeaderAddress();

  List<String> getMemberAddresses();

  /** Serves one of {@code MethodPolicies.listLeaderMethods} for the rest of this leadership. */
  <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler);

  /** Completes once the view reflects every operation that finished before this call. */
  CompletableFuture<Void> awaitReadBarrier(RequestClass requestClass);

  /** Reports a committed index that a storage node has seen. A leader behind it stops. */
  void reportWitnessedIndex(long logIndex, String witness);

  /** Stops this member, because a storage node has seen another entry at an applied index. */
  void reportForkedHistory(long logIndex, String witness);

  /** Returns whether the log derives from a copied directory, and may lack committed entries. */
  boolean isLogFromCopy();

  /** Ends {@link #isLogFromCopy}, because no storage node has seen a later entry. */
  void confirmCopiedLog();

  /** Returns whether this process has followed a leader whose log the nodes had confirmed. */
  boolean hasFollowedConfirmedLeader();

  /** Lets the followers learn that the nodes have confirmed this leader's log. */
  void announceConfirmedLog();

  @Override
  default Authority createAuthority(long storageId) {
    StateSummary summary = getView().getSummary();
    return Authority.newBuilder()
        .setClusterId(getClusterId())
        .setClusterUuid(getClusterUuid())
        .setLogIndex(getView().getAppliedIndex())
        .setLogTerm(HistoryTerms.encodeLogTerm(getAppliedTerm(), summary.getHistoryId()))
        .setPreviousHistoryId(summary.getPreviousHistoryId())
        .setPreviousHistoryIndex(summary.getPreviousHistoryIndex())
        .setFeatureLevel(summary.getFormatVersion())
        .setStorageId(storageId)
        .build();
  }
}
