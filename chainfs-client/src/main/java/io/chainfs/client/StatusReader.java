package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.internal.read.ReadSession;
import io.chainfs.client.internal.read.ReadSession.ResolvedLength;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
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

  private static final Duration USAGE_RETRY_DELAY = Duration.ofMillis(250);

  /** A directory with short-lived files may change during every attempt. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final ResolvedLength UNKNOWN_LENGTH = new ResolvedLength(-1, 0);

  /** A length that was resolved before a truncate is not reused after it. */
  private record FileVersion(long fileId, long truncationCount) {
    FileVersion(FileInfo file) {
      this(file.getFileId(), file.getTruncationCount());
    }
  }

  private interface LengthSource {
    CompletableFuture<ResolvedLength> queryLength(FileInfo file);
  }

  private final AsyncClient client;
  private final ReadSession readSession;

  StatusReader(AsyncClient client, ReadSession readSession) {
    this.client = client;
    this.readSession = readSession;
  }

  CompletableFuture<FileStatus> getStatus(PathRequest request, LengthMode lengthMode) {
    return readStatus(request, lengthMode, new HashMap<>(), client.getEventLoop().nanoTime());
  }

  CompletableFuture<DirectoryPage> listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) {
    ListDirectoryRequest request =
        ListDirectoryRequest.newBuilder()
            .setPath(path)
            .setStartAfter(startAfter)
            .setLimit(limit)
            .setListOpenBlocks(lengthMode == LengthMode.FLUSHED)
            .build();
    return readPage(request, lengthMode, 1);
  }

  CompletableFuture<Optional<DirectoryUsage>> findFlushedUsage(String path, boolean awaitLengths) {
    return findFlushedUsage(
        GetUsageRequest.newBuilder().setPath(path).setListOpenFiles(true).build(),
        awaitLengths,
        client.getEventLoop().nanoTime() + readSession.getReadTimeout().toNanos());
  }

  /** The leader tries only once to get the length of a file that this user cannot reach. */
  private CompletableFuture<Optional<DirectoryUsage>> findFlushedUsage(
      GetUsageRequest request, boolean awaitLengths, long deadlineNanos) {
    EventLoop loop = client.getEventLoop();
    LengthSource source =
        awaitLengths
            ? readSession::resolveLength
            : file ->
                tolerateUnavailability(readSession.resolveLength(file, LISTING_LENGTH_TIMEOUT));
    return readUsage(request, source, new HashMap<>(), 1)
        .exceptionallyCompose(
            error -> {
              if (!hasCode(error, ErrorCode.BLOCK_UNAVAILABLE)) {
                return failedFuture(error);
              }
              if (!awaitLengths) {
                return completedFuture(Optional.empty());
              }
              return deadlineNanos - loop.nanoTime() <= 0
                  ? failedFuture(error)
                  : loop.sleep(USAGE_RETRY_DELAY)
                      .thenCompose(elapsed -> findFlushedUsage(request, true, deadlineNanos));
            });
  }

  private CompletableFuture<FileStatus> readStatus(
      PathRequest request,
      LengthMode lengthMode,
      Map<FileVersion, ResolvedLength> lengths,
      long startNanos) {
    return client
        .call(NamespaceMethods.GET_STATUS, request)
        .thenCompose(
            file ->
                resolveLengths(List.of(file), lengthMode, readSession::resolveLength, lengths)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(createStatus(file.getPath(), file, lengths))
                                : readSession.repeatQuery(
                                    request.getPath(),
                                    startNanos,
                                    () -> readStatus(request, lengthMode, lengths, startNanos))));
  }

  private CompletableFuture<Optional<DirectoryUsage>> readUsage(
      GetUsageRequest request,
      LengthSource source,
      Map<FileVersion, ResolvedLength> lengths,
      int attempt) {
    return client
        .call(NamespaceMethods.GET_USAGE, request)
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
      long fileLength = findLength(file, lengths).orElse(UNKNOWN_LENGTH.length());
      if (fileLength < 0) {
        return Optional.empty();
      }
      length += Math.max(0, fileLength - file.getSealedLength());
    }
    return Optional.of(
        UsageMessages.convertUsage(usage.toBuilder().setSealedLength(length).build()));
  }

  /**
   * Every length is measured after the names. If an open file is deleted or truncated in between,
   * the page is listed again, and the last attempt reports a lower bound.
   */
  private CompletableFuture<DirectoryPage> readPage(
      ListDirectoryRequest request, LengthMode lengthMode, int attempt) {
    Map<FileVersion, ResolvedLength> lengths = new HashMap<>();
    return client
        .call(NamespaceMethods.LIST_DIRECTORY, request)
        .thenCompose(
            page ->
                resolveLengths(
                        page.getEntriesList(),
                        lengthMode,
                        file -> queryListedLength(page, file),
                        lengths)
                    .thenCompose(
                        complete ->
                            complete || attempt == MAX_ATTEMPT_COUNT
                                ? completedFuture(createPage(request, page, lengths))
                                : readPage(request, lengthMode, attempt + 1)));
  }

  /** A page lacks the open blocks if they do not fit, or if its server is of release 0.4.0. */
  /** S3 cannot mark a length as a lower bound, so this waits for each as a status does. */
  CompletableFuture<ListDirectoryResponse> listObjects(
      ListObjectsRequest request, long startNanos) {
    Map<FileVersion, ResolvedLength> lengths = new HashMap<>();
    return client
        .call(ObjectMethods.LIST_OBJECTS, request)
        .thenCompose(
            page ->
                resolveLengths(
                        page.getEntriesList(),
                        LengthMode.FLUSHED,
                        file -> awaitListedLength(page, file),
                        lengths)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(replaceLengths(page, lengths))
                                : readSession.repeatQuery(
                                    request.getBucket(),
                                    startNanos,
                                    () -> listObjects(request, startNanos))));
  }

  private CompletableFuture<ResolvedLength> awaitListedLength(
      ListDirectoryResponse page, FileInfo file) {
    return queryListedLength(page, file)
        .thenCompose(
            length ->
                length.equals(UNKNOWN_LENGTH)
                    ? readSession.resolveLength(file)
                    : completedFuture(length));
  }

  private static ListDirectoryResponse replaceLengths(
      ListDirectoryResponse page, Map<FileVersion, ResolvedLength> lengths) {
    ListDirectoryResponse.Builder resolved = page.toBuilder().clearOpenBlocks();
    for (int index = 0; index < page.getEntriesCount(); index++) {
      FileInfo file = page.getEntries(index);
      if (file.getOpen()) {
        long length = Math.max(file.getSealedLength(), findLength(file, lengths).orElseThrow());
        resolved.setEntries(index, file.toBuilder().setSealedLength(length));
      }
    }
    return resolved.build();
  }

  private CompletableFuture<ResolvedLength> queryListedLength(
      ListDirectoryResponse page, FileInfo file) {
    LocateBlocksResponse blocks = page.getOpenBlocksMap().get(file.getFileId());
    return tolerateUnavailability(
        blocks == null
            ? readSession.resolveLength(file, LISTING_LENGTH_TIMEOUT)
            : readSession.resolveListedLength(
                blocks.toBuilder().setFile(file).build(), LISTING_LENGTH_TIMEOUT));
  }

  private static boolean isLengthMissing(FileInfo file, Map<FileVersion, ResolvedLength> lengths) {
    return file.getOpen() && findLength(file, lengths).isEmpty();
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
    Predicate<FileInfo> isLengthMissing = file -> isLengthMissing(file, lengths);
    return resolveBatches(files.stream().filter(isLengthMissing).toList(), source, lengths)
        .thenApply(resolved -> files.stream().noneMatch(isLengthMissing));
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
        .thenAccept(length -> lengths.put(new FileVersion(file), length))
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.FILE_NOT_FOUND) || hasCode(error, ErrorCode.FILE_TRUNCATED)
                    ? completedFuture(null)
                    : failedFuture(error));
  }

  /** One unavailable file must not fail the listing of its directory. */
  private static CompletableFuture<ResolvedLength> tolerateUnavailability(
      CompletableFuture<ResolvedLength> length) {
    return length.exceptionallyCompose(
        error ->
            hasCode(error, ErrorCode.BLOCK_UNAVAILABLE)
                ? completedFuture(UNKNOWN_LENGTH)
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
        page.hasLastFileId() ? page.getLastFileId() : Long.MAX_VALUE,
        page.getWatchCursor());
  }

  static FileStatus createStatus(FileInfo file, long length) {
    return createStatus(
        file.getPath(), file, Map.of(new FileVersion(file), new ResolvedLength(length, 0)));
  }

  private static FileStatus createStatus(
      String path, FileInfo file, Map<FileVersion, ResolvedLength> lengths) {
    long length =
        file.getOpen()
            ? findLength(file, lengths).orElse(UNKNOWN_LENGTH.length())
            : file.getSealedLength();
    return new FileStatus(
        path,
        file.getFileId(),
        file.getDirectory(),
        Math.max(length, file.getSealedLength()),
        length < 0,
        file.getOpen() || file.getSuspended(),
        file.getBlockSize(),
        Instant.ofEpochMilli(file.getModificationTimeMillis()),
        Instant.ofEpochMilli(file.getAccessTimeMillis()),
        file.getOwner(),
        file.getGroup(),
        file.getMode(),
        file.getTruncationCount(),
        file.getOriginTag(),
        file.getLiveFileId() == 0 ? file.getFileId() : file.getLiveFileId(),
        file.getSuspended(),
        Instant.ofEpochMilli(
            file.getChangeTimeMillis() == 0
                ? file.getModificationTimeMillis()
                : file.getChangeTimeMillis()),
        file.getOriginId(),
        HexFormat.of().formatHex(file.getHeaderDigest().toByteArray()));
  }
}
