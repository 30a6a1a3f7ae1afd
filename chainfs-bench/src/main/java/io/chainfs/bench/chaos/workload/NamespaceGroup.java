package io.chainfs.bench.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.Event.NamespaceReturn;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Clients that run random operations on the same few paths. After a call with an unknown outcome
 * they move to a new directory, so no directory has more pending calls than the group has clients.
 */
final class NamespaceGroup {
  static final int CLIENT_COUNT = 4;

  private final WorkloadContext context;
  private final boolean contentOperations;
  private final String stagingDirectory;

  /** Calls whose staged file retention will move to the trash. */
  private final Queue<NamespaceCall> expiringPuts = new ConcurrentLinkedQueue<>();

  private final AtomicReference<@Nullable String> currentDirectory = new AtomicReference<>();

  NamespaceGroup(WorkloadContext context, boolean contentOperations) {
    this.context = context;
    this.contentOperations = contentOperations;
    stagingDirectory = context.createUniquePath("staging");
  }

  void runOperation(ChainFsClient client) throws InterruptedException {
    NamespaceCall call =
        NamespaceCalls.generateCall(
            ThreadLocalRandom.current(),
            context.getRecorder().issueCallId(),
            getOrCreateDirectory(client),
            contentOperations);
    if (call.operation() != NamespaceOperation.PUT_FILE) {
      recordCall(client, call);
      return;
    }
    try {
      stageFile(client, call).ifPresent(staged -> recordCall(client, staged));
    } catch (IOException e) {
      // The call has not started, so only the progress check sees this failure.
      context
          .getRecorder()
          .recordEvent(
              new NamespaceReturn(
                  call.callId(),
                  stagingDirectory,
                  Map.of(),
                  new Failure(ErrorCode.UNAVAILABLE, "staging failed: " + e)));
    }
  }

  /**
   * Writes the file of a put, and returns a put that is ready. Some files expire and are restored
   * first.
   */
  private Optional<NamespaceCall> stageFile(ChainFsClient client, NamespaceCall call)
      throws IOException {
    try (OutputStream output =
        client.create(getStagedPath(call), CreateOptions.DEFAULT.withMode(call.mode()))) {
      output.write(call.generateContent().getBytes(UTF_8));
    }
    NamespaceCall expiring = expiringPuts.poll();
    if (expiring == null) {
      client.setRetention(stagingDirectory, NamespaceCalls.RETENTION);
      client.setTimes(getStagedPath(call), Instant.EPOCH, null);
      expiringPuts.add(call);
      return Optional.empty();
    }
    String restoredPath = stagingDirectory + "-restored/" + expiring.callId();
    try {
      client.getTrash().restore(getStagedPath(expiring), 0, restoredPath);
    } catch (PathNotFoundException notExpired) {
      expiringPuts.add(expiring);
      return Optional.of(call);
    }
    client.setTimes(restoredPath, Instant.now(), null);
    client.rename(restoredPath, getStagedPath(expiring));
    client.delete(getStagedPath(call));
    return Optional.of(expiring).filter(staged -> staged.directory().equals(call.directory()));
  }

  private String getStagedPath(NamespaceCall call) {
    return stagingDirectory + "/" + call.callId();
  }

  private void recordCall(ChainFsClient client, NamespaceCall call) {
    Map<String, NamespaceEntry> entries = new TreeMap<>();
    Failure failure = null;
    context.getRecorder().recordEvent(call);
    try {
      executeCall(client, call, entries);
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
            if (contentOperations) {
              client.setRetention(directory, NamespaceCalls.RETENTION);
            }
            return true;
          } catch (IOException e) {
            return false;
          }
        });
    currentDirectory.set(directory);
    return directory;
  }

  private void executeCall(
      ChainFsClient client, NamespaceCall call, Map<String, NamespaceEntry> entries)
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
      case PUT_FILE -> client.rename(getStagedPath(call), path);
      case READ_FILE -> entries.put(call.path(), NamespaceEntry.ofContent(readFile(client, path)));
      case TRUNCATE -> client.truncate(path, call.size());
      case CONCAT -> client.concat(call.directory() + call.destination(), List.of(path));
      case MOVE_TO_TRASH -> client.getTrash().delete(path, true);
      case RESTORE_FROM_TRASH -> client.getTrash().restore(path);
      case PURGE_TRASH -> client.getTrash().purge(path);
      case SET_QUOTA -> client.setQuota(path, call.generateQuota());
      case GET_USAGE -> {
        DirectoryUsage usage = client.getUsage(path);
        entries.put(
            call.path(),
            NamespaceEntry.ofUsage(usage.length(), usage.fileCount() + usage.directoryCount()));
      }
    }
    for (FileStatus status : statuses) {
      entries.put(
          status.path().substring(call.directory().length()),
          new NamespaceEntry(status.directory(), status.mode()));
    }
  }

  /** Reports a deletion after the open like a truncate: the read has no result. */
  private static String readFile(ChainFsClient client, String path) throws IOException {
    InputStream input = client.open(path);
    try (input) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (PathNotFoundException e) {
      throw new ChainFsException(
          ErrorCode.FILE_TRUNCATED, "deleted after it was opened: " + path, e);
    }
  }
}
