package io.chainfs.metadata.service.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises a state below the lowest level that this release serves. The members' logs may have
 * different tails, so the leader does it with a log entry. That entry is irreversible, so a member
 * stops instead if a server of an earlier release still runs.
 *
 * <p>An instance lasts while the state is below that level and the member keeps its role.
 */
public final class LevelMigration {
  private static final Logger LOG = LoggerFactory.getLogger(LevelMigration.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ServiceDependencies dependencies;
  private final EventLoop eventLoop;
  private final VersionRange levels;
  private final RpcClient rpcClient;
  private final StateView view;
  private final boolean leading;
  private boolean ended;

  public LevelMigration(
      ServiceDependencies dependencies, RpcClient rpcClient, StateView view, boolean leading) {
    this.dependencies = dependencies;
    this.rpcClient = rpcClient;
    this.view = view;
    this.leading = leading;
    eventLoop = dependencies.network().getEventLoop();
    levels = dependencies.featureLevels();
    eventLoop.execute(this::runRound);
  }

  /** A new cluster has no token key, and its first entry has the highest level. */
  public static boolean isRequired(StateSummary summary, VersionRange levels) {
    return summary.getFormatVersion() < levels.min() && !summary.getTokenKey().isEmpty();
  }

  public void close() {
    ended = true;
  }

  private void runRound() {
    if (ended) {
      return;
    }
    (leading
            ? ServerLevels.queryServers(rpcClient, dependencies.log().getMemberAddresses(), view)
            : queryOldLeader())
        .thenAccept(servers -> eventLoop.execute(() -> checkServers(servers)));
  }

  /** A follower's state may only be behind, so the leader's committed level decides. */
  private CompletableFuture<List<ServerLevel>> queryOldLeader() {
    String address = dependencies.log().getLeaderAddress();
    if (address.isEmpty()) {
      return completedFuture(List.of());
    }
    return rpcClient
        .call(
            address,
            GroupMethods.UPGRADE,
            UpgradeRequest.getDefaultInstance(),
            ServerLevels.QUERY_TIMEOUT.multipliedBy(2))
        .handle(
            (status, error) ->
                error == null && status.getCommittedLevel() < levels.min()
                    ? status.getServersList()
                    : List.of());
  }

  private void checkServers(List<ServerLevel> servers) {
    if (ended) {
      return;
    }
    for (ServerLevel server : servers) {
      if (server.getFeatureLevel() > 0 && server.getFeatureLevel() < levels.max()) {
        throw new UncheckedIOException(createRefusal(server));
      }
    }
    if (leading && hasUpgradedMajority(servers)) {
      LOG.info("Committing featureLevel={}, the lowest that this release serves", levels.min());
      dependencies
          .log()
          .append(
              LogEntry.newBuilder()
                  .setFormatVersion(levels.min())
                  .setTimeMillis(eventLoop.currentTimeMillis())
                  .build()
                  .toByteString());
    } else {
      eventLoop.schedule(RETRY_DELAY, this::runRound);
    }
  }

  /** An old voter may not have opened its client port yet, and would stop at the entry. */
  private static boolean hasUpgradedMajority(List<ServerLevel> servers) {
    List<ServerLevel> members = servers.stream().filter(ServerLevel::getMetadataMember).toList();
    return 2 * members.stream().filter(member -> member.getFeatureLevel() > 0).count()
        > members.size();
  }

  private ChainFsException createRefusal(ServerLevel server) {
    return new ChainFsException(
        ErrorCode.UNSUPPORTED_VERSION,
        ("the cluster is below featureLevel=%d, and %s runs an earlier release; either upgrade to"
                + " 0.4.0 and run 'admin upgrade --finalize' first, or stop all servers before"
                + " starting this release")
            .formatted(levels.min(), server.getAddress()));
  }
}
