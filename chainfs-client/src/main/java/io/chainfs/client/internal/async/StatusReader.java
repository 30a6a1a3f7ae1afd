package io.chainfs.client.internal.async;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.DirectoryPage;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.internal.read.ReadSession;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.UsageInfo;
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

  private static final long UNKNOWN_LENGTH = -1;

  /** A length that was resolved before a truncate is not reused after it. */
  private record FileVersion(long fileId, long truncationCount) {
    FileVersion(FileInfo file) {
      this(file.getFileId(), file.getTruncationCount());
    }
  }

  private interface LengthSource {
    CompletableFuture<Long> queryLength(FileInfo file);
  }

  private final MetadataChannel metadata;
  private final Duration timeout;
  private final ReadSession readSession;

  StatusReader(MetadataChannel metadata, Duration timeout, ReadSession readSession) {
    this.metadata = metadata;
    this.timeout = timeout;
    this.readSession = readSession;
  }

  CompletableFuture<FileStatus> getStatus(String path, LengthMode lengthMode) {
    Map<FileVersion, Long> lengths = new HashMap<>();
    return metadata
        .call(NamespaceMethods.GET_STATUS, PathRequest.newBuilder().setPath(path).build(), timeout)
        .thenCompose(
            file ->
                resolveLengths(List.of(file), lengthMode, readSession::resolveLength, lengths)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(createStatus(file.getPath(), file, lengths))
                                : getStatus(path, lengthMode)));
  }

  CompletableFuture<DirectoryPage> listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) {
    ListDirectoryRequest request =
        ListDirectoryRequest.newBuilder()
            .setPath(path)
            .setStartAfter(startAfter)
            .setLimit(limit)
            .build();
    return readPage(request, lengthMode, new HashMap<>());
  }

  CompletableFuture<Optional<DirectoryUsage>> findFlushedUsage(String path) {
    GetUsageRequest request =
        GetUsageRequest.newBuilder().setPath(path).setListOpenFiles(true).build();
    Map<FileVersion, Long> lengths = new HashMap<>();
    return metadata
        .call(NamespaceMethods.GET_USAGE, request, timeout)
        .thenCompose(
            usage ->
                resolveBatches(
                        usage.getOpenFiles().getFilesList(), this::queryListedLength, lengths)
                    .thenApply(resolved -> addFlushedBytes(usage, lengths)));
  }

  /** A file that was deleted or truncated meanwhile keeps its listed length. */
  private static Optional<DirectoryUsage> addFlushedBytes(
      UsageInfo usage, Map<FileVersion, Long> lengths) {
    if (!usage.hasOpenFiles() || lengths.containsValue(UNKNOWN_LENGTH)) {
      return Optional.empty();
    }
    long length = usage.getSealedLength();
    for (FileInfo file : usage.getOpenFiles().getFilesList()) {
      length +=
          Math.max(0, lengths.getOrDefault(new FileVersion(file), 0L) - file.getSealedLength());
    }
    return Optional.of(
        UsageMessages.convertUsage(usage.toBuilder().setSealedLength(length).build()));
  }

  /**
   * Lists again if an open file is deleted before its length is known, because the other entries
   * alone may never have been the directory's content. The lengths found so far are reused.
   */
  private CompletableFuture<DirectoryPage> readPage(
      ListDirectoryRequest request, LengthMode lengthMode, Map<FileVersion, Long> lengths) {
    return metadata
        .call(NamespaceMethods.LIST_DIRECTORY, request, timeout)
        .thenCompose(
            page ->
                resolveLengths(page.getEntriesList(), lengthMode, this::queryListedLength, lengths)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(createPage(request, page, lengths))
                                : readPage(request, lengthMode, lengths)));
  }

  /**
   * Adds the missing lengths of open files. Completes with false if one of them was deleted or
   * truncated.
   */
  private CompletableFuture<Boolean> resolveLengths(
      List<FileInfo> files,
      LengthMode lengthMode,
      LengthSource source,
      Map<FileVersion, Long> lengths) {
    if (lengthMode == LengthMode.SEALED) {
      return completedFuture(true);
    }
    Predicate<FileInfo> lacksLength =
        file -> file.getOpen() && !lengths.containsKey(new FileVersion(file));
    return resolveBatches(files.stream().filter(lacksLength).toList(), source, lengths)
        .thenApply(resolved -> files.stream().noneMatch(lacksLength));
  }

  private CompletableFuture<Void> resolveBatches(
      List<FileInfo> files, LengthSource source, Map<FileVersion, Long> lengths) {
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
      FileInfo file, LengthSource source, Map<FileVersion, Long> lengths) {
    return source
        .queryLength(file)
        // Below feature level 3, only clients that may read the file get its length.
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.PERMISSION_DENIED)
                    ? completedFuture(UNKNOWN_LENGTH)
                    : failedFuture(error))
        .thenAccept(length -> lengths.put(new FileVersion(file), length))
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.FILE_NOT_FOUND) || hasCode(error, ErrorCode.FILE_TRUNCATED)
                    ? completedFuture(null)
                    : failedFuture(error));
  }

  /** One unavailable file must not fail the listing of its directory. */
  private CompletableFuture<Long> queryListedLength(FileInfo file) {
    return readSession
        .resolveLength(file, LISTING_LENGTH_TIMEOUT)
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.BLOCK_UNAVAILABLE)
                    ? completedFuture(UNKNOWN_LENGTH)
                    : failedFuture(error));
  }

  private static boolean hasCode(Throwable error, ErrorCode code) {
    return ChainFsException.from(error).getCode() == code;
  }

  private static DirectoryPage createPage(
      ListDirectoryRequest request, ListDirectoryResponse page, Map<FileVersion, Long> lengths) {
    String pathPrefix = request.getPath() + (request.getPath().endsWith("/") ? "" : "/");
    List<FileInfo> files = page.getEntriesList();
    return new DirectoryPage(
        files.stream()
            .map(file -> createStatus(pathPrefix + file.getPath(), file, lengths))
            .toList(),
        page.getHasMore(),
        files.isEmpty() ? request.getStartAfter() : files.get(files.size() - 1).getPath());
  }

  private static FileStatus createStatus(
      String path, FileInfo file, Map<FileVersion, Long> lengths) {
    long length =
        file.getOpen()
            ? lengths.getOrDefault(new FileVersion(file), UNKNOWN_LENGTH)
            : file.getSealedLength();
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
