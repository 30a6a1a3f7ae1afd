package io.chainfs.client.internal.async;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.DirectoryPage;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.internal.read.ReadSession;
import io.chainfs.client.internal.read.ReadSession.ResolvedLength;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads statuses and listings, and completes the lengths of open files from storage nodes. */
final class StatusReader {
  private static final int MAX_CONCURRENT_LENGTH_COUNT = 256;

  /**
   * How long a listing retries the storage nodes of an open file before it reports a lower bound.
   */
  private static final Duration LISTING_LENGTH_TIMEOUT = Duration.ofMillis(500);

  /** A directory with short-lived files may change during every attempt. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final long UNKNOWN_LENGTH = -1;

  /** A length that was resolved before a truncate is not reused after it. */
  private record FileVersion(long fileId, long truncationCount) {
    FileVersion(FileInfo file) {
      this(file.getFileId(), file.getTruncationCount());
    }
  }

  private interface LengthSource {
    CompletableFuture<ResolvedLength> queryLength(FileInfo file);
  }

  private final EventLoop loop;
  private final MetadataChannel metadata;
  private final Duration timeout;
  private final ReadSession readSession;

  StatusReader(
      EventLoop loop, MetadataChannel metadata, Duration timeout, ReadSession readSession) {
    this.loop = loop;
    this.metadata = metadata;
    this.timeout = timeout;
    this.readSession = readSession;
  }

  CompletableFuture<FileStatus> getStatus(String path, LengthMode lengthMode) {
    return readStatus(path, lengthMode, new HashMap<>(), loop.nanoTime());
  }

