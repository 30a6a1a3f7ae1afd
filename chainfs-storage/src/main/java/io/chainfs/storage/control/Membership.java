package io.chainfs.storage.control;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.HistoryTerms;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.shard.ShardSet;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's life cycle toward the metadata leader: registration, heartbeats and draining. */
final class Membership {
  private static final Logger logger = LoggerFactory.getLogger(Membership.class);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_HEARTBEAT_INTERVAL = Duration.ofMillis(20);
  private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPEATED_WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration WITNESS_RECORD_INTERVAL = Duration.ofSeconds(5);
  private static final Duration IDLE_REPORT_INTERVAL = Duration.ofSeconds(10);

  /** Lets the replicas that return together share one registration. */
  private static final Duration REGISTRATION_DELAY = Duration.ofMillis(500);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final EventLoop loop;
  private final MetadataChannel metadata;
  private final Registration registration;
  private final ReplicaStore store;
  private final ShardSet shards;
  private final AccessControl access;

  private final Consumer<ChainFsException> fatalErrorHandler;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  /** Null while a call is running. */
  private EventLoop.@Nullable Timer heartbeatTimer;

  private EventLoop.@Nullable Timer registrationTimer;
  private volatile boolean registered;
  private volatile boolean leaderIgnoresProbeRequests;
  private volatile NodeLoad lastLoad = NodeLoad.getDefaultInstance();
  private String lastWarning = "";
  private long lastWarningNanos;
  private long bootId;
  private long clockOffsetMillis;
  private long nextWitnessRecordNanos;
  private long nextIdleReportNanos;
  private boolean heartbeatRequested;
  private long revocationDigest;
  private boolean revocationsOutdated;
  private boolean registrationRequested;
  private boolean reportedIdle;
  private boolean draining;
  private boolean closed;

  Membership(
      EventLoop loop,
      MetadataChannel metadata,
      Registration registration,
      ReplicaStore store,
      ShardSet shards,
      AccessControl access,
      Consumer<ChainFsException> fatalErrorHandler) {
    this.loop = loop;
    this.metadata = metadata;
    this.registration = registration;
    this.store = store;
    this.shards = shards;
    this.access = access;

    this.fatalErrorHandler = fatalErrorHandler;
    nextIdleReportNanos = loop.nanoTime() + IDLE_REPORT_INTERVAL.toNanos();
  }

  void start() {
    startRegistration();
    loop.schedule(DIRECTORY_CHECK_INTERVAL, this::checkDirectories);
  }

  /** A node that waits beside a bare mount point exits when the disk is mounted over it. */
  private void checkDirectories() {
    if (closed) {
      return;
    }
    store.getDirectories().findFormatError().ifPresent(fatalErrorHandler);
    CompletableFuture<Void> check =
        registered && store.isJournalAvailable()
            ? registration.replaceVolumes(bootId)
            : CompletableFuture.completedFuture(null);
    check.whenComplete(
        loop.guardCallback(
            (result, error) -> {
              if (error != null && !closed) {
                logFailure("Replacement of a disk", ChainFsException.from(error));
              }
              loop.schedule(DIRECTORY_CHECK_INTERVAL, this::checkDirectories);
            }));
  }

  /** An idle node's heartbeats are rare, so it reports new work at once. */
  void reportActivity() {
    if (reportedIdle) {
      requestHeartbeat();
    }
  }

  /** Thread-safe. */
  NodeLoad getLastLoad() {
    return lastLoad;
  }

  /** Thread-safe. */
  boolean isReady() {
    return registered && store.isJournalAvailable();
  }

  /** Returns whether a call of the leader has arrived, or none will. Thread-safe. */
  boolean isReachable() {
    return access.hasReceivedCommand() || leaderIgnoresProbeRequests;
  }

  /** Completes when no stream is left, no stream can move, or the drain has timed out. */
  CompletableFuture<Void> drain() {
    draining = true;
    loop.schedule(registered ? DRAIN_TIMEOUT : Duration.ZERO, () -> drained.complete(null));
    requestHeartbeat();
    return drained;
  }

  void close() {
    closed = true;
    stopServing(new ChainFsException(ErrorCode.UNAVAILABLE, "the storage node is stopping"));
  }

  private void stopServing(ChainFsException cause) {
    registered = false;
    access.stopServing();
    cancelStreams(cause);
  }

  private void cancelStreams(ChainFsException cause) {
    shards.runOnAll(shard -> shard.getStreams().cancelStreams(cause));
  }

