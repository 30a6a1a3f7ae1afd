package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.Event.NamespaceReturn;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Clients that run random operations on the same few paths. After a call with an unknown outcome
 * they move to a new directory, so no directory has more pending calls than the group has clients.
 */
final class NamespaceGroup {
  static final int CLIENT_COUNT = 4;

  private static final List<String> PATHS = List.of("/a", "/b", "/c", "/a/x", "/a/y", "/b/x");
  private static final int OWNER_MODE_BITS = 0700;

  private final WorkloadContext context;
  private final AtomicReference<@Nullable String> currentDirectory = new AtomicReference<>();

  NamespaceGroup(WorkloadContext context) {
    this.context = context;
  }

  void runOperation(ChainFsClient client) throws InterruptedException {
    NamespaceCall call = generateCall(getOrCreateDirectory(client));
    Map<String, NamespaceEntry> entries = new TreeMap<>();
    Failure failure = null;
    context.getRecorder().recordEvent(call);
    try {
      for (FileStatus status : executeCall(client, call)) {
        entries.put(
            status.path().substring(call.directory().length()),
            new NamespaceEntry(status.directory(), status.mode()));
      }
    } catch (IOException e) {
      failure = Failure.from(e);
      if (!NamespaceOperation.isRefusal(failure.code())) {
        currentDirectory.compareAndSet(call.directory(), null);
      }
    }
    context
        .getRecorder()
        .recordEvent(new NamespaceReturn(call.callId(), call.directory(), entries, failure));
  }

  private synchronized String getOrCreateDirectory(ChainFsClient client)
      throws InterruptedException {
    String existing = currentDirectory.get();
    if (existing != null) {
      return existing;
    }
    String directory = context.createUniquePath("namespace");
    WorkloadContext.retryUntilSuccess(
        () -> {
          try {
            client.createDirectories(directory);
            return true;
          } catch (IOException e) {
            return false;
          }
        });
    currentDirectory.set(directory);
    return directory;
  }

  private NamespaceCall generateCall(String directory) {
    Random random = ThreadLocalRandom.current();
    NamespaceOperation[] operations = NamespaceOperation.values();
    NamespaceOperation operation = operations[random.nextInt(operations.length)];
    boolean listRoot = operation == NamespaceOperation.LIST_DIRECTORY && random.nextBoolean();
    return new NamespaceCall(
        context.getRecorder().issueCallId(),
        directory,
        operation,
        listRoot ? "" : PATHS.get(random.nextInt(PATHS.size())),
        operation == NamespaceOperation.RENAME ? PATHS.get(random.nextInt(PATHS.size())) : "",
        OWNER_MODE_BITS | random.nextInt(0100));
  }

  private static List<FileStatus> executeCall(ChainFsClient client, NamespaceCall call)
      throws IOException {
    String path = call.directory() + call.path();
    List<FileStatus> statuses = new ArrayList<>();
    switch (call.operation()) {
      // The close changes no checked attribute, and fails if another client deletes the file first.
      case CREATE_FILE ->
          client
              .create(path, CreateOptions.DEFAULT.withCreateParents(false).withMode(call.mode()))
              .closeAsync();
      case CREATE_DIRECTORIES -> client.createDirectories(path, call.mode());
      case RENAME -> client.rename(path, call.directory() + call.destination());
      case DELETE -> client.delete(path);
      case DELETE_RECURSIVELY -> client.delete(path, true);
      case SET_MODE -> client.setMode(path, call.mode());
      case GET_STATUS -> statuses.add(client.getStatus(path, LengthMode.SEALED));
      case LIST_DIRECTORY ->
          statuses.addAll(client.listDirectory(path, "", 0, LengthMode.SEALED).entries());
    }
    return statuses;
  }
}
