package io.chainfs.simulation.workload;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.history.NamespaceCall;
import io.chainfs.simulation.history.NamespaceOperation;
import io.chainfs.simulation.history.NamespaceOperation.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Races with other clients over a few names in one directory. A session is one call. */
final class NamespaceActor extends Actor {
  static final String DIRECTORY = "/names";

  private static final List<String> NAMES = List.of("a", "b", "c");

  private boolean outcomeUnknown;

  NamespaceActor(Workload workload, ClientHost host) {
    super(workload, host);
  }

  @Override
  CompletableFuture<?> runSession() {
    int nameIndex = sampler.chooseInt(0, NAMES.size() - 1);
    String otherName =
        NAMES.get((nameIndex + sampler.chooseInt(1, NAMES.size() - 1)) % NAMES.size());
    NamespaceOperation operation =
        new NamespaceOperation(
            sampler.choose(List.of(Kind.values())),
            NAMES.get(nameIndex),
            otherName,
            sampler.chooseInt(0, 0777));
    long startNanos = simulation.nanoTime();
    return sendCall(operation)
        .exceptionally(this::describeError)
        .thenAccept(
            result -> {
              NamespaceCall call =
                  new NamespaceCall(
                      host.getName(),
                      operation,
                      outcomeUnknown ? Optional.empty() : Optional.of(result),
                      startNanos,
                      simulation.nanoTime());
              history.publish(listener -> listener.onNamespaceCall(call));
            });
  }

  /** A call that may still take effect would overlap with this client's next one. */
  @Override
  boolean isStopping() {
    return outcomeUnknown || super.isStopping();
  }

  private CompletableFuture<String> sendCall(NamespaceOperation operation) {
    String path = DIRECTORY + "/" + operation.name();
    AsyncClient client = host.getClient();
    return switch (operation.kind()) {
      case CREATE_DIRECTORY -> describeSuccess(client.createDirectories(path, operation.mode()));
      case RENAME ->
          describeSuccess(
              client.rename(path, DIRECTORY + "/" + operation.otherName(), /* overwrite= */ false));
      case DELETE -> describeSuccess(client.delete(path, /* recursive= */ false));
      case SET_MODE ->
          describeSuccess(
              client.setAttributes(
                  SetAttributesRequest.newBuilder()
                      .setPath(path)
                      .setMode(operation.mode())
                      .build()));
      case GET_STATUS ->
          client
              .getStatus(path, LengthMode.FLUSHED)
              .thenApply(status -> Integer.toString(status.mode()));
      case LIST ->
          client
              .call(
                  NamespaceMethods.LIST_DIRECTORY,
                  ListDirectoryRequest.newBuilder().setPath(DIRECTORY).build())
              .thenApply(NamespaceActor::formatListing);
    };
  }

  private static CompletableFuture<String> describeSuccess(CompletableFuture<?> mutation) {
    return mutation.thenApply(response -> NamespaceOperation.SUCCESS);
  }

  private String describeError(Throwable error) {
    ErrorCode code = ChainFsException.from(error).getCode();
    outcomeUnknown = code == ErrorCode.TIMEOUT || code == ErrorCode.UNAVAILABLE;
    return code.name();
  }

  private static String formatListing(ListDirectoryResponse listing) {
    Map<String, Integer> modesByName = new LinkedHashMap<>();
    listing.getEntriesList().forEach(entry -> modesByName.put(entry.getPath(), entry.getMode()));
    return modesByName.toString();
  }
}
