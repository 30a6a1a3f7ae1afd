package io.chainfs.gateway.s3;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.RequestBody;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.AccessLimit;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.BufferUtil;

/**
 * An authenticated request, with the client of its user.
 *
 * @param keyCheck fails if the access key has been deleted since the request started
 */
record S3Call(
    S3Exchange exchange,
    String user,
    ChainFsClient client,
    Payload payload,
    Tasks.Action keyCheck,
    Executor executor) {
  private static final int ACCESS_LIMIT_FEATURE_LEVEL = 6;
  private static final int PRIVATE_MODE = 0600;

  /** The delays before the retries of a change whose file has a lease add up to about a second. */
  private static final long MAX_LEASE_DELAY_MILLIS = 512;

  private static final int MAX_DOCUMENT_BYTES = 4 << 20;

  /** The document's bytes and text, its tree, and the metadata of the parts that it names. */
  private static final int HEAP_BYTES_PER_DOCUMENT_BYTE = 10;

  /** May block. */
  interface DocumentHandler {
    CompletableFuture<?> handleDocument(byte[] document) throws IOException;
  }

  /** Passes the verified body to {@code handler}. Holds no thread while it waits. */
  CompletableFuture<Void> readDocument(DocumentHandler handler) throws S3Exception {
    checkDocumentLength(payload.getDeclaredLength());
    ByteArrayOutputStream document = new ByteArrayOutputStream();
    RequestBody.Sink sink =
        bytes -> {
          checkDocumentLength(payload.getLength());
          exchange.reserveMemory(HEAP_BYTES_PER_DOCUMENT_BYTE * payload.getLength());
          BufferUtil.writeTo(bytes, document);
          return CompletableFuture.completedFuture(null);
        };
    return RequestBody.copyToSink(exchange, payload.createDecodingSink(sink))
        .thenCompose(
            copied ->
                Tasks.startAsync(
                    () -> {
                      payload.finishBody();
                      return handler.handleDocument(document.toByteArray());
                    },
                    executor));
  }

  /** Runs a change unless the client has disconnected or has lost its key. */
  <T> T commitChange(MonitoredEndPoint.Call<T> change) throws IOException {
    return exchange
        .getSocket()
        .callWhileConnected(
            () -> {
              keyCheck.run();
              return change.call();
            });
  }

  /**
   * Like {@link #commitChange}, but waits briefly for the end of a lease. The kernel tells a mount
   * of a file's last close only after that call has returned.
   */
  <T> T commitAfterLease(MonitoredEndPoint.Call<T> change) throws IOException {
    return retryWhileLeaseHeld(() -> commitChange(change));
  }

  static <T> T retryWhileLeaseHeld(MonitoredEndPoint.Call<T> change) throws IOException {
    for (long delayMillis = 8; delayMillis <= MAX_LEASE_DELAY_MILLIS; delayMillis *= 2) {
      try {
        return change.call();
      } catch (LeaseHeldException e) {
        try {
          Thread.sleep(delayMillis);
        } catch (InterruptedException interruption) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted after: " + e.getMessage());
        }
      }
    }
    return change.call();
  }

  FileInfo changeObject(ChangeObjectRequest.Builder change) throws IOException {
    return commitAfterLease(() -> client.getObjects().changeObject(change.build()));
  }

  /** Returns the change with the request's object and conditions. */
  ChangeObjectRequest.Builder createChange(ChangeObjectRequest.Change type) throws IOException {
    ChangeObjectRequest.Builder change =
        ChangeObjectRequest.newBuilder().setChange(type).setName(exchange.getName());
    Optional<String> absentEtag = exchange.findHeader("if-none-match");
    Optional<String> expectedEtag = exchange.findHeader("if-match");
    if (!absentEtag.orElse("*").equals("*") || expectedEtag.orElse("").contains(",")) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "a change supports only If-None-Match: * and an If-Match with one ETag");
    }
    expectedEtag.map(Conditions::unquoteEtag).ifPresent(change::setExpectedEtag);
    if (exchange.findHeader("x-amz-acl").orElse("").equals("private")) {
      setAccessLimit(change, AccessLimit.newBuilder().setMode(PRIVATE_MODE).setOwner(user));
    }
    return change.setExpectAbsent(absentEtag.isPresent());
  }

  /** A leader of release 0.5.0 would ignore the limit instead of refusing it. */
  void setAccessLimit(ChangeObjectRequest.Builder change, AccessLimit.Builder limit)
      throws IOException {
    client.checkFeatureLevel(ACCESS_LIMIT_FEATURE_LEVEL);
    change.setAccessLimit(limit);
  }

  /** The sealed length of an open file lacks its flushed bytes. */
  Optional<FileInfo> findObject(ObjectName name) throws IOException {
    try {
      return ObjectKeys.isValid(name.getKey())
          ? Optional.of(client.getAdmin().callLeader(ObjectMethods.GET_OBJECT_STATUS, name))
          : Optional.empty();
    } catch (PathNotFoundException e) {
      return Optional.empty();
    }
  }

  FileInfo requireObject(ObjectName name) throws IOException {
    return findObject(name).orElseThrow(() -> createAbsenceError(name));
  }

  void checkBucket(ObjectName name) throws IOException {
    try {
      if (client.getStatus(name.getBucket(), LengthMode.SEALED).directory()) {
        return;
      }
    } catch (PathNotFoundException e) {
      // The error below covers this case too.
    }
    throw S3Error.NO_SUCH_BUCKET.createException("no such bucket: " + name.getBucket());
  }

  static S3Exception createAbsenceError(ObjectName name) {
    return S3Error.NO_SUCH_KEY.createException("no such object: " + ObjectKeys.getPath(name));
  }

  private static void checkDocumentLength(long length) throws S3Exception {
    if (length > MAX_DOCUMENT_BYTES) {
      throw S3Error.MESSAGE_TOO_LONG.createException(
          "the body exceeds " + MAX_DOCUMENT_BYTES + " bytes");
    }
  }
}
