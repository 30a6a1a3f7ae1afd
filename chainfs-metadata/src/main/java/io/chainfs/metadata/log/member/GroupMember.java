package io.chainfs.metadata.log.member;

import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.ClusterView;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.LogDirectorySyncer;
import io.chainfs.metadata.log.directory.MemberDirectory;
import io.chainfs.metadata.log.directory.MemberIdentity;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member of the metadata group: its directory, store, Raft port and log. Thread-safe. */
public final class GroupMember implements AutoCloseable {
  /** The consumer of the log and the store. Its methods run on the service's event loop. */
  public interface Service extends ClusterView {
    /** Called once, when the cluster ID is known. Must call {@link ReplicatedLog#start}. */
    void start(GroupMember member, String clusterId) throws IOException;
  }

  private final EventLoop serviceLoop;
  private final Network raftNetwork;
  private final Service service;
  private final Consumer<Throwable> fatalErrorHandler;
  private final RatisLog log;
  private final MemberContext context;
  private final MembershipChanges membershipChanges;
  private final MemberLifecycle lifecycle;
  private final RaftEndpoint endpoint;
  private volatile boolean restarted;
  private CompletableFuture<?> lifecycleEnded = CompletableFuture.completedFuture(true);

  /**
   * Locks the directory. The two networks must have different event loops.
   *
   * @param fatalErrorHandler called on any thread after the member has halted; must not block
   */
  public GroupMember(
      Settings settings,
      Network serviceNetwork,
      Network raftNetwork,
      EventLoop managementLoop,
      Service service,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this(
        settings,
        serviceNetwork,
        raftNetwork,
        managementLoop,
        service,
        fatalErrorHandler,
        DurableFiles::sync);
  }

  GroupMember(
      Settings settings,
      Network serviceNetwork,
      Network raftNetwork,
      EventLoop managementLoop,
      Service service,
      Consumer<Throwable> fatalErrorHandler,
      LogDirectorySyncer.SyncFunction syncFunction)
      throws IOException {
    this.raftNetwork = raftNetwork;
    this.service = service;
    this.fatalErrorHandler = fatalErrorHandler;
    serviceLoop = serviceNetwork.getEventLoop();
    MemberDirectory directory = MemberDirectory.open(settings);
    log = new RatisLog(serviceNetwork, directory, this::fail);
    log.setApplyHook(() -> directory.recordFeatureLevel(service.getAppliedFeatureLevel()));
    context =
        new MemberContext(
            settings,
            directory,
            new PeerClient(raftNetwork),
            log,
            serviceLoop,
            managementLoop,
            service,
            syncFunction,
            this::fail);
    membershipChanges = new MembershipChanges(context);
    lifecycle = new MemberLifecycle(context);
    endpoint =
        new RaftEndpoint(
            raftNetwork.getEventLoop(),
            log,
            membershipChanges,
            directory::getClusterUuid,
            (peer, request) ->
                CompletableFuture.completedFuture(lifecycle.getPeerState(request.getAddress())),
            (peer, history) ->
                Tasks.completeOn(
                    raftNetwork.getEventLoop(),
                    Tasks.submit(serviceLoop, () -> checkHistory(history))));
  }

  /**
   * Returns without waiting for a quorum. On a formatted directory the service has been started by
   * then; on an empty one it starts when a peer has supplied the cluster ID.
   */
  public synchronized void start() throws IOException {
    String raftAddress =
        GroupPeers.toRaftAddress(context.settings().get(TransportSettings.LISTEN_ADDRESS));
    MemberIdentity identity = context.directory().readIdentity();
    restarted = !context.directory().getClusterUuid().isEmpty();
    if (identity != null) {
      startService(identity);
    } else if (GroupSettings.getPeerAddresses(context.settings()).isEmpty()) {
      throw GroupDiscovery.createUnformattedError(context.directory());
    }
    Tasks.runAndWait(
        raftNetwork.getEventLoop(), () -> raftNetwork.listen(raftAddress, endpoint::accept));
    lifecycleEnded =
        CompletableFuture.runAsync(
            () -> runLifecycle(identity), task -> new Thread(task, "member-lifecycle").start());
  }