  CompletableFuture<DirectoryPage> listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) {
    ListDirectoryRequest request =
        ListDirectoryRequest.newBuilder()
            .setPath(path)
            .setStartAfter(startAfter)
            .setLimit(limit)
            .build();
    return readPage(request, lengthMode, new HashMap<>(), 1, Long.MAX_VALUE);
  }

  CompletableFuture<Optional<DirectoryUsage>> findFlushedUsage(String path, boolean awaitLengths) {
    return readUsage(
        GetUsageRequest.newBuilder().setPath(path).setListOpenFiles(true).build(),
        awaitLengths ? readSession::resolveLength : this::queryListedLength,
        new HashMap<>(),
        1);
  }

  private CompletableFuture<FileStatus> readStatus(
      String path,
      LengthMode lengthMode,
      Map<FileVersion, ResolvedLength> lengths,
      long startNanos) {
    return metadata
        .call(NamespaceMethods.GET_STATUS, PathRequest.newBuilder().setPath(path).build(), timeout)
        .thenCompose(
            file ->
                resolveLengths(List.of(file), lengthMode, readSession::resolveLength, lengths)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(createStatus(file.getPath(), file, lengths))
                                : readSession.repeatQuery(
                                    path,
                                    startNanos,
                                    () -> readStatus(path, lengthMode, lengths, startNanos))));
  }

  private CompletableFuture<Optional<DirectoryUsage>> readUsage(
      GetUsageRequest request,
      LengthSource source,
      Map<FileVersion, ResolvedLength> lengths,
      int attempt) {
    return metadata
        .call(NamespaceMethods.GET_USAGE, request, timeout)
        .thenCompose(
            usage ->
                resolveLengths(
                        usage.getOpenFiles().getFilesList(), LengthMode.FLUSHED, source, lengths)
                    .thenCompose(
                        complete ->
                            complete || attempt == MAX_ATTEMPT_COUNT
                                ? completedFuture(addFlushedBytes(usage, lengths))
                                : readUsage(request, source, lengths, attempt + 1)));
  }

  private static Optional<DirectoryUsage> addFlushedBytes(
      UsageInfo usage, Map<FileVersion, ResolvedLength> lengths) {
    if (!usage.hasOpenFiles()) {
      return Optional.empty();
    }
    long length = usage.getSealedLength();
    for (FileInfo file : usage.getOpenFiles().getFilesList()) {
      long fileLength = findLength(file, lengths).orElse(UNKNOWN_LENGTH);
      if (fileLength == UNKNOWN_LENGTH) {
        return Optional.empty();
      }
      length += Math.max(0, fileLength - file.getSealedLength());
    }
    return Optional.of(
        UsageMessages.convertUsage(usage.toBuilder().setSealedLength(length).build()));
  }

  /**
   * Lists again if an open file changes before its length is known, because that length and the
   * other entries may never have existed together. Each attempt queries all lengths, so that none
   * is older than the names. An earlier length is used only for a file that has changed again.
   *
   * @param lastFileId no file with a higher ID existed when the call started
   */
  private CompletableFuture<DirectoryPage> readPage(
      ListDirectoryRequest request,
      LengthMode lengthMode,
      Map<FileVersion, ResolvedLength> lengths,
      int attempt,
      long lastFileId) {
    return metadata
        .call(NamespaceMethods.LIST_DIRECTORY, request, timeout)
        .thenCompose(
            page ->
                refreshLengths(page.getEntriesList(), lengthMode, lengths)
                    .thenCompose(
                        complete -> {
                          if (!complete && attempt < MAX_ATTEMPT_COUNT) {
                            return readPage(
                                request,
                                lengthMode,
                                lengths,
                                attempt + 1,
                                page.hasLastFileId()
                                    ? Math.min(lastFileId, page.getLastFileId())
                                    : lastFileId);
                          }
                          addLengthsOfNewFiles(page, lastFileId, lengths);
                          return completedFuture(createPage(request, page, lengths));
                        }));
  }

  /** Like {@link #resolveLengths}, but also replaces the known lengths. */
  private CompletableFuture<Boolean> refreshLengths(
      List<FileInfo> files, LengthMode lengthMode, Map<FileVersion, ResolvedLength> lengths) {
    Map<FileVersion, ResolvedLength> newLengths = new HashMap<>();
    return resolveLengths(files, lengthMode, this::queryListedLength, newLengths)
        .thenApply(
            complete -> {
              // A length from newer metadata serves the next attempt, unless it displaces a usable
              // one.
              files.stream()
                  .filter(file -> !lacksLength(file, newLengths) || lacksLength(file, lengths))
                  .map(FileVersion::new)
                  .filter(newLengths::containsKey)
                  .forEach(version -> lengths.put(version, newLengths.get(version)));
              return complete || files.stream().noneMatch(file -> lacksLength(file, lengths));
            });
  }

  private static boolean lacksLength(FileInfo file, Map<FileVersion, ResolvedLength> lengths) {
    return file.getOpen() && findLength(file, lengths).isEmpty();
  }

  /** No flush of a file that is newer than the call has preceded the call. */
  private static void addLengthsOfNewFiles(
      ListDirectoryResponse page, long lastFileId, Map<FileVersion, ResolvedLength> lengths) {
    page.getEntriesList().stream()
        .filter(file -> file.getFileId() > lastFileId && findLength(file, lengths).isEmpty())
        .forEach(
            file ->
                lengths.put(new FileVersion(file), new ResolvedLength(file.getSealedLength(), 0)));
  }

  /**
   * Adds the missing lengths of open files. Completes with false if one of them was deleted, or has
   * another version.
   */
  private CompletableFuture<Boolean> resolveLengths(
      List<FileInfo> files,
      LengthMode lengthMode,
      LengthSource source,
      Map<FileVersion, ResolvedLength> lengths) {
    if (lengthMode == LengthMode.SEALED) {
      return completedFuture(true);
    }
    Predicate<FileInfo> lacksLength = file -> lacksLength(file, lengths);
    return resolveBatches(files.stream().filter(lacksLength).toList(), source, lengths)
        .thenApply(resolved -> files.stream().noneMatch(lacksLength));
  }

  private CompletableFuture<Void> resolveBatches(
      List<FileInfo> files, LengthSource source, Map<FileVersion, ResolvedLength> lengths) {
    if (files.isEmpty()) {
      return completedFuture(null);
    }
    int batchSize = Math.min(files.size(), MAX_CONCURRENT_LENGTH_COUNT);
    return CompletableFuture.allOf(
            files.stream()
                .limit(batchSize)
                .map(file -> resolveLength(file, source, lengths))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            resolved -> resolveBatches(files.subList(batchSize, files.size()), source, lengths));
  }

  private CompletableFuture<Void> resolveLength(
      FileInfo file, LengthSource source, Map<FileVersion, ResolvedLength> lengths) {
    return source
        .queryLength(file)
        // Below feature level 3, only clients that may read the file get its length.
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.PERMISSION_DENIED)
                    ? completedFuture(new ResolvedLength(UNKNOWN_LENGTH, 0))
                    : failedFuture(error))
        .thenAccept(length -> lengths.put(new FileVersion(file), length))
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.FILE_NOT_FOUND) || hasCode(error, ErrorCode.FILE_TRUNCATED)
                    ? completedFuture(null)
                    : failedFuture(error));
  }

  /** One unavailable file must not fail the listing of its directory. */
  private CompletableFuture<ResolvedLength> queryListedLength(FileInfo file) {
    return readSession
        .resolveLength(file, LISTING_LENGTH_TIMEOUT)
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.BLOCK_UNAVAILABLE)
                    ? completedFuture(new ResolvedLength(UNKNOWN_LENGTH, 0))
                    : failedFuture(error));
  }

  /** Ignores a length from metadata newer than {@code file}, which may include a concat. */
  private static Optional<Long> findLength(
      FileInfo file, Map<FileVersion, ResolvedLength> lengths) {
    return Optional.ofNullable(lengths.get(new FileVersion(file)))
        .filter(resolved -> resolved.sealedLength() <= file.getSealedLength())
        .map(ResolvedLength::length);
  }

  private static boolean hasCode(Throwable error, ErrorCode code) {
    return ChainFsException.from(error).getCode() == code;
  }

  private static DirectoryPage createPage(
      ListDirectoryRequest request,
      ListDirectoryResponse page,
      Map<FileVersion, ResolvedLength> lengths) {
    String pathPrefix = request.getPath() + (request.getPath().endsWith("/") ? "" : "/");
    List<FileInfo> files = page.getEntriesList();
    return new DirectoryPage(
        files.stream()
            .map(file -> createStatus(pathPrefix + file.getPath(), file, lengths))
            .toList(),
        page.getHasMore(),
        files.isEmpty() ? request.getStartAfter() : files.get(files.size() - 1).getPath(),
        page.getDirectoryId(),
        page.hasLastFileId() ? page.getLastFileId() : Long.MAX_VALUE);
  }

  private static FileStatus createStatus(
      String path, FileInfo file, Map<FileVersion, ResolvedLength> lengths) {
    long length =
        file.getOpen() ? findLength(file, lengths).orElse(UNKNOWN_LENGTH) : file.getSealedLength();
    return new FileStatus(
        path,
        file.getFileId(),
        file.getDirectory(),
        Math.max(length, file.getSealedLength()),
        length == UNKNOWN_LENGTH,
        file.getOpen(),
        file.getBlockSize(),
        Instant.ofEpochMilli(file.getModificationTimeMillis()),
        Instant.ofEpochMilli(file.getAccessTimeMillis()),
        file.getOwner(),
        file.getGroup(),
        file.getMode());
  }
}
