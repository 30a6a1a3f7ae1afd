package io.chainfs.metadata.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a search for the writer of one file.
 *
 * @param path as the user typed it; empty without a search
 * @param reason why {@code file} is null
 */
record FileSearch(String path, @Nullable OpenFileInfo file, String reason) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Never fails. */
  static CompletableFuture<FileSearch> findFile(RpcClient rpc, String leaderAddress, String path) {
    PathRequest request = PathRequest.newBuilder().setPath(path).build();
    return rpc.call(leaderAddress, NamespaceMethods.GET_STATUS, request, TIMEOUT)
        .thenCompose(
            status ->
                status.getOpen()
                    ? describeWriter(rpc, leaderAddress, path, status)
                    : completedFuture(createClosedResult(path)))
        .exceptionally(
            error ->
                new FileSearch(path, null, ChainFsException.from(error).toResponse().getMessage()));
  }

  private static CompletableFuture<FileSearch> describeWriter(
      RpcClient rpc, String leaderAddress, String path, FileInfo status) {
    ListOpenFilesRequest request =
        ListOpenFilesRequest.newBuilder().setStartAfterFileId(status.getFileId() - 1).build();
    return rpc.call(leaderAddress, AdminMethods.LIST_OPEN_FILES, request, TIMEOUT)
        .thenApply(
            page ->
                page.getFilesCount() > 0 && page.getFiles(0).getFileId() == status.getFileId()
                    ? new FileSearch(path, page.getFiles(0), "")
                    : createClosedResult(path));
  }

  private static FileSearch createClosedResult(String path) {
    return new FileSearch(path, null, path + " is not an open file.");
  }
}
