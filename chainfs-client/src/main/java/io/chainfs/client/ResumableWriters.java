package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Opens files under a writer ID that outlives a lease. Confined to the client's event loop. */
record ResumableWriters(AsyncClient client, Duration recoveryTimeout) {
  /** Bounds the races with a concurrent creation or with the writer's own abandoned attempts. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** Appends to a closed file, or creates an absent one. */
  CompletableFuture<FileWriter> openFile(String path, String writerId) {
    return openFile(createRequest(path, writerId), 1);
  }

  /** Both steps are conditional on {@code maxStamp}, because a writer can come between them. */
  CompletableFuture<FileWriter> takeOverFile(String path, String writerId, long maxStamp) {
    return handleError(
            recoverLease(RecoverLeaseRequest.newBuilder().setPath(path).setMaxStamp(maxStamp)),
            ErrorCode.FILE_NOT_FOUND,
            1,
            () -> completedFuture(null))
        .thenCompose(closed -> openFile(createRequest(path, writerId).setMaxStamp(maxStamp), 1));
  }

  /** Checks {@code offset} first, because a refused resume must not fence anyone. */
  CompletableFuture<FileWriter> resumeFile(String path, String writerId, long offset) {
    return client
        .getStatus(path, LengthMode.FLUSHED)
        .thenCompose(
            status ->
                status.directory() || status.lengthIsLowerBound() || offset <= status.length()
                    ? resumeFile(path, writerId, 1)
                    : checkWriterId(path, writerId, offset)
                        .thenCompose(
                            checked ->
                                failedFuture(
                                    new ChainFsException(
                                        ErrorCode.INVALID_ARGUMENT,
                                        "offset=%d exceeds length=%d of %s"
                                            .formatted(offset, status.length(), path)))));
  }

  /**
   * Fails with LEASE_LOST unless the writer may resume. It recovers no lease, and an excessive
   * {@code offset} does not open the file.
   */
  private CompletableFuture<?> checkWriterId(String path, String writerId, long offset) {
    return handleError(
        appendFile(NamespaceMethods.RESUME, createRequest(path, writerId).setMinLength(offset))
            .thenCompose(FileWriter::close),
        ErrorCode.LEASE_HELD,
        1,
        () -> completedFuture(null));
  }

  private CompletableFuture<FileWriter> openFile(AppendRequest.Builder request, int attempt) {
    return handleError(
        appendFile(NamespaceMethods.APPEND, request),
        ErrorCode.FILE_NOT_FOUND,
        attempt,
        () ->
            handleError(
                createFile(request.getPath(), CreateOptions.DEFAULT, request.getWriterId()),
                ErrorCode.FILE_ALREADY_EXISTS,
                attempt,
                () -> openFile(request, attempt + 1)));
  }

  /** Only a cluster that checks {@code resuming_writer_id} answers a resume with LEASE_HELD. */
  private CompletableFuture<FileWriter> resumeFile(String path, String writerId, int attempt) {
    return handleError(
        appendFile(NamespaceMethods.RESUME, createRequest(path, writerId)),
        ErrorCode.LEASE_HELD,
        attempt,
        () ->
            recoverLease(
                    RecoverLeaseRequest.newBuilder().setPath(path).setResumingWriterId(writerId))
                .thenCompose(closed -> resumeFile(path, writerId, attempt + 1)));
  }

  private CompletableFuture<Void> recoverLease(RecoverLeaseRequest.Builder request) {
    return client
        .recoverLease(request, recoveryTimeout)
        .thenCompose(
            status ->
                status.closed()
                    ? completedFuture(null)
                    : failedFuture(status.createTimeoutError(request.getPath(), recoveryTimeout)));
  }

  private static AppendRequest.Builder createRequest(String path, String writerId) {
    return AppendRequest.newBuilder().setPath(path).setWriterId(writerId);
  }

  CompletableFuture<FileWriter> appendFile(String path, String writerId) {
    return appendFile(NamespaceMethods.APPEND, createRequest(path, writerId));
  }

  private CompletableFuture<FileWriter> appendFile(
      RpcMethod<AppendRequest, OpenWriterResponse> method, AppendRequest.Builder request) {
    return client
        .mutate(method, call -> request.setCall(call).build())
        .thenCompose(client.getWriteSession()::openWriter);
  }

  /** Shortens a closed file and takes its lease. */
  CompletableFuture<FileWriter> truncateFile(String path, String writerId, long length) {
    return truncateFile(createRequest(path, writerId).setTruncatedLength(length));
  }

  /** Shortens the file of a writer that has closed its blocks and kept {@code lease}. */
  CompletableFuture<FileWriter> truncateFile(WriterHandle lease, String writerId, long length) {
    return truncateFile(createRequest("", writerId).setOwnLease(lease).setTruncatedLength(length));
  }

  /** Each step frees a bounded number of blocks, and the lease lasts from the first on. */
  private CompletableFuture<FileWriter> truncateFile(AppendRequest.Builder request) {
    return client
        .mutate(
            NamespaceMethods.APPEND,
            // The lease identifies the file, whose path may change between the steps.
            call ->
                request
                    .setCall(
                        request.hasOwnLease()
                            ? call.toBuilder().clearPreconditions().build()
                            : call)
                    .build())
        .thenCompose(
            file ->
                file.getFile().getSealedLength() > request.getTruncatedLength()
                    ? truncateFile(
                        file.getHandle(), request.getWriterId(), request.getTruncatedLength())
                    : client.getWriteSession().openWriter(file));
  }

  CompletableFuture<FileWriter> createFile(String path, CreateOptions options, String writerId) {
    CreateRequest.Builder request =
        AsyncClient.buildCreateRequest(path, options).setWriterId(writerId);
    return client
        .mutate(NamespaceMethods.CREATE, call -> request.setCall(call).build())
        .thenCompose(client.getWriteSession()::openWriter);
  }

  private static <T> CompletableFuture<T> handleError(
      CompletableFuture<T> call, ErrorCode code, int attempt, Supplier<CompletableFuture<T>> next) {
    return call.exceptionallyCompose(
        error ->
            ChainFsException.from(error).getCode() == code && attempt < MAX_ATTEMPT_COUNT
                ? next.get()
                : failedFuture(error));
  }
}
