package io.chainfs.storage.node;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether the node may serve a request. It serves none before it has registered. */
final class AccessControl {
  private final EventLoop loop;
  private final ReplicaStore store;
  private @Nullable BlockTokens tokens;
  private long witnessedLogIndex;
  private long witnessedLogTerm;

  AccessControl(EventLoop loop, ReplicaStore store) {
    this.loop = loop;
    this.store = store;
    witnessedLogIndex = store.getWitnessedLogIndex();
    witnessedLogTerm = store.getWitnessedLogTerm();
  }

  /** Also replaces the keys of a node that serves. */
  void startServing(List<ByteString> tokenKeys) {
    if (tokens == null || !tokens.getKeys().equals(tokenKeys)) {
      tokens = new BlockTokens(tokenKeys);
    }
  }

  void stopServing() {
    tokens = null;
  }

  long getWitnessedLogIndex() {
    return witnessedLogIndex;
  }

  long getWitnessedLogTerm() {
    return witnessedLogTerm;
  }

  void witnessHistory(Authority authority) {
    if (authority.getLogIndex() > witnessedLogIndex) {
      witnessedLogIndex = authority.getLogIndex();
      witnessedLogTerm = authority.getLogTerm();
    }
  }

  static void checkFeatureLevel(Authority authority) throws ChainFsException {
    if (authority.getFeatureLevel() > VersionRange.FEATURE_LEVELS.max()) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the cluster has featureLevel=%d, but this release supports featureLevel=%s"
              .formatted(authority.getFeatureLevel(), VersionRange.FEATURE_LEVELS));
    }
  }

  void checkRead(PeerIdentity peer, long blockId, ByteString token) throws ChainFsException {
    BlockTokens verifier = checkServing();
    if (peer.role() != Role.NODE) {
      verifier.verifyReadToken(token, blockId, loop.currentTimeMillis());
    }
  }

  /** Checks that the peer may fill this node's replica of the pipeline up to {@code length}. */
  void checkWrite(PeerIdentity peer, Pipeline pipeline, int memberIndex, long length)
      throws ChainFsException {
    BlockTokens verifier = checkServing();
    if (peer.role() != Role.NODE) {
      verifier.verifyPipeline(pipeline, loop.currentTimeMillis());
    }
    if (pipeline.getMembersCount() != Limits.REPLICA_COUNT
        || memberIndex < 0
        || memberIndex >= Limits.REPLICA_COUNT
        || length < 0
        || length > pipeline.getCapacity()
        || pipeline.getCapacity() > Limits.MAX_BLOCK_BYTES
        || pipeline.getMembers(memberIndex).getReplicaId() <= 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid pipeline: memberCount=%d memberIndex=%d length=%d capacity=%d"
              .formatted(pipeline.getMembersCount(), memberIndex, length, pipeline.getCapacity()));
    }
    checkAddressee(pipeline.getMembers(memberIndex).getStorageId());
  }

  void checkCommand(Authority authority) throws ChainFsException {
    checkServing();
    checkCluster(authority);
    checkAddressee(authority.getStorageId());
  }

  ClusterReference getCluster() {
    return ClusterReference.parse(store.getClusterId());
  }

  void checkCluster(Authority authority) throws ChainFsException {
    if (!getCluster().matches(authority)) {
      throw new ChainFsException(
          ErrorCode.WRONG_CLUSTER,
          "the node belongs to cluster %s, the metadata service to cluster %s"
              .formatted(store.getClusterId(), ClusterReference.format(authority)));
    }
    checkFeatureLevel(authority);
  }

  /** Must pass before the node deletes or truncates anything. */
  void checkHistory(Authority authority) throws ChainFsException {
    if (authority.getLogIndex() < witnessedLogIndex) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "logIndex=%d is below witnessedLogIndex=%d"
              .formatted(authority.getLogIndex(), witnessedLogIndex));
    }
    witnessHistory(authority);
  }

  BlockTokens checkServing() throws ChainFsException {
    if (tokens == null) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "storageId=" + store.getStorageId() + " is not registered");
    }
    return tokens;
  }

  private void checkAddressee(long storageId) throws ChainFsException {
    if (storageId != store.getStorageId()) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "a request for storageId=%d reached storageId=%d"
              .formatted(storageId, store.getStorageId()));
    }
  }
}
