package io.chainfs.client.internal.async;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.internal.read.ReadSession;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads statuses and listings, and completes the lengths of open files from storage nodes. */
final class StatusReader {
  private static final int MAX_CONCURRENT_LENGTH_COUNT = 64;

  private final MetadataChannel metadata;
  private final Duration timeout;
  private final ReadSession readSession;

  StatusReader(MetadataChannel metadata, Duration timeout, ReadSession readSession) {
    this.metadata = metadata;
    this.timeout = timeout;
    this.readSession = readSession;
  }

  CompletableFuture<FileStatus> getStatus(String path, LengthMode lengthMode) {
    Map<Long, Long> lengthsByFileId = new HashMap<>();
    return metadata
        .call(NamespaceMethods.GET_STATUS, PathRequest.newBuilder().setPath(path).build(), timeout)
        .thenCompose(
            file ->
                resolveLengths(List.of(file), lengthMode, lengthsByFileId)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(
                                    createStatus(file.getPath(), file, lengthsByFileId))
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

  /**
   * Lists again if an open file is deleted before its length is known, because the other entries
   * alone may never have been the directory's content. The lengths found so far are reused.
   */
  private CompletableFuture<DirectoryPage> readPage(
      ListDirectoryRequest request, LengthMode lengthMode, Map<Long, Long> lengthsByFileId) {
    return metadata
        .call(NamespaceMethods.LIST_DIRECTORY, request, timeout)
        .thenCompose(
            page ->
                resolveLengths(page.getEntriesList(), lengthMode, lengthsByFileId)
                    .thenCompose(
                        complete ->
                            complete
                                ? completedFuture(createPage(request, page, lengthsByFileId))
                                : readPage(request, lengthMode, lengthsByFileId)));
  }

  /** Adds the missing lengths of open files. Completes with false if one of them was deleted. */
  private CompletableFuture<Boolean> resolveLengths(
      List<FileInfo> files, LengthMode lengthMode, Map<Long, Long> lengthsByFileId) {
    if (lengthMode == LengthMode.SEALED) {
      return completedFuture(true);
    }
    Predicate<FileInfo> lacksLength =
        file -> file.getOpen() && !lengthsByFileId.containsKey(file.getFileId());
    return resolveBatches(files.stream().filter(lacksLength).toList(), lengthsByFileId)
        .thenApply(resolved -> files.stream().noneMatch(lacksLength));
  }

  private CompletableFuture<Void> resolveBatches(
      List<FileInfo> files, Map<Long, Long> lengthsByFileId) {
    if (files.isEmpty()) {
      return completedFuture(null);
    }
    int batchSize = Math.min(files.size(), MAX_CONCURRENT_LENGTH_COUNT);
    return CompletableFuture.allOf(
            files.stream()
                .limit(batchSize)
                .map(file -> resolveLength(file, lengthsByFileId))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            resolved -> resolveBatches(files.subList(batchSize, files.size()), lengthsByFileId));
  }

  private CompletableFuture<Void> resolveLength(FileInfo file, Map<Long, Long> lengthsByFileId) {
    return readSession
        .resolveLength(file)
        // Storage nodes tell lengths only to clients that may read the file.
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.PERMISSION_DENIED)
                    ? completedFuture(file.getSealedLength())
                    : failedFuture(error))
        .thenAccept(length -> lengthsByFileId.put(file.getFileId(), length))
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.FILE_NOT_FOUND)
                    ? completedFuture(null)
                    : failedFuture(error));
  }

  private static boolean hasCode(Throwable error, ErrorCode code) {
    return ChainFsException.from(error).getCode() == code;
  }

  private static DirectoryPage createPage(
      ListDirectoryRequest request, ListDirectoryResponse page, Map<Long, Long> lengthsByFileId) {
    String pathPrefix = request.getPath() + (request.getPath().endsWith("/") ? "" : "/");
    List<FileInfo> files = page.getEntriesList();
    return new DirectoryPage(
        files.stream()
            .map(file -> createStatus(pathPrefix + file.getPath(), file, lengthsByFileId))
            .toList(),
        page.getHasMore(),
        files.isEmpty() ? request.getStartAfter() : files.get(files.size() - 1).getPath());
  }

  private static FileStatus createStatus(
      String path, FileInfo file, Map<Long, Long> lengthsByFileId) {
    long length =
        file.getOpen()
            ? Math.max(file.getSealedLength(), lengthsByFileId.getOrDefault(file.getFileId(), 0L))
            : file.getSealedLength();
    return new FileStatus(
        path,
        file.getFileId(),
        file.getDirectory(),
        length,
        file.getOpen(),
        file.getBlockSize(),
        Instant.ofEpochMilli(file.getModificationTimeMillis()),
        Instant.ofEpochMilli(file.getAccessTimeMillis()),
        file.getOwner(),
        file.getGroup(),
        file.getMode());
  }
}
