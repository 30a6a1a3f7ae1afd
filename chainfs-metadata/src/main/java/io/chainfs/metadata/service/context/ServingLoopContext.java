package io.chainfs.metadata.service.context;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.rpc.MethodPolicies;
import io.chainfs.metadata.rpc.MethodPolicy;
import io.chainfs.metadata.service.queue.ProposalBatcher;
import io.chainfs.metadata.service.queue.ReadBarriers;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The handlers, queues and connections of one leadership. */
public final class ServingLoopContext implements LeaderContext {
  private final ServiceDependencies dependencies;
  private final StateView view;
  private final RpcClient rpcClient;
  private final ProposalBatcher batcher;
  private final ReadBarriers barriers;
  private final ManagementLoopContext management;
  private final Map<Integer, RpcServer.Handler<?, ?>> handlers = new HashMap<>();
  private final boolean followedConfirmedLeader;
  private boolean closed;

  /** Closes {@code rpcClient} at the end of the leadership. */
  public ServingLoopContext(
      ServiceDependencies dependencies,
      MetadataState view,
      RpcClient rpcClient,
      boolean followedConfirmedLeader) {
    this.dependencies = dependencies;
    this.followedConfirmedLeader = followedConfirmedLeader;
    this.view = view;
    this.rpcClient = rpcClient;
    batcher = new ProposalBatcher(dependencies, view.getSummary());
    barriers = new ReadBarriers(dependencies);
    management = new ManagementLoopContext(this, view, dependencies.managementNetwork());
  }

  @SuppressWarnings("unchecked") // register stores each handler under a method of the same types.
  public <Q extends MessageLite, R extends MessageLite> RpcServer.Handler<Q, R> getHandler(
      RpcMethod<Q, R> method) {
    return (RpcServer.Handler<Q, R>) requireNonNull(handlers.get(method.id()), method.name());
  }

  public void completeBatch(LogEntry entry, List<CommandResult> results) {
    batcher.completeBatch(entry, results);
    management.scheduleBatch();
  }

  public CompletableFuture<Void> commitFeatureLevel(int level) {
    return closed ? dependencies.createNotLeaderFuture() : batcher.commitFeatureLevel(level);
  }

  public int getProposedFeatureLevel() {
    return batcher.getFeatureLevel();
  }

  public List<String> getJoinerAddresses() {
    return dependencies.log().getJoinerAddresses();
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    management.close();
    ChainFsException error = dependencies.createNotLeaderError();
    batcher.failProposals(error);
    barriers.failReads(error);
    rpcClient.close();
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    if (MethodPolicies.getPolicy(method).server() == MethodPolicy.Server.MEMBER) {
      throw new IllegalArgumentException("method=" + method.name() + " is no leader's method");
    }
    handlers.put(method.id(), handler);
  }

  @Override
  public CompletableFuture<CommandResult> propose(Command command, RequestClass requestClass) {
    return closed ? dependencies.createNotLeaderFuture() : batcher.propose(command, requestClass);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier(RequestClass requestClass) {
    return closed ? dependencies.createNotLeaderFuture() : barriers.awaitBarrier(requestClass);
  }

  @Override
  public void reportForkedHistory(long logIndex, String witness) {
    dependencies.log().reportForkedHistory(logIndex, witness);
  }

  @Override
  public boolean isLogFromCopy() {
    return dependencies.log().isFromCopy();
  }

  @Override
  public void confirmCopiedLog() {
    dependencies.log().confirmCopy();
  }

  @Override
  public boolean hasFollowedConfirmedLeader() {
    return followedConfirmedLeader;
  }

  @Override
  public void announceConfirmedLog() {
    batcher.markHistoryConfirmed();
  }

  @Override
  public void reportWitnessedIndex(long logIndex, String witness) {
    dependencies.log().reportWitnessedIndex(logIndex, witness);
  }

  @Override
  public EventLoop getEventLoop() {
    return dependencies.network().getEventLoop();
  }

  @Override
  public RpcClient getRpcClient() {
    return rpcClient;
  }

  @Override
  public StateView getView() {
    return view;
  }

  @Override
  public ManagementLoopContext getManagement() {
    return management;
  }

  @Override
  public Settings getSettings() {
    return dependencies.settings();
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return dependencies.registry();
  }

  @Override
  public ByteString generateTokenKey() {
    return dependencies.generateTokenKey();
  }

  @Override
  public String getClusterId() {
    return dependencies.clusterId();
  }

  @Override
  public String getLeaderAddress() {
    return dependencies.log().getLeaderAddress();
  }

  @Override
  public List<String> getMemberAddresses() {
    return dependencies.log().getMemberAddresses();
  }

  @Override
  public long getAppliedTerm() {
    return dependencies.log().getAppliedTerm();
  }
}
