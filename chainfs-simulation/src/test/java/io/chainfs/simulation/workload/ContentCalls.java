package io.chainfs.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.bench.chaos.workload.NamespaceCalls;
import io.chainfs.client.AsyncClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SequentialReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sends one client's calls on the tree of {@link ContentActor}. */
record ContentCalls(ClientHost host) {
  static final String ROOT = "/content";
  static final String TREE = ROOT + "/tree";

  private static final String EXPIRING_DIRECTORY = ROOT + "/expiring";
  private static final Duration EXPIRY_POLL_INTERVAL = Duration.ofMillis(500);

  CompletableFuture<?> createDirectories() {
    return CompletableFuture.allOf(
        Stream.of(TREE, EXPIRING_DIRECTORY)
            .map(
                path ->
                    host.getClient()
                        .createDirectories(path, NamespaceCalls.OWNER_MODE)
                        .thenCompose(
                            created ->
                                host.getClient().setRetention(path, NamespaceCalls.RETENTION)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Writes the file of a put. With {@code expire}, retention moves it to the trash on its way. */
  CompletableFuture<?> stageFile(NamespaceCall call, boolean expire) {
    AsyncClient client = host.getClient();
    String path = expire ? EXPIRING_DIRECTORY + "/" + call.callId() : getStagedPath(call);
    CompletableFuture<Long> closed =
        client
            .create(path, CreateOptions.DEFAULT.withMode(call.mode()).withCreateParents(false))
            .thenCompose(
                writer -> ClientHost.writeAndClose(writer, UTF_8.encode(call.generateContent())));
    return !expire
        ? closed
        : closed
            .thenCompose(length -> setModificationTime(path, Long.MIN_VALUE))
            .thenCompose(aged -> restoreAfterExpiry(path, getStagedPath(call)))
            .thenCompose(
                restored ->
                    setModificationTime(
                        getStagedPath(call), host.getProcess().getEventLoop().currentTimeMillis()));
  }

  CompletableFuture<Map<String, NamespaceEntry>> sendCall(NamespaceCall call) {
    AsyncClient client = host.getClient();
    String path = TREE + call.path();
    return switch (call.operation()) {
      case READ_FILE ->
          host.open(path)
              .thenCompose(ContentCalls::readContent)
              .thenApply(
                  content ->
                      Map.of(call.path(), NamespaceEntry.ofContent(new String(content, UTF_8))));
      case GET_USAGE ->
          client
              .getUsage(path)
              .thenApply(
                  usage ->
                      Map.of(
                          call.path(),
                          NamespaceEntry.ofUsage(
                              usage.length(), usage.fileCount() + usage.directoryCount())));
      case LIST_DIRECTORY ->
          client
              .listDirectory(path, "", 0, LengthMode.FLUSHED)
              .thenApply(
                  page ->
                      page.entries().stream()
                          .collect(
                              Collectors.toMap(
                                  status -> status.path().substring(TREE.length()),
                                  status ->
                                      new NamespaceEntry(status.directory(), status.mode()))));
      default -> sendMutation(client, call, path).thenApply(response -> Map.of());
    };
  }

  private static CompletableFuture<?> sendMutation(
      AsyncClient client, NamespaceCall call, String path) {
    return switch (call.operation()) {
      case PUT_FILE -> client.rename(getStagedPath(call), path, /* overwrite= */ false);
      case CREATE_DIRECTORIES -> client.createDirectories(path, call.mode());
      case RENAME -> client.rename(path, TREE + call.destination(), /* overwrite= */ false);
      case DELETE_RECURSIVELY -> client.delete(path, /* recursive= */ true);
      case TRUNCATE -> client.truncate(path, call.size());
      case CONCAT -> client.concat(TREE + call.destination(), List.of(path));
      case MOVE_TO_TRASH -> client.moveToTrash(path, /* recursive= */ true);
      case RESTORE_FROM_TRASH -> client.restoreFromTrash(path, 0, path);
      case PURGE_TRASH -> client.purgeTrash(TrashSelection.newBuilder().setPath(path).build());
      case SET_QUOTA -> client.setQuota(path, call.generateQuota());
      default -> throw new IllegalArgumentException("unexpected operation=" + call.operation());
    };
  }

  private CompletableFuture<Empty> setModificationTime(String path, long timeMillis) {
    return host.getClient()
        .setAttributes(
            SetAttributesRequest.newBuilder()
                .setPath(path)
                .setModificationTimeMillis(timeMillis)
                .build());
  }

  private CompletableFuture<Empty> restoreAfterExpiry(String path, String destination) {
    return host.getProcess()
        .getEventLoop()
        .sleep(EXPIRY_POLL_INTERVAL)
        .thenCompose(elapsed -> host.getClient().restoreFromTrash(path, 0, destination))
        .exceptionallyCompose(
            error ->
                isNotFound(error) ? restoreAfterExpiry(path, destination) : failedFuture(error));
  }

  /** Reports a deletion after the open like a truncate: the read has no result. */
  private static CompletableFuture<byte[]> readContent(SequentialReader reader) {
    return reader
        .readToEnd()
        .whenComplete((content, error) -> reader.close())
        .exceptionallyCompose(
            error ->
                failedFuture(
                    isNotFound(error)
                        ? new ChainFsException(
                            ErrorCode.FILE_TRUNCATED, "deleted after it was opened")
                        : error));
  }

  private static boolean isNotFound(Throwable error) {
    return ChainFsException.from(error).getCode() == ErrorCode.FILE_NOT_FOUND;
  }

  private static String getStagedPath(NamespaceCall call) {
    return ROOT + "/staged-" + call.callId();
  }
}