  public ReplicatedLog getLog() {
    return log;
  }

  /** Returns whether an earlier process has served on this directory. */
  public boolean isRestarted() {
    return restarted;
  }

  /** Returns the total time spent applying entries. */
  public long getApplyNanos() {
    return log.getApplyNanos();
  }

  public RocksDbStore getStore() {
    return context.directory().getStore();
  }

  public MemberStatus getStatus() {
    MemberStatus.Builder status =
        MemberStatus.newBuilder()
            .setAddress(context.getOwnAddress())
            .setLeader(log.isLeader())
            .setLeaderAddress(log.getLeaderAddress())
            .addAllMemberAddresses(log.getMemberAddresses())
            .setAppliedLogIndex(log.getAppliedPosition().index());
    RaftNode node = log.getNode();
    if (node != null) {
      status
          .setMemberId(node.getIdentity().memberId())
          .setTerm(node.getTerm())
          .setVoting(node.isVoting());
    }
    if (status.getMemberAddressesCount() == 0) {
      status
          .setRemoved(lifecycle.isRemoved())
          .addAllContactAddresses(lifecycle.getContactAddresses());
    }
    return status.build();
  }

  /** Returns whether this restarted member is about to have a leader and the current state. */
  public boolean isCatchingUp() {
    MemberStatus status = getStatus();
    return !context.directory().getClusterUuid().isEmpty()
        && !lifecycle.hasWaitedForPeers()
        && (status.getLeaderAddress().isEmpty() || log.getAppliedTerm() < status.getTerm());
  }

  /** Returns whether this member would need seconds to apply the log before it could lead. */
  public boolean hasApplyBacklog() {
    RaftNode node = log.getNode();
    return node != null && !log.isLeader() && node.hasApplyBacklog();
  }

  /** Returns whether a disk or the event loop has stalled, and other members can take over. */
  public boolean isStalled() {
    RaftNode node = log.getNode();
    return node != null && node.getGate().isStalled() && node.getVoters().size() > 1;
  }

  /** Completes on the service's event loop, once the new configuration is committed. */
  public CompletableFuture<Empty> replaceMember(ReplaceMemberRequest request)
      throws ChainFsException {
    return Tasks.completeOn(
        serviceLoop,
        membershipChanges.replaceMember(request.getOldAddress(), request.getNewAddress()));
  }

  /** Stops taking part in the group at once, as in a crash. Does not block. */
  public void halt() {
    log.halt();
    lifecycle.requestStop();
  }

  /** Leaves the group. Unless halted, first transfers the leadership and writes a snapshot. */
  public synchronized void stop() {
    lifecycle.requestStop();
    lifecycleEnded.join();
    endpoint.close();
  }

  /** Releases the store and the directory, after {@link #stop} and the end of the event loops. */
  @Override
  public void close() throws IOException {
    context.directory().close();
  }

  private Empty checkHistory(Authority history) throws ChainFsException {
    if (log.getNode() == null || history.getLogIndex() > log.getAppliedPosition().index()) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "logIndex=" + history.getLogIndex() + " is not applied");
    }
    if (!lifecycle.checkHistories(List.of(history))) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY, "logIndex=" + history.getLogIndex() + " is of another history");
    }
    return Empty.getDefaultInstance();
  }

  private void runLifecycle(@Nullable MemberIdentity storedIdentity) {
    try {
      if (storedIdentity != null) {
        lifecycle.run(storedIdentity, false);
        return;
      }
      MemberIdentity identity = lifecycle.awaitCluster();
      if (identity != null) {
        startService(identity);
        lifecycle.run(identity, true);
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void startService(MemberIdentity identity) throws IOException {
    Tasks.runAndWait(serviceLoop, () -> service.start(this, identity.clusterId()));
  }

  private void fail(Throwable error) {
    halt();
    fatalErrorHandler.accept(error);
  }
}