  /**
   * Registers again, because only a registration makes an invalid open replica valid. It ends the
   * node's streams, whose progress would outdate its report.
   */
  void requestRegistration() {
    if (registrationTimer != null) {
      registrationTimer.cancel();
    }
    registrationTimer =
        loop.schedule(
            REGISTRATION_DELAY,
            () -> {
              registrationRequested = true;
              requestHeartbeat();
            });
  }

  private void startRegistration() {
    registrationRequested = false;
    // The registration may adopt a restored history, which a later restore must exceed.
    nextWitnessRecordNanos = loop.nanoTime();
    bootId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    registerNode();
  }

  private void registerNode() {
    if (closed) {
      return;
    }
    registration
        .registerNode(bootId)
        .whenComplete(
            loop.guardCallback(
                (response, error) -> {
                  if (closed) {
                    return;
                  }
                  if (error == null) {
                    access.startServing(response.getTokenKeysList());
                    registered = true;
                    sendHeartbeat();
                  } else if (ChainFsException.from(error).getCode() == ErrorCode.INVALID_ARGUMENT) {
                    fatalErrorHandler.accept(ChainFsException.from(error));
                  } else {
                    ChainFsException cause = ChainFsException.from(error);
                    boolean superseded = cause.getCode() == ErrorCode.NOT_REGISTERED;
                    retryCall(
                        "Registration",
                        cause,
                        superseded ? this::startRegistration : this::registerNode);
                  }
                }));
  }

  void requestHeartbeat() {
    if (!heartbeatRequested && heartbeatTimer != null) {
      heartbeatTimer.cancel();
      heartbeatTimer = loop.schedule(Duration.ZERO, this::sendHeartbeat);
    }
    heartbeatRequested = true;
  }

  private void sendHeartbeat() {
    if (closed) {
      return;
    }
    if (!store.isJournalAvailable()) {
      // The node can make nothing durable, so the leader and idle writers must treat it as down.
      cancelStreams(
          new ChainFsException(ErrorCode.DISK_FAILED, "the journal directory is unavailable"));
      if (draining) {
        drained.complete(null);
      }
      heartbeatTimer = loop.schedule(RETRY_DELAY, this::sendHeartbeat);
      return;
    }
    heartbeatTimer = null;
    heartbeatRequested = false;
    boolean idleReportDue = loop.nanoTime() - nextIdleReportNanos >= 0;
    if (idleReportDue) {
      nextIdleReportNanos = loop.nanoTime() + IDLE_REPORT_INTERVAL.toNanos();
    }
    shards
        .queryAll(shard -> shard.collectReport(idleReportDue))
        .whenComplete(loop.guardCallback((reports, error) -> sendReports(reports)));
  }

  private void sendReports(List<HeartbeatRequest> reports) {
    if (closed) {
      return;
    }
    lastLoad =
        NodeLoads.mergeLoads(reports.stream().map(HeartbeatRequest::getLoad).toList()).toBuilder()
            .setClockOffsetMillis(clockOffsetMillis)
            .build();
    Authority witnessed = access.getWitnessedHistory();
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder()
            .setClusterId(access.getCluster().name())
            .setClusterUuid(access.getCluster().uuid())
            .setStorageId(store.getStorageId())
            .setBootId(bootId)
            .setDurableSequence(store.getDurableSequence())
            .setWitnessedLogIndex(witnessed.getLogIndex())
            .setWitnessedLogTerm(witnessed.getLogTerm())
            .setLoad(lastLoad)
            .setDraining(draining)
            .setRequestsRevocations(revocationsOutdated)
            .setRequestsProbe(!access.hasReceivedCommand())
            .addAllDamagedReplicaIds(mergeIds(reports, HeartbeatRequest::getDamagedReplicaIdsList))
            .addAllIdleOpenBlockIds(mergeIds(reports, HeartbeatRequest::getIdleOpenBlockIdsList))
            .addAllLaggingStandbyBlockIds(
                mergeIds(reports, HeartbeatRequest::getLaggingStandbyBlockIdsList))
            .build();
    reportedIdle =
        request.getLoad().getStreamCount() == 0 && request.getLoad().getPacketCount() == 0;
    long sendMillis = loop.currentTimeMillis();
    metadata
        .call(MembershipMethods.HEARTBEAT, request, HEARTBEAT_TIMEOUT)
        .whenComplete(
            loop.guardCallback(
                (response, error) -> {
                  if (closed) {
                    return;
                  }
                  if (error == null) {
                    compareClocks(sendMillis, response);
                    applyResponse(request, response);
                  } else {
                    handleHeartbeatError(ChainFsException.from(error));
                  }
                }));
  }

  /** The leader read its clock during the call, so a slow call is never taken for an offset. */
  private void compareClocks(long sendMillis, HeartbeatResponse response) {
    long leaderMillis = response.getTimeMillis();
    clockOffsetMillis =
        response.hasTimeMillis()
            ? Math.max(sendMillis, Math.min(leaderMillis, loop.currentTimeMillis())) - leaderMillis
            : 0;
  }

