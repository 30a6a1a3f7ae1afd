package io.chainfs.metadata.status;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of a search for the writers of one path.
 *
 * @param path as the user typed it; empty without a search
 * @param files the open file, and the staged files that have the path as their destination
 * @param reason why {@code files} is empty
 */
record FileSearch(String path, List<OpenFileInfo> files, String reason) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Never fails. */
  static CompletableFuture<FileSearch> findFile(RpcClient rpc, String leaderAddress, String path) {
    ListOpenFilesRequest request = ListOpenFilesRequest.newBuilder().setPath(path).build();
    return rpc.call(leaderAddress, AdminMethods.LIST_OPEN_FILES, request, TIMEOUT)
        .handle(
            (page, error) ->
                error == null
                    ? describeFiles(path, page.getFilesList())
                    : describeFailure(path, ChainFsException.from(error)));
  }

  static FileSearch createWithoutLeader(String path) {
    return new FileSearch(path, List.of(), "No metadata leader answers, so the writer is unknown.");
  }

  /** A leader of 0.4.0 ignores the request's path, and lists the first page of all open files. */
  private static FileSearch describeFiles(String path, List<OpenFileInfo> files) {
    String canonicalPath = path.replaceAll("/+(?=/|$)", "");
    return files.stream().allMatch(file -> file.getPath().equals(canonicalPath))
        ? new FileSearch(path, files, path + " is not an open file.")
        : new FileSearch(path, List.of(), "Until the leader is upgraded, use 'admin open-files'.");
  }

  private static FileSearch describeFailure(String path, ChainFsException error) {
    return switch (error.getCode()) {
      case UNAVAILABLE, TIMEOUT, NOT_LEADER -> createWithoutLeader(path);
      default -> new FileSearch(path, List.of(), error.toResponse().getMessage());
    };
  }
}
