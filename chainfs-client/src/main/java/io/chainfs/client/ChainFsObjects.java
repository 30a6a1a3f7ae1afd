package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CreateAccessKeyRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.PathCondition;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.WatchRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of the S3 endpoint, which object.proto documents, and of a mirror. Thread-safe.
 *
 * <p>This class is not part of the API. It is public only for the connectors and the command line.
 */
public final class ChainFsObjects {
  private static final Set<ErrorCode> ABSENCE_CODES =
      Set.of(ErrorCode.FILE_NOT_FOUND, ErrorCode.IS_A_DIRECTORY, ErrorCode.PERMISSION_DENIED);

  private final AsyncClient client;

  ChainFsObjects(AsyncClient client) {
    this.client = client;
  }

  /** Returns the metadata that belongs to {@link ChainFsInputStream#getLength}. */
  public static FileInfo getFile(ChainFsInputStream input) {
    return input.getFileInfo();
  }

  /** Like {@link #getFile(ChainFsInputStream)}, with the stream's length. */
  public static FileStatus getStatus(ChainFsInputStream input) {
    return StatusReader.createStatus(getFile(input), input.getLength());
  }

  public static Map<String, String> getHeaders(ChainFsInputStream input) {
    Map<String, String> headers = new TreeMap<>();
    getFile(input)
        .getObject()
        .getHeadersList()
        .forEach(header -> headers.put(header.getName(), header.getValue()));
    return headers;
  }

  /** Returns the metadata of an entry, which for a directory includes its S3 attributes. */
  public FileInfo getFile(String path) throws IOException {
    PathRequest request = PathRequest.newBuilder().setPath(path).build();
    return LoopCalls.callCancelable(
        client, scope -> scope.call(NamespaceMethods.GET_STATUS, request));
  }

  /**
   * Returns whether this user's trash has {@code path}, by itself or in a deleted directory. A
   * leader of release 0.5.0 finds only the former.
   */
  public boolean isInTrash(String path) throws IOException {
    TrashSelection request =
        TrashSelection.newBuilder().setPath(path).setFindContainer(true).build();
    return LoopCalls.callCancelable(
            client, scope -> scope.call(NamespaceMethods.LIST_TRASH, request))
        .getEntriesList()
        .stream()
        .anyMatch(entry -> (path + "/").startsWith(entry.getPath() + "/"));
  }

  /**
   * Like {@link ChainFsClient#getStatus}, but fails with {@code PRECONDITION_FAILED} unless {@code
   * parentPath} has {@code parentId} at the same time. A leader of release 0.5.0 omits that check.
   */
  public FileStatus getChildStatus(
      String parentPath, long parentId, String name, LengthMode lengthMode) throws IOException {
    PathRequest request =
        PathRequest.newBuilder()
            .setPath(parentPath + "/" + name)
            .setParent(PathCondition.newBuilder().setPath(parentPath).setFileId(parentId))
            .build();
    PathArguments.checkEncoding(request.getPath());
    return LoopCalls.callCancelable(client, scope -> scope.getStatus(request, lengthMode));
  }

  /** Like {@link ChainFsClient#watch}, with {@link WatchEvent.Type#PERMISSIONS}. */
  public ChainFsWatch watchWithPermissions(String path, String cursor, boolean reportAppends)
      throws IOException {
    return ChainFsWatch.open(
        client,
        WatchRequest.newBuilder()
            .setPath(path)
            .setCursor(cursor)
            .setReportAppends(reportAppends)
            .setReportPermissions(true)
            .setReportDenials(true)
            .build());
  }

  /** Looks the files up concurrently, and omits the absent and the unreadable ones. */
  public List<FileInfo> findFiles(List<FileHandle> handles) throws IOException {
    return LoopCalls.callCancelable(
        client,
        scope -> {
          List<CompletableFuture<Optional<FileInfo>>> files =
              handles.stream().map(handle -> findFile(scope, handle)).toList();
          return CompletableFuture.allOf(files.toArray(CompletableFuture<?>[]::new))
              .thenApply(done -> files.stream().flatMap(file -> file.join().stream()).toList());
        });
  }

  /** The sealed length of an open file in the result includes its flushed bytes. */
  public ListDirectoryResponse listObjects(ListObjectsRequest request) throws IOException {
    return LoopCalls.callCancelable(client, scope -> scope.listObjects(request));
  }

  public FileInfo changeObject(ChangeObjectRequest request) throws IOException {
    return LoopCalls.callCancelable(client, scope -> startChange(scope, request));
  }

  /** Runs independent changes concurrently, and returns the error of each. */
  public List<Optional<ChainFsException>> changeObjects(List<ChangeObjectRequest> requests)
      throws IOException {
    return LoopCalls.callCancelable(
        client,
        scope -> {
          List<CompletableFuture<Optional<ChainFsException>>> outcomes =
              requests.stream()
                  .map(
                      request ->
                          startChange(scope, request)
                              .handle(
                                  (file, error) ->
                                      Optional.ofNullable(error).map(ChainFsException::from)))
                  .toList();
          return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
              .thenApply(done -> outcomes.stream().map(CompletableFuture::join).toList());
        });
  }

  /** Publishes {@code file} by a {@code PUT_OBJECT} or {@code PUT_PART}. */
  public FileInfo publishFile(StagedFile file, ChangeObjectRequest request) throws IOException {
    return ((LeasedStagedFile) file)
        .publishWith(handle -> changeObject(request.toBuilder().setHandle(handle).build()));
  }

  public void createAccessKey(AccessKey key) throws IOException {
    CreateAccessKeyRequest.Builder request = CreateAccessKeyRequest.newBuilder().setKey(key);
    LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(ObjectMethods.CREATE_ACCESS_KEY, call -> request.setCall(call).build()));
  }

  public void deleteAccessKey(String accessKeyId) throws IOException {
    AccessKeyRequest.Builder request = AccessKeyRequest.newBuilder().setAccessKeyId(accessKeyId);
    LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(ObjectMethods.DELETE_ACCESS_KEY, call -> request.setCall(call).build()));
  }

  private static CompletableFuture<Optional<FileInfo>> findFile(
      AsyncClient scope, FileHandle handle) {
    return scope
        .call(
            NamespaceMethods.LOCATE_BLOCKS,
            handle.createRequest().setLimit(1).setSupportsContinuations(true).build())
        .thenApply(response -> Optional.of(response.getFile()))
        .exceptionallyCompose(
            error ->
                ABSENCE_CODES.contains(ChainFsException.from(error).getCode())
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error));
  }

  private static CompletableFuture<FileInfo> startChange(
      AsyncClient scope, ChangeObjectRequest request) {
    return scope.mutate(
        ObjectMethods.CHANGE_OBJECT, call -> request.toBuilder().setCall(call).build());
  }
}
