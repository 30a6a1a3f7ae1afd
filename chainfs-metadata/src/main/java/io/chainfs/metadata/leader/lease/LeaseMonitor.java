package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.HistoryVerifier;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.RenewLeasesResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the live leases, and starts the recovery of those that expire. */
public final class LeaseMonitor {
  private static final Logger logger = LoggerFactory.getLogger(LeaseMonitor.class);
  private static final int MAX_EXPIRIES_PER_TICK = 256;

  private final LeaderRuntime runtime;
  private final long timeoutMillis;
  private final WriterReports reports = new WriterReports();

  /** The time of the last renewal by file ID, oldest first. */
  private final Map<Long, Long> renewalMillis = new LinkedHashMap<>();

  /**
   * The same for resumable files whose timeout has passed. Their writer may resume for a whole
   * timeout after its crash, which can follow the last renewal by a renewal interval.
   */
  private final Map<Long, Long> overdueRenewalMillis = new LinkedHashMap<>();

  public LeaseMonitor(LeaderRuntime runtime, Duration timeout) {
    this.runtime = runtime;
    timeoutMillis = timeout.toMillis();
    for (OpenFile file : runtime.getView().getOpenFiles().values()) {
      if (file.getRecoveryStamp() == 0) {
        restartTimer(file.getFileId());
      }
    }
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::expireLeases);
  }

  public void registerHandlers(HistoryVerifier history) {
    runtime
        .getContext()
        .register(
            NamespaceMethods.RENEW_LEASES,
            (peer, request) -> handleRenewal(peer, request, history));
  }

  public void restartTimer(long fileId) {
    renewalMillis.remove(fileId);
    overdueRenewalMillis.remove(fileId);
    renewalMillis.put(fileId, runtime.getTimeMillis());
  }

  public WriterReports getReports() {
    return reports;
  }

  public void cancelTimer(long fileId) {
    reports.removeFile(fileId);
    overdueRenewalMillis.remove(fileId);
    renewalMillis.remove(fileId);
  }

  /** Returns the time since the last renewal, or 0 if the file has no live lease. */
  public long getLeaseAgeMillis(long fileId) {
    long nowMillis = runtime.getTimeMillis();
    return nowMillis
        - renewalMillis.getOrDefault(fileId, overdueRenewalMillis.getOrDefault(fileId, nowMillis));
  }

  private CompletableFuture<RenewLeasesResponse> handleRenewal(
      PeerIdentity peer, RenewLeasesRequest request, HistoryVerifier history) {
    Caller caller = Permissions.createCaller(peer);
    reports.recordRenewal(
        request,
        handle -> {
          OpenFile file = findLeasedFile(handle.getFileId());
          return file != null
              && file.getLeaseEpoch() == handle.getLeaseEpoch()
              && Permissions.mayUseLease(caller, file);
        });
    RenewLeasesResponse response = renewLeases(caller, request.getHandlesList());
    if (response.getLostHandlesCount() == 0) {
      return CompletableFuture.completedFuture(response);
    }
    // Neither an old copy of the log nor a deposed leader knows the leases that were granted later.
    return history
        .awaitConfirmation()
        .thenCompose(confirmed -> runtime.getContext().awaitReadBarrier(RequestClass.RECOVERY))
        .thenApply(confirmed -> renewLeases(caller, response.getLostHandlesList()));
  }

  private RenewLeasesResponse renewLeases(Caller caller, List<WriterHandle> handles) {
    RenewLeasesResponse.Builder response = RenewLeasesResponse.newBuilder();
    for (WriterHandle handle : handles) {
      OpenFile file = findLeasedFile(handle.getFileId());
      if (file == null || file.getLeaseEpoch() != handle.getLeaseEpoch()) {
        response.addLostHandles(handle);
      } else if (Permissions.mayUseLease(caller, file)) {
        restartTimer(file.getFileId());
      }
    }
    return response
        .setKeepConnection(runtime.getView().getOpenFiles().size() <= Limits.MAX_CONNECTED_WRITERS)
        .build();
  }

  private void expireLeases() {
    long expiredMillis = runtime.getTimeMillis() - timeoutMillis;
    long renewalIntervalMillis = timeoutMillis / Limits.RENEWALS_PER_LEASE_TIMEOUT;
    Stream.concat(
            listFileIdsRenewedBy(overdueRenewalMillis, expiredMillis - renewalIntervalMillis),
            listFileIdsRenewedBy(renewalMillis, expiredMillis))
        .filter(this::exceedsGrantedTimeout)
        .limit(MAX_EXPIRIES_PER_TICK)
        .toList()
        .forEach(this::handleTimeout);
  }

  private static Stream<Long> listFileIdsRenewedBy(Map<Long, Long> timers, long timeMillis) {
    return timers.entrySet().stream()
        .takeWhile(entry -> entry.getValue() <= timeMillis)
        .map(Map.Entry::getKey);
  }

  /** A writer keeps its renewal interval when the setting is lowered. */
  private boolean exceedsGrantedTimeout(long fileId) {
    return getLeaseAgeMillis(fileId)
        >= requireNonNull(findLeasedFile(fileId)).getLeaseTimeoutMillis();
  }

  private void handleTimeout(long fileId) {
    Long lastRenewalMillis = renewalMillis.get(fileId);
    if (lastRenewalMillis != null && runtime.getView().isResumable(fileId)) {
      renewalMillis.remove(fileId);
      overdueRenewalMillis.put(fileId, lastRenewalMillis);
    } else {
      expireLease(fileId);
    }
  }

  private void expireLease(long fileId) {
    OpenFile file = requireNonNull(findLeasedFile(fileId));
    logger.info("The lease of fileId={} expired after {} ms", fileId, getLeaseAgeMillis(fileId));
    runtime.countEvent(LeaderEvent.LEASE_EXPIRED);
    // The start of the recovery cancels the timer. If the proposal fails, the lease expires again.
    restartTimer(fileId);
    runtime.propose(
        Command.newBuilder()
            .setStartRecovery(
                StartRecoveryCommand.newBuilder()
                    .setHandle(LeaseRecoveryService.createHandle(file))),
        RequestClass.RECOVERY);
  }

  private @Nullable OpenFile findLeasedFile(long fileId) {
    OpenFile file = runtime.getView().getOpenFiles().get(fileId);
    return file == null || file.getRecoveryStamp() != 0 ? null : file;
  }
}
