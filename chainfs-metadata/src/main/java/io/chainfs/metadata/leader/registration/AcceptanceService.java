package io.chainfs.metadata.leader.registration;

import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AcceptDirectoriesRequest;
import io.chainfs.protocol.message.Empty;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code admin accept-directories}. */
public final class AcceptanceService {
  private static final Logger logger = LoggerFactory.getLogger(AcceptanceService.class);

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final WaitingNodes waitingNodes;

  /** The check of a large node can outlast one attempt of the call, whose retry then joins it. */
  private final Map<AcceptDirectoriesRequest, CompletableFuture<Empty>> runningCalls =
      new HashMap<>();

  public AcceptanceService(
      LeaderRuntime runtime, NodeRegistry registry, WaitingNodes waitingNodes) {
    this.runtime = runtime;
    this.registry = registry;
    this.waitingNodes = waitingNodes;
  }

  public void registerHandlers() {
    runtime
        .getContext()
        .register(AdminMethods.ACCEPT_DIRECTORIES, (peer, request) -> acceptDirectories(request));
  }

  private CompletableFuture<Empty> acceptDirectories(AcceptDirectoriesRequest request)
      throws ChainFsException {
    CompletableFuture<Empty> running = runningCalls.get(request);
    if (running != null) {
      return running;
    }
    DirectoryComparison change =
        waitingNodes
            .findChange(request.getChangeId())
            .orElseThrow(WaitingNodes::createUnknownChangeError);
    CompletableFuture<Void> check =
        request.getAcceptDataLoss()
            ? CompletableFuture.completedFuture(null)
            : new LastReplicaVerifier(runtime, registry, waitingNodes, change).run();
    CompletableFuture<Empty> call =
        check
            .thenCompose(checked -> waitingNodes.acceptChange(request.getChangeId()))
            .thenApply(
                committed -> {
                  logger.warn(
                      "An operator has accepted the directories at {} with acceptDataLoss={}: {}",
                      change.request().getAddress(),
                      request.getAcceptDataLoss(),
                      change.listDifferences());
                  return Empty.getDefaultInstance();
                });
    runningCalls.put(request, call);
    call.whenComplete((result, error) -> runningCalls.remove(request));
    return call;
  }
}
