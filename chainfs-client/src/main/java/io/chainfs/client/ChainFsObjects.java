package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CreateAccessKeyRequest;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of the S3 endpoint, which object.proto documents. Thread-safe.
 *
 * <p>This class is not part of the API. It is public only for the gateway and the command line.
 */
public final class ChainFsObjects {
  private final AsyncClient client;

  ChainFsObjects(AsyncClient client) {
    this.client = client;
  }

  /** Returns the metadata that belongs to {@link ChainFsInputStream#getLength}. */
  public static FileInfo getFile(ChainFsInputStream input) {
    return input.getFileInfo();
  }

  public static Map<String, String> getHeaders(ChainFsInputStream input) {
    Map<String, String> headers = new TreeMap<>();
    getFile(input)
        .getObject()
        .getHeadersList()
        .forEach(header -> headers.put(header.getName(), header.getValue()));
    return headers;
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

  private static CompletableFuture<FileInfo> startChange(
      AsyncClient scope, ChangeObjectRequest request) {
    return scope.mutate(
        ObjectMethods.CHANGE_OBJECT, call -> request.toBuilder().setCall(call).build());
  }
}
