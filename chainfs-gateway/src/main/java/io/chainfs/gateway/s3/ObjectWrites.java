package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.CreateOptions;
import io.chainfs.client.Precondition;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.gateway.support.RequestBody;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectName;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpStatus;

/**
 * PutObject, and the steps that other writes share with it. Content is staged, and published in one
 * step once it is verified and durable, so an interrupted request changes nothing.
 */
record ObjectWrites(S3Call call) {
  private static final int MAX_KEY_BYTES = 1024;

  CompletableFuture<?> putObject() throws IOException {
    S3Exchange exchange = call.exchange();
    ChangeObjectRequest.Builder change = call.createChange(Change.PUT_OBJECT);
    checkNewKey(change.getName().getKey());
    change.getAttributesBuilder().addAllHeaders(StoredHeaders.selectHeaders(exchange.getHeaders()));
    Optional<String> offset = exchange.findHeader("x-amz-write-offset-bytes");
    if (offset.isPresent()) {
      return appendToObject(
          change, S3Exchange.parseNumber("x-amz-write-offset-bytes", offset.get()));
    }
    if (!ObjectKeys.isDirectory(change.getName().getKey())) {
      return publishBody(createStagedFile(change, 0), change, /* describesObject= */ true);
    }
    call.payload().enableEtag();
    checkEmpty(call.payload().getDeclaredLength());
    return call.readDocument(
        content -> {
          checkEmpty(content.length);
          change
              .setChange(Change.PUT_DIRECTORY)
              .mergeAttributes(call.payload().getAttributes().build());
          sendEtag(call.changeObject(change));
          return exchange.sendStatus(HttpStatus.OK_200);
        });
  }

  static void checkNewKey(String key) throws S3Exception {
    if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.createException("the key exceeds " + MAX_KEY_BYTES + " bytes");
    }
    if (!ObjectKeys.isValid(key)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "a key cannot have an empty, '.' or '..' component, or a NUL");
    }
  }

  static void checkEmpty(long length) throws S3Exception {
    if (length > 0) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "a key that ends with a slash cannot have content");
    }
  }

  /** A {@code blockSize} of 0 selects the cluster's. */
  StagedFile createStagedFile(ChangeObjectRequest.Builder change, long blockSize)
      throws IOException {
    ObjectName name = change.getName();
    CreateOptions options = CreateOptions.DEFAULT.withOverwrite(true).withBlockSize(blockSize);
    return call.commitAfterLease(
        () -> {
          checkConditionEarly(change);
          try {
            return call.client()
                .withPreconditions(new Precondition(name.getBucket()).withDirectory(true))
                .createStaged(ObjectKeys.getPath(name), options);
          } catch (ChainFsException e) {
            if (e.getCode() == ErrorCode.PRECONDITION_FAILED) {
              throw S3Error.NO_SUCH_BUCKET.createException("not a directory: " + name.getBucket());
            }
            throw e;
          }
        });
  }

  /** {@code describesObject} is false if the body is only the end of the object. */
  CompletableFuture<?> publishBody(
      StagedFile file, ChangeObjectRequest.Builder change, boolean describesObject) {
    Payload payload = call.payload();
    if (describesObject) {
      payload.enableEtag();
    }
    Tasks.Action publication =
        () -> {
          payload.finishBody();
          if (describesObject) {
            change.mergeAttributes(payload.getAttributes().build());
          }
          call.keyCheck().run();
          FileInfo published = publishFile(file, change);
          sendEtag(published);
          StoredHeaders.sendChecksum(call.exchange(), change.getAttributes());
          if (call.exchange().findHeader("x-amz-write-offset-bytes").isPresent()) {
            call.exchange()
                .putHeader("x-amz-object-size", Long.toString(published.getSealedLength()));
          }
        };
    return RequestBody.stageBody(
        call.exchange(), payload::createDecodingSink, file, publication, call.executor());
  }

  FileInfo publishFile(StagedFile file, ChangeObjectRequest.Builder change) throws IOException {
    try {
      return call.client().getObjects().publishFile(file, change.build());
    } catch (PathNotFoundException e) {
      call.checkBucket(change.getName());
      // Only the error tells what the commit found, because the object may exist again by now.
      String message = e.toResponse().getMessage();
      if (change.hasExpectedEtag() && message.startsWith(ObjectKeys.ABSENCE_MESSAGE_PREFIX)) {
        throw e;
      }
      // An ancestor was moved during the upload. The client's retry resolves the key again.
      throw S3Error.SERVICE_UNAVAILABLE.createException(message);
    }
  }

  /** Saves the client the body of a write that would fail. The publication decides. */
  private void checkConditionEarly(ChangeObjectRequest.Builder change) throws IOException {
    if (!change.getExpectAbsent() && !change.hasExpectedEtag()) {
      return;
    }
    Optional<FileInfo> file;
    try {
      file = call.findObject(change.getName());
    } catch (PermissionDeniedException e) {
      return;
    }
    if (file.isPresent() && change.getExpectAbsent()) {
      throw Conditions.createFailure();
    }
    if (change.hasExpectedEtag()) {
      FileInfo current = file.orElseThrow(() -> S3Call.createAbsenceError(change.getName()));
      if (!current.getOpen()) {
        new Conditions(Map.of("if-match", change.getExpectedEtag()), "")
            .checkPreconditions(current, ObjectKeys.getEtag(current, current.getSealedLength()));
      }
    }
  }

  /** As in S3, offset 0 also creates an absent object. */
  private CompletableFuture<?> appendToObject(ChangeObjectRequest.Builder change, long offset)
      throws IOException {
    ObjectName name = change.getName();
    checkEmpty(ObjectKeys.isDirectory(name.getKey()) ? 1 : 0);
    String path = ObjectKeys.getPath(name);
    StagedFile file;
    try {
      file =
          call.commitAfterLease(
              () ->
                  call.client()
                      .withPreconditions(new Precondition(path).withLength(offset))
                      .appendStaged(path));
    } catch (PathNotFoundException e) {
      if (offset > 0) {
        throw e;
      }
      boolean conditional = change.getExpectAbsent() || change.hasExpectedEtag();
      return Tasks.startAsync(
              () ->
                  publishBody(
                      createStagedFile(change.setExpectAbsent(true), 0),
                      change,
                      /* describesObject= */ true),
              Runnable::run)
          .exceptionallyCompose(
              error ->
                  CompletableFuture.failedFuture(conditional ? error : convertOffsetError(error)));
    } catch (ChainFsException e) {
      throw convertOffsetError(e);
    }
    if (change.getAttributes().getHeadersList().stream()
        .anyMatch(header -> header.getName().startsWith("x-amz-meta-"))) {
      file.close();
      throw S3Error.INVALID_REQUEST.createException("an append cannot change the user metadata");
    }
    return publishBody(file, change.clearAttributes(), /* describesObject= */ false);
  }

  private static S3Exception convertOffsetError(Throwable failure) {
    S3Exception error = S3Exception.convertException(failure);
    return error.getError() == S3Error.PRECONDITION_FAILED
        ? S3Error.INVALID_WRITE_OFFSET.createException(
            "x-amz-write-offset-bytes is not the object's length: " + error.getMessage())
        : error;
  }

  private void sendEtag(FileInfo file) {
    call.exchange().putHeader("ETag", '"' + ObjectKeys.getEtag(file, file.getSealedLength()) + '"');
  }
}
