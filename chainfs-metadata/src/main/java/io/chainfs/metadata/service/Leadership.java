package io.chainfs.metadata.service;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.rpc.MethodPolicies;
import io.chainfs.metadata.rpc.MethodPolicy;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.deletion.DeletionBarrier;
import io.chainfs.metadata.service.deletion.ReclaimDriver;
import io.chainfs.metadata.service.deletion.WriterFencer;
import io.chainfs.metadata.service.group.ReachabilityMonitor;
import io.chainfs.metadata.service.group.RevocationRecorder;
import io.chainfs.metadata.service.group.UpgradeHandler;
import io.chainfs.metadata.service.namespace.NamespaceHandlers;
import io.chainfs.metadata.service.namespace.NamespaceMaintenance;
import io.chainfs.metadata.service.queue.PendingFutures;
import io.chainfs.metadata.service.runtime.OldClients;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.snapshot.SnapshotService;
import io.chainfs.metadata.service.watch.WatchService;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Everything that exists only while this member leads. */
final class Leadership {

  private final ServiceDependencies dependencies;
  private final ServingLoopContext context;
  private final LeaderServices leader;
  private final WriterFencer fencer;
  private final DeletionBarrier deletionBarrier;
  private final ReclaimDriver reclaimDriver;
  private final NamespaceMaintenance maintenance;
  private final WatchService watches;
  private final PendingFutures pendingCalls = new PendingFutures();
  private boolean closed;

  /** {@code afterOutage} tells that the group has had no leader since this member started. */
  Leadership(
      ServiceDependencies dependencies,
      MetadataState state,
      RpcClient rpcClient,
      LeaderServices.Factory servicesFactory,
      boolean afterOutage,
      boolean followedConfirmedLeader) {
    this.dependencies = dependencies;
    context = new ServingLoopContext(dependencies, state, rpcClient, followedConfirmedLeader);
    leader = servicesFactory.startServices(context);
    reclaimDriver = new ReclaimDriver(context, state);
    fencer = new WriterFencer(context, state, leader);
    deletionBarrier = new DeletionBarrier(state, fencer);
    CompletableFuture<Void> nodesReady =
        afterOutage ? leader.awaitStorageNodes() : CompletableFuture.completedFuture(null);
    new NamespaceHandlers(context, state, leader).registerHandlers(nodesReady);
    maintenance =
        new NamespaceMaintenance(
            context,
            state.getReader(),
            state.getEventReader().log(),
            state.getDeferredCloses(),
            state.getObjectReader());
    watches = new WatchService(context, state.getEventReader());
    new SnapshotService(context, state, leader).start();
    UpgradeHandler upgrades = new UpgradeHandler(context, dependencies);
    context.register(GroupMethods.UPGRADE, (peer, request) -> upgrades.handleUpgrade(request));
    new ReachabilityMonitor(dependencies.log(), context).scheduleRound();
    dependencies
        .network()
        .findRevocations()
        .map(known -> new RevocationRecorder(context, known, state.listRevokedCertificateIds()))
        .ifPresent(RevocationRecorder::recordRevocations);
    reclaimDriver.continueReclaim();
    if (state.getSummary().getTokenKey().isEmpty()) {
      // Clients need the cluster's UUID, which derives from the first entry.
      context.commitFeatureLevel(dependencies.getFeatureLevel(state.getSummary()));
    }
  }

  LeaderServices getLeader() {
    return leader;
  }

  int getProposedFeatureLevel() {
    return context.getProposedFeatureLevel();
  }

  /** Fails with NOT_LEADER if the leadership ends first. */
  CompletableFuture<Void> awaitHistoryConfirmation() {
    CompletableFuture<Void> confirmation = leader.awaitHistoryConfirmation().copy();
    pendingCalls.add(confirmation);
    return confirmation;
  }

  /** A call that is pending when the leadership ends fails with NOT_LEADER, whatever it awaits. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> handleCall(
      RpcMethod<Q, R> method, PeerIdentity peer, Q request) throws ChainFsException {
    MethodPolicy<Q> policy = MethodPolicies.getPolicy(method);
    policy.checkRequestSize(request);
    OldClients.checkRequest(request);
    CompletableFuture<R> handled = runHandler(method, peer, request);
    if (handled.isDone() && deletionBarrier.isOpen()) {
      return handled;
    }
    CompletableFuture<R> call = new CompletableFuture<>();
    pendingCalls.add(call);
    handled.whenComplete(
        (response, error) -> {
          if (closed) {
            return;
          }
          if (deletionBarrier.isOpen()) {
            completeCall(call, response, error);
          } else {
            deletionBarrier
                .awaitFences(policy.scope(), request, error)
                .whenComplete(
                    (fenced, fenceError) ->
                        completeCall(call, response, fenceError == null ? error : fenceError));
          }
        });
    return call;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> runHandler(
      RpcMethod<Q, R> method, PeerIdentity peer, Q request) throws ChainFsException {
    if (MethodPolicies.getPolicy(method).server() == MethodPolicy.Server.CONFIRMED_LEADER) {
      CompletableFuture<Void> confirmation = leader.awaitHistoryConfirmation();
      if (!confirmation.isDone()) {
        return confirmation.thenCompose(
            confirmed -> {
              try {
                return runHandler(method, peer, request);
              } catch (ChainFsException e) {
                return CompletableFuture.failedFuture(e);
              }
            });
      }
    }
    return context.getHandler(method).handle(peer, request);
  }

  private static <R> void completeCall(
      CompletableFuture<R> call, R response, @Nullable Throwable error) {
    if (error == null) {
      call.complete(response);
    } else {
      call.completeExceptionally(error);
    }
  }

  void completeEntry(LogEntry entry, List<CommandResult> results) {

    context.completeBatch(entry, results);
    watches.handleAppliedEntry();
    reclaimDriver.continueReclaim();
  }

  void close() {
    closed = true;
    fencer.close();
    maintenance.close();
    leader.close();
    context.close();
    pendingCalls.failAll(dependencies.createNotLeaderError());
  }
}
