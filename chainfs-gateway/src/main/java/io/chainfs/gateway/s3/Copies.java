package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.StagedFile;
import io.chainfs.gateway.support.FileReads;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.AccessLimit;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** CopyObject and UploadPartCopy. A block belongs to one file, so both copy the bytes. */
record Copies(S3Call call, SlowResponse response) {
  private static final int PUBLIC_READING_MODE = 0044;
  private static final String SOURCE_HEADER = "x-amz-copy-source";

  /** Copies one version of the source. {@code input} is null for a directory. */
  private interface Attempt {
    XmlWriter copySource(FileInfo source, @Nullable ChainFsInputStream input, long length)
        throws IOException;
  }

  /** The source was replaced or truncated while it was being read. */
  private static final class SourceChangedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  Copies(S3Call call) {
    this(call, new SlowResponse(call.exchange()));
  }

  CompletableFuture<?> copyObject() throws IOException {
    S3Exchange exchange = call.exchange();
    ObjectName sourceName = parseSource();
    ObjectWrites.checkNewKey(exchange.getName().getKey());
    String directive = exchange.findHeader("x-amz-metadata-directive").orElse("COPY");
    if (!directive.equals("COPY") && !directive.equals("REPLACE")) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-metadata-directive must be COPY or REPLACE");
    }
    boolean inPlace = sourceName.equals(exchange.getName());
    if (inPlace && directive.equals("COPY")) {
      throw S3Error.INVALID_REQUEST.createException(
          "a copy of an object to itself needs x-amz-metadata-directive: REPLACE");
    }
    return runCopy(
        sourceName,
        (source, input, length) -> {
          ChangeObjectRequest.Builder change = call.createChange(Change.PUT_OBJECT);
          change
              .getAttributesBuilder()
              .addAllHeaders(
                  directive.equals("COPY")
                      ? source.getObject().getHeadersList()
                      : StoredHeaders.selectHeaders(exchange.getHeaders()));
          // A change of the metadata must not undo a concurrent change of the content.
          boolean guarded = inPlace && !change.hasExpectedEtag() && !change.getExpectAbsent();
          if (guarded) {
            change.setExpectedEtag(ObjectKeys.getEtag(source, length));
          }
          limitAccess(change, source);
          Optional<ChecksumAlgorithm> algorithm = selectAlgorithm(source);
          try {
            return describeCopy(
                "CopyObjectResult",
                copyRange(input, new ContentRange(0, length), change, algorithm, 0),
                change);
          } catch (ChainFsException e) {
            throw guarded
                    && S3Exception.convertException(e).getError() == S3Error.PRECONDITION_FAILED
                ? new SourceChangedException()
                : e;
          }
        });
  }

  CompletableFuture<?> copyPart() throws IOException {
    MultipartUploads uploads = new MultipartUploads(call);
    ChangeObjectRequest part = uploads.createPartChange().build();
    Optional<ChecksumAlgorithm> algorithm = uploads.findAlgorithm();
    Optional<String> rangeHeader = call.exchange().findHeader(SOURCE_HEADER + "-range");
    return runCopy(
        parseSource(),
        (source, input, length) -> {
          ContentRange range =
              rangeHeader.isPresent()
                  ? ContentRange.parseCopyRange(rangeHeader.get(), length)
                  : new ContentRange(0, length);
          ChangeObjectRequest.Builder change = part.toBuilder();
          limitAccess(change, source);
          long blockSize = MultipartUploads.chooseBlockSize(range.length());
          return describeCopy(
              "CopyPartResult", copyRange(input, range, change, algorithm, blockSize), change);
        });
  }

  /** A limit that the change already has is that of a private ACL, which is the strictest. */
  private void limitAccess(ChangeObjectRequest.Builder change, FileInfo source) throws IOException {
    if (!change.hasAccessLimit()
        && (source.getMode() & PUBLIC_READING_MODE) != PUBLIC_READING_MODE) {
      call.setAccessLimit(
          change,
          AccessLimit.newBuilder()
              .setMode(source.getMode())
              .setOwner(source.getOwner())
              .setGroup(source.getGroup()));
    }
  }

  private Optional<ChecksumAlgorithm> selectAlgorithm(FileInfo source) throws S3Exception {
    Optional<String> name = call.exchange().findHeader("x-amz-checksum-algorithm");
    return name.isPresent()
        ? Optional.of(ChecksumAlgorithm.parseName(name.get()))
        : ChecksumAlgorithm.findByHeader(source.getObject().getChecksum().getName());
  }

  private CompletableFuture<?> runCopy(ObjectName sourceName, Attempt attempt) throws IOException {
    if (call.payload().getDeclaredLength() > 0) {
      throw S3Error.INVALID_REQUEST.createException("a copy cannot have a body");
    }
    try {
      return response.sendDocument(copyCurrentVersion(sourceName, attempt));
    } catch (IOException | RuntimeException e) {
      if (!response.stopTimer()) {
        throw e;
      }
      return response.sendDocument(S3Exception.convertException(e).createDocument());
    }
  }

  private XmlWriter copyCurrentVersion(ObjectName sourceName, Attempt attempt) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      FileReads.checkRetryTimeout(call.exchange(), startNanos);
      try (ChainFsInputStream input = openSource(sourceName)) {
        FileInfo source =
            input == null ? call.requireObject(sourceName) : ChainFsObjects.getFile(input);
        Conditions conditions = new Conditions(call.exchange().getHeaders(), SOURCE_HEADER + "-");
        Conditions.Version version =
            conditions.selectVersion(source, input == null ? 0 : input.getLength());
        conditions.checkPreconditions(source, version.etag());
        if (conditions.isCached(source, version.etag())) {
          throw Conditions.createFailure();
        }
        return attempt.copySource(source, input, version.length());
      } catch (SourceChangedException e) {
        // The next attempt reads the version that has the key now.
      }
    }
  }

  private @Nullable ChainFsInputStream openSource(ObjectName name) throws IOException {
    try {
      return ObjectReads.isFileKey(name)
          ? call.commitChange(() -> call.client().open(ObjectKeys.getPath(name)))
          : null;
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.FILE_NOT_FOUND && e.getCode() != ErrorCode.IS_A_DIRECTORY) {
        throw e;
      }
      call.checkBucket(name);
      throw S3Call.createAbsenceError(name);
    }
  }

  private FileInfo copyRange(
      @Nullable ChainFsInputStream input,
      ContentRange range,
      ChangeObjectRequest.Builder change,
      Optional<ChecksumAlgorithm> algorithm,
      long blockSize)
      throws IOException {
    if (ObjectKeys.isDirectory(change.getName().getKey())) {
      ObjectWrites.checkEmpty(range.length());
      return call.changeObject(change.setChange(Change.PUT_DIRECTORY));
    }
    Payload content = new Payload();
    content.enableEtag();
    algorithm.ifPresent(content::storeChecksum);
    ObjectWrites writes = new ObjectWrites(call);
    try (StagedFile file = writes.createStagedFile(change, blockSize)) {
      response.startTimer();
      call.exchange()
          .getSocket()
          .runWhileConnected(
              () -> {
                if (input != null) {
                  copyBytes(input, range, content, file.getOutput());
                }
                file.getOutput().close();
              });
      content.finishBody();
      return call.commitChange(
          () -> writes.publishFile(file, change.mergeAttributes(content.getAttributes().build())));
    }
  }

  private static void copyBytes(
      ChainFsInputStream input, ContentRange range, Payload content, ChainFsOutputStream output)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(GatewayLimits.BUFFER_BYTES);
    input.seek(range.offset());
    while (content.getLength() < range.length()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), range.length() - content.getLength()));
      try {
        if (input.read(buffer) < 0) {
          throw new SourceChangedException();
        }
      } catch (ChainFsException e) {
        throw e.getCode() == ErrorCode.FILE_NOT_FOUND || e.getCode() == ErrorCode.FILE_TRUNCATED
            ? new SourceChangedException()
            : e;
      }
      output.write(content.decodeBytes(buffer.flip()).get(0));
    }
  }

  private static XmlWriter describeCopy(
      String rootName, FileInfo copy, ChangeObjectRequest.Builder change) {
    return new XmlWriter(rootName)
        .addEtag(copy)
        .addTime("LastModified", copy.getModificationTimeMillis())
        .addChecksum(change.getAttributes().getChecksum());
  }

  private ObjectName parseSource() throws S3Exception {
    String header =
        new String(
            call.exchange().findHeader(SOURCE_HEADER).orElseThrow().getBytes(ISO_8859_1), UTF_8);
    String[] parts = header.split("\\?", 2);
    RequestHead source =
        RequestHead.parse(
            "GET",
            (header.startsWith("/") ? "" : "/") + parts[0],
            parts.length > 1 ? parts[1] : "",
            List.of());
    if (source.getKey().isEmpty()
        || !Set.of("versionId").containsAll(source.parameters().keySet())) {
      throw S3Error.INVALID_ARGUMENT.createException(
          SOURCE_HEADER + " must be BUCKET/KEY, percent-encoded");
    }
    Operation.checkVersionId(source.parameters().getOrDefault("versionId", "null"));
    return call.exchange().createName(source.getBucket(), source.getKey());
  }
}
