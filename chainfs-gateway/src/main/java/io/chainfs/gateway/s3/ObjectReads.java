package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.LengthMode;
import io.chainfs.gateway.support.FileReads;
import io.chainfs.gateway.support.ResponseBody;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import io.chainfs.protocol.message.ObjectName;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/** GetObject and HeadObject. */
record ObjectReads(S3Call call, Semaphore largeBuffers) {
  CompletableFuture<?> sendObject() throws IOException {
    S3Exchange exchange = call.exchange();
    ObjectName name = exchange.getName();
    boolean headOnly = exchange.getHead().method().equals("HEAD");
    // Only an open reaches the files of a snapshot.
    if ((headOnly && !name.getKey().contains(".snapshot/")) || !isFileKey(name)) {
      FileInfo file = call.requireObject(name);
      if (!file.getOpen()) {
        sendHeaders(file, file.getSealedLength());
        return CompletableFuture.completedFuture(null);
      }
    }
    FileReads.Sender sender =
        input -> {
          ContentRange range = sendHeaders(ChainFsObjects.getFile(input), input.getLength());
          if (headOnly) {
            return CompletableFuture.completedFuture(null);
          }
          input.seek(range.offset());
          return ResponseBody.copyFromFile(
              input, range.length(), exchange, call.executor(), largeBuffers);
        };
    return Tasks.startAsync(
            () -> new FileReads(exchange, call.client(), call.executor()).readFile(sender),
            Runnable::run)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    ChainFsException.from(error).getCode() == ErrorCode.IS_A_DIRECTORY
                        ? S3Call.createAbsenceError(name)
                        : error));
  }

  /** No object has tags, but the AWS CLI asks for those of a multipart copy's source. */
  CompletableFuture<?> sendTags() throws IOException {
    ObjectName name = call.exchange().getName();
    if (!isFileKey(name) || !name.getKey().contains(".snapshot/")) {
      call.requireObject(name);
    } else if (call.client().getStatus(ObjectKeys.getPath(name), LengthMode.SEALED).directory()) {
      throw S3Call.createAbsenceError(name);
    }
    return call.exchange().sendDocument(new XmlWriter("Tagging").openElement("TagSet"));
  }

  static boolean isFileKey(ObjectName name) {
    return ObjectKeys.isValid(name.getKey()) && !ObjectKeys.isDirectory(name.getKey());
  }

  /** Sets the status too, and returns the range of the body. */
  private ContentRange sendHeaders(FileInfo file, long fileLength) throws S3Exception {
    S3Exchange exchange = call.exchange();
    Conditions conditions = new Conditions(exchange.getHeaders(), "");
    Conditions.Version version = conditions.selectVersion(file, fileLength);
    long length = version.length();
    String etag = version.etag();
    conditions.checkPreconditions(file, etag);
    HttpFields.Mutable headers = exchange.getResponse().getHeaders();
    headers
        .put(HttpHeader.ETAG, '"' + etag + '"')
        .putDate(HttpHeader.LAST_MODIFIED, ObjectTimes.getLastModifiedMillis(file));
    if (conditions.isCached(file, etag)) {
      exchange.getResponse().setStatus(HttpStatus.NOT_MODIFIED_304);
      headers.put(HttpHeader.CONTENT_LENGTH, length);
      return new ContentRange(0, 0);
    }
    Optional<ContentRange> selected = selectRange(file.getObject(), etag, length);
    ContentRange range = selected.orElse(new ContentRange(0, length));
    headers
        .put(
            HttpHeader.CONTENT_TYPE,
            file.getDirectory() ? "application/x-directory" : "application/octet-stream")
        .put("X-Content-Type-Options", "nosniff")
        .put(HttpHeader.ACCEPT_RANGES, "bytes")
        .put(HttpHeader.CONTENT_LENGTH, range.length());
    StoredHeaders.sendHeaders(exchange, file.getObject());
    for (String name : StoredHeaders.CONTENT_HEADERS) {
      exchange
          .findParameter("response-" + name)
          .ifPresent(value -> headers.put(name, new String(value.getBytes(UTF_8), ISO_8859_1)));
    }
    if (selected.isPresent() && range.length() > 0) {
      exchange.getResponse().setStatus(HttpStatus.PARTIAL_CONTENT_206);
      headers.put(HttpHeader.CONTENT_RANGE, range.formatHeader(length));
    }
    if (selected.isEmpty()
        && exchange.findHeader("x-amz-checksum-mode").orElse("").equalsIgnoreCase("ENABLED")) {
      StoredHeaders.sendChecksum(exchange, file.getObject());
    }
    return range;
  }

  private Optional<ContentRange> selectRange(ObjectAttributes attributes, String etag, long length)
      throws S3Exception {
    S3Exchange exchange = call.exchange();
    Optional<String> header = exchange.findHeader("range");
    if (exchange.findParameter("partNumber").isEmpty()) {
      boolean current =
          exchange.findHeader("if-range").map(Conditions::unquoteEtag).orElse(etag).equals(etag);
      return header.isPresent() && current
          ? ContentRange.parseReadRange(header.get(), length)
          : Optional.empty();
    }
    if (header.isPresent()) {
      throw S3Error.INVALID_REQUEST.createException("Range and partNumber exclude each other");
    }
    int partCount =
        attributes.getPartRunsList().stream()
            .mapToInt(ObjectAttributes.PartRun::getPartCount)
            .sum();
    if (partCount > 0) {
      exchange.putHeader("x-amz-mp-parts-count", Integer.toString(partCount));
    }
    return Optional.of(ContentRange.selectPart(attributes, exchange.getPartNumber(), length));
  }
}
