package io.chainfs.storage.access;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.HistoryTerms;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the node may serve a request. It serves none before it has registered. All shards
 * share one instance, and only the control loop changes what it serves.
 */
public final class AccessControl {
  private final EventLoop loop;
  private final ReplicaStore store;
  private final long storageId;
  private long witnessedLogIndex;
  private long witnessedLogTerm;
  private boolean journalLost;
  private volatile ClusterReference cluster;
  private volatile boolean commandReceived;

  /** Null while the node does not serve. */
  private volatile @Nullable ThreadLocal<BlockTokens> tokens;

  public AccessControl(EventLoop loop, ReplicaStore store) {
    this.loop = loop;
    this.store = store;
    storageId = store.getStorageId();
    cluster = ClusterReference.parse(store.getClusterId());
    witnessedLogIndex = store.getWitnessedLogIndex();
    witnessedLogTerm = store.getWitnessedLogTerm();
    journalLost = store.isJournalLost();
  }

  /** Also replaces the keys of a node that serves. */
  public void startServing(List<ByteString> tokenKeys) {
    if (tokens == null || !tokens.get().getKeys().equals(tokenKeys)) {
      tokens = ThreadLocal.withInitial(() -> new BlockTokens(tokenKeys));
    }
  }

  public void stopServing() {
    tokens = null;
  }

  public void joinCluster(Authority authority) {
    cluster = ClusterReference.parse(ClusterReference.format(authority));
  }

  public synchronized long getWitnessedLogIndex() {
    return witnessedLogIndex;
  }

  /** Answered even before registration, because metadata members ask before they vote. */
  public synchronized Authority getWitnessedHistory() {
    return Authority.newBuilder()
        .setClusterId(cluster.name())
        .setClusterUuid(cluster.uuid())
        .setStorageId(storageId)
        .setLogIndex(witnessedLogIndex)
        .setLogTerm(witnessedLogTerm)
        .setJournalLost(journalLost)
        .setFeatureLevel(VersionRange.FEATURE_LEVELS.max())
        .build();
  }

  public synchronized void witnessHistory(Authority authority) {
    if (authority.getLogIndex() > witnessedLogIndex) {
      witnessedLogIndex = authority.getLogIndex();
      witnessedLogTerm = authority.getLogTerm();
    }
  }

  public static void checkFeatureLevel(Authority authority) throws ChainFsException {
    if (authority.getFeatureLevel() > VersionRange.FEATURE_LEVELS.max()) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the cluster has featureLevel=%d, but this release supports featureLevel=%s"
              .formatted(authority.getFeatureLevel(), VersionRange.FEATURE_LEVELS));
    }
  }

  /** Returns how many bytes of the block the peer may read. */
  public long checkRead(PeerIdentity peer, long blockId, ByteString token) throws ChainFsException {
    BlockTokens verifier = checkServing();
    return peer.role() == Role.NODE
        ? Long.MAX_VALUE
        : verifier
            .bindToUser(peer.name())
            .verifyReadToken(token, blockId, loop.currentTimeMillis());
  }

  public void checkLengthQuery(PeerIdentity peer, long blockId, ByteString token)
      throws ChainFsException {
    BlockTokens verifier = checkServing();
    if (peer.role() != Role.NODE) {
      verifier
          .bindToUser(peer.name())
          .verifyLengthQueryToken(token, blockId, loop.currentTimeMillis());
    }
  }

  /** Checks that the peer may fill this node's replica of the pipeline up to {@code length}. */
  public void checkWrite(PeerIdentity peer, Pipeline pipeline, int memberIndex, long length)
      throws ChainFsException {
    BlockTokens verifier = checkServing();
    if (peer.role() != Role.NODE) {
      verifier.bindToUser(peer.name()).verifyPipeline(pipeline, loop.currentTimeMillis());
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

  /** Also decides the leader's probes, so a node without its journal counts as down. */
  public void checkCommand(Authority authority) throws ChainFsException {
    checkServing();
    if (!store.isJournalAvailable()) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "the journal directory of storageId=" + storageId + " is unavailable");
    }
    checkIdentity(authority);
  }

  /** Checks that the request is meant for this node, which need not be registered. */
  public void checkIdentity(Authority authority) throws ChainFsException {
    checkCluster(authority);
    checkAddressee(authority.getStorageId());
    commandReceived = true;
  }

  /** Returns whether the leader has reached this process at its advertised address. */
  public boolean hasReceivedCommand() {
    return commandReceived;
  }

  public ClusterReference getCluster() {
    return cluster;
  }

  public void checkCluster(Authority authority) throws ChainFsException {
    if (!getCluster().matches(authority)) {
      throw new ChainFsException(
          ErrorCode.WRONG_CLUSTER,
          "the node belongs to cluster %s, the metadata service to cluster %s"
              .formatted(
                  ClusterReference.format(getWitnessedHistory()),
                  ClusterReference.format(authority)));
    }
    checkFeatureLevel(authority);
  }

  /**
   * Must pass before the node deletes or truncates anything. A history that does not visibly
   * continue the witnessed one is refused until its leader has accepted a heartbeat.
   */
  public synchronized void checkHistory(Authority authority) throws ChainFsException {
    int witnessedId = HistoryTerms.getHistoryId(witnessedLogTerm);
    int historyId = HistoryTerms.getHistoryId(authority.getLogTerm());
    if (witnessedId != 0
        && witnessedId != historyId
        && (witnessedId != authority.getPreviousHistoryId()
            || witnessedLogIndex > authority.getPreviousHistoryIndex())) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "historyId=%d does not continue witnessedHistoryId=%d at witnessedLogIndex=%d"
              .formatted(historyId, witnessedId, witnessedLogIndex));
    }
    adoptHistory(authority);
  }

  /** Accepts the history of a leader that has found the witnessed entry in its own. */
  public synchronized void adoptHistory(Authority authority) throws ChainFsException {

    if (authority.getLogIndex() < witnessedLogIndex) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "logIndex=%d is below witnessedLogIndex=%d"
              .formatted(authority.getLogIndex(), witnessedLogIndex));
    }
    witnessHistory(authority);
    journalLost = false;
  }

  public BlockTokens checkServing() throws ChainFsException {
    ThreadLocal<BlockTokens> currentTokens = tokens;
    if (currentTokens == null) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "storageId=" + storageId + " is not registered");
    }
    return currentTokens.get();
  }

  private void checkAddressee(long addresseeId) throws ChainFsException {
    if (addresseeId != storageId) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "a request for storageId=%d reached storageId=%d".formatted(addresseeId, storageId));
    }
  }
}
