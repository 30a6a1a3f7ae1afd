package io.chainfs.client.async;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.read.ReadSession;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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
    return metadata
        .call(NamespaceMethods.GET_STATUS, PathRequest.newBuilder().setPath(path).build(), timeout)
        .thenCompose(file -> completeStatus(file.getPath(), file, lengthMode));
  }

  CompletableFuture<DirectoryPage> listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) {
    ListDirectoryRequest request =
        ListDirectoryRequest.newBuilder()
            .setPath(path)
            .setStartAfter(startAfter)
            .setLimit(limit)
            .build();
    String pathPrefix = path.endsWith("/") ? path : path + "/";
    return metadata
        .call(NamespaceMethods.LIST_DIRECTORY, request, timeout)
        .thenCompose(
            page -> {
              List<FileInfo> files = page.getEntriesList();
              String lastName =
                  files.isEmpty() ? startAfter : files.get(files.size() - 1).getPath();
              return completeEntries(pathPrefix, files.iterator(), lengthMode, new ArrayList<>())
                  .thenApply(entries -> new DirectoryPage(entries, page.getHasMore(), lastName));
            });
  }

  private CompletableFuture<List<FileStatus>> completeEntries(
      String pathPrefix,
      Iterator<FileInfo> files,
      LengthMode lengthMode,
      List<FileStatus> entries) {
    if (!files.hasNext()) {
      return completedFuture(List.copyOf(entries));
    }
    List<CompletableFuture<Optional<FileStatus>>> batch = new ArrayList<>();
    for (int pendingCount = 0; files.hasNext() && pendingCount < MAX_CONCURRENT_LENGTH_COUNT; ) {
      FileInfo file = files.next();
      CompletableFuture<FileStatus> status =
          completeStatus(pathPrefix + file.getPath(), file, lengthMode);
      pendingCount += status.isDone() ? 0 : 1;
      batch.add(status.thenApply(Optional::of).exceptionallyCompose(StatusReader::omitDeletedFile));
    }
    return CompletableFuture.allOf(batch.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            completed -> {
              batch.forEach(status -> status.join().ifPresent(entries::add));
              return completeEntries(pathPrefix, files, lengthMode, entries);
            });
  }

  private static CompletableFuture<Optional<FileStatus>> omitDeletedFile(Throwable error) {
    return ChainFsException.from(error).getCode() == ErrorCode.FILE_NOT_FOUND
        ? completedFuture(Optional.empty())
        : failedFuture(error);
  }

  private CompletableFuture<FileStatus> completeStatus(
      String path, FileInfo file, LengthMode lengthMode) {
    FileStatus sealedStatus = createStatus(path, file, file.getSealedLength());
    if (!file.getOpen() || lengthMode == LengthMode.SEALED) {
      return completedFuture(sealedStatus);
    }
    return readSession
        .resolveLength(file)
        .thenApply(length -> createStatus(path, file, length))
        .exceptionallyCompose(
            error ->
                switch (ChainFsException.from(error).getCode()) {
                  // The file was deleted meanwhile, and another may have its path.
                  case FILE_NOT_FOUND -> getStatus(path, lengthMode);
                  // Storage nodes tell lengths only to clients that may read the file.
                  case PERMISSION_DENIED -> completedFuture(sealedStatus);
                  default -> failedFuture(error);
                });
  }

  private static FileStatus createStatus(String path, FileInfo file, long length) {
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
