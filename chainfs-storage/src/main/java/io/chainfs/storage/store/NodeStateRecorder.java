package io.chainfs.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.log.RecordHandler;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.replica.NodeState;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the node's state in one shard's log. The log of shard 0 also records how far the volumes
 * and the other logs have come, so its sequence number reveals a rollback of any of them.
 */
final class NodeStateRecorder implements VolumeSet.Registry {
  private static final Duration SHARD_RECORD_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final SegmentedLog log;
  private final long storageId;
  private final VolumeSet volumes;
  private final boolean primary;
  private final Map<SegmentedLog, Long> recordedSequences = new LinkedHashMap<>();

  /** The journal's markers at start, which it keeps until the leader has accepted the node. */
  private final Map<Long, Long> startVolumeSequences = new LinkedHashMap<>();

  /** The highest sequence number in the markers at start. */
  private final long markerSequence;

  private NodeState state;
  private NodeState durableState;
  private long journalId;
  private boolean directoriesAccepted;
  private boolean formatRaised;
  private boolean journalDamaged;

  NodeStateRecorder(
      EventLoop loop, SegmentedLog log, long storageId, VolumeSet volumes, NodeState state) {
    this.loop = loop;
    this.log = log;
    this.storageId = storageId;
    this.volumes = volumes;
    this.state = state;
    durableState = state;
    primary = log.getLayout().shardIndex() == 0;
    markerSequence =
        primary
            ? volumes.listMarkers().stream().mapToLong(VolumeMarker::sequence).max().orElse(0)
            : 0;
  }

  /** Returns whether the data directories have seen a later journal, until the registration. */
  boolean isSuperseded() {
    return log.getDurableSequence() < markerSequence;
  }

  boolean isJournalLost() {
    return state.journalLost() || isSuperseded();
  }

  /** Precedes the first checkpoint. Only shard 0 records these values. */
  void restoreDirectories(long journalId, Map<Long, Long> volumeSequences) {
    this.journalId = journalId;
    startVolumeSequences.putAll(volumeSequences);
  }

  List<Long> listMissingVolumeIds() {
    List<Long> presentIds = volumes.listMarkers().stream().map(VolumeMarker::volumeId).toList();
    return startVolumeSequences.keySet().stream().filter(id -> !presentIds.contains(id)).toList();
  }

  long getMarkerSequence() {
    return markerSequence;
  }

  /** Only for shard 0. Also formats a node that has never joined a cluster, and so has no data. */
  CompletableFuture<Void> startRecording(List<SegmentedLog> otherLogs) {
    otherLogs.forEach(otherLog -> recordedSequences.put(otherLog, 0L));
    recordShardSequences();
    volumes.start(this);
    return state.clusterId().isEmpty()
        ? volumes.formatVolumes()
        : CompletableFuture.completedFuture(null);
  }

  void stopRecording() {
    if (primary) {
      volumes.stop();
    }
  }

  NodeState getState() {
    return state;
  }

  NodeState getDurableState() {
    return durableState;
  }

  CompletableFuture<Void> completeRegistration(String clusterId, long minimumSequence) {
    if (clusterId.getBytes(UTF_8).length > NodeState.MAX_CLUSTER_ID_BYTES) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.LIMIT_EXCEEDED,
              "clusterId is longer than %d bytes".formatted(NodeState.MAX_CLUSTER_ID_BYTES)));
    }
    listMissingVolumeIds().forEach(this::recordRemoval);
    startVolumeSequences.clear();
    CompletableFuture<Void> recorded = recordState(state.withRegistration(clusterId, false));
    log.raiseSequence(Math.max(minimumSequence, markerSequence));
    return primary
        ? recorded.thenCompose(unused -> volumes.updateMarkers()).thenCompose(unused -> log.sync())
        : recorded;
  }

  CompletableFuture<Void> recordState(NodeState newState) {
    state = newState;
    newState.writeRecord(log.getEncoder());
    return log.sync().thenRun(() -> durableState = newState);
  }

  /** Returns whether the files of a damaged journal are still unchanged. */
  boolean isJournalDamaged() {
    return journalDamaged;
  }

  void setJournalDamaged(boolean journalDamaged) {
    this.journalDamaged = journalDamaged;
  }

  /** Applies to every later marker. */
  void raiseFormatVersion() {
    formatRaised = true;
  }

  void recordAcceptance() {
    directoriesAccepted = true;
  }

  @Override
  public boolean areDirectoriesAccepted() {
    return directoriesAccepted;
  }

  void onCheckpointWritten() {
    if (primary && directoriesAccepted) {
      volumes.refreshMarkers();
    }
  }

  void writeRecords(RecordHandler records) {
    state.writeRecord(records);
    if (primary) {
      records.setJournalId(journalId);
      Map<Long, Long> volumeSequences = new LinkedHashMap<>(startVolumeSequences);
      volumes
          .listMarkers()
          .forEach(
              marker -> volumeSequences.merge(marker.volumeId(), marker.sequence(), Math::max));
      volumeSequences.forEach(records::setVolumeSequence);
      if (!formatRaised) {
        records.excludeRelease4();
      }
      recordedSequences.forEach(
          (otherLog, sequence) ->
              records.setShardSequence(otherLog.getLayout().shardIndex(), sequence));
    }
  }

  @Override
  public VolumeMarker createMarker(long volumeId) {
    return new VolumeMarker(
        storageId,
        volumeId,
        Math.max(log.getDurableSequence(), markerSequence),
        durableState.witnessedLogIndex(),
        state.clusterId(),
        formatRaised);
  }

  @Override
  public void recordMarker(VolumeMarker marker) {
    log.getEncoder().setVolumeSequence(marker.volumeId(), marker.sequence());
  }

  @Override
  public void recordRemoval(long volumeId) {
    log.getEncoder().removeVolume(volumeId);
  }

  private void recordShardSequences() {
    if (log.isStopped() || recordedSequences.isEmpty()) {
      return;
    }
    recordedSequences.replaceAll(
        (otherLog, recorded) -> {
          long sequence = otherLog.getDurableSequence();
          if (sequence > recorded) {
            log.getEncoder().setShardSequence(otherLog.getLayout().shardIndex(), sequence);
          }
          return sequence;
        });
    loop.schedule(SHARD_RECORD_INTERVAL, this::recordShardSequences);
  }
}