  private static List<Long> mergeIds(
      List<HeartbeatRequest> reports, Function<HeartbeatRequest, List<Long>> field) {
    return reports.stream()
        .map(field)
        .flatMap(List::stream)
        .limit(Limits.MAX_PAGE_ENTRIES)
        .toList();
  }

  private void applyResponse(HeartbeatRequest request, HeartbeatResponse response) {

    try {
      AccessControl.checkFeatureLevel(response.getAuthority());
    } catch (ChainFsException e) {
      fatalErrorHandler.accept(e);
      return;
    }
    if (response.getAuthority().getLogIndex() >= access.getWitnessedLogIndex()) {
      access.startServing(response.getTokenKeysList());
    }
    leaderIgnoresProbeRequests = !response.hasTimeMillis();
    witnessHistory(response.getAuthority());
    registration.recordFeatureLevel(response.getAuthority());
    store.getDirectories().getKnownNodes().setNodes(response.getKnownNodesList());
    applyRevocations(response);
    shards.runOnAll(shard -> shard.applyResponse(request, response));
    if (request.getDraining()
        && (request.getLoad().getStreamCount() == 0 || !response.getLeavePipelines())) {
      drained.complete(null);
    }
    if (registrationRequested && !draining) {
      stopServing(new ChainFsException(ErrorCode.UNAVAILABLE, "the storage node registers again"));
      startRegistration();
      return;
    }
    boolean urgent =
        heartbeatRequested || request.getDamagedReplicaIdsCount() == Limits.MAX_PAGE_ENTRIES;
    long delayMillis =
        Math.max(MIN_HEARTBEAT_INTERVAL.toMillis(), urgent ? 0 : response.getIntervalMillis());
    heartbeatTimer = loop.schedule(Duration.ofMillis(delayMillis), this::sendHeartbeat);
  }

  private void applyRevocations(HeartbeatResponse response) {
    List<String> ids = response.getRevokedCertificateIdsList();
    if (!ids.isEmpty()) {
      revocationDigest = response.getRevocationDigest();
      shards.runOnAll(
          shard ->
              shard
                  .getNetwork()
                  .findRevocations()
                  .ifPresent(known -> known.addCertificateIds(ids)));
    }
    revocationsOutdated =
        response.getRevocationDigest() != 0 && response.getRevocationDigest() != revocationDigest;
  }

  private void witnessHistory(Authority authority) {
    access.witnessHistory(authority);
    long logIndex = authority.getLogIndex();
    // A node that lost a leadership's ID in a crash would join a fork that lacks that leadership.
    boolean newHistory =
        HistoryTerms.getHistoryId(authority.getLogTerm())
            != HistoryTerms.getHistoryId(store.getWitnessedLogTerm());
    if (logIndex > store.getWitnessedLogIndex()
        && (newHistory || loop.nanoTime() - nextWitnessRecordNanos >= 0)) {
      nextWitnessRecordNanos = loop.nanoTime() + WITNESS_RECORD_INTERVAL.toNanos();
      store.recordWitnessedLogIndex(logIndex, authority.getLogTerm());
    }
  }

  private void handleHeartbeatError(ChainFsException error) {
    if (draining) {
      // Without the metadata service no writer can replace this node.
      drained.complete(null);
    }
    if (error.getCode() == ErrorCode.NOT_REGISTERED) {
      stopServing(error);
      retryCall("Heartbeat", error, this::startRegistration);
    } else {
      retryCall("Heartbeat", error, this::sendHeartbeat);
    }
  }

  private void retryCall(String callName, ChainFsException error, Runnable retry) {
    if (error.getCode() == ErrorCode.WRONG_CLUSTER
        || error.getCode() == ErrorCode.UNSUPPORTED_VERSION
        || error.getCode() == ErrorCode.STORAGE_ID_IN_USE
        || error.getCode() == ErrorCode.PERMISSION_DENIED) {
      fatalErrorHandler.accept(error);
    } else {
      logFailure(callName, error);
      loop.schedule(RETRY_DELAY, retry);
    }
  }

  /** A node can wait for an operator for days. */
  private void logFailure(String callName, ChainFsException error) {
    String warning = callName + " failed: " + error.getMessage();
    if (!warning.equals(lastWarning)
        || loop.nanoTime() - lastWarningNanos >= REPEATED_WARNING_INTERVAL.toNanos()) {
      lastWarning = warning;
      lastWarningNanos = loop.nanoTime();
      logger.warn("{}", warning);
    }
  }
}
