package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.FileReads;
import io.chainfs.gateway.support.ResponseBody;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;

/** {@code OPEN}. A {@code Range} header applies to the bytes that the parameters select. */
record Download(
    Exchange exchange, ChainFsClient client, Executor executor, Semaphore largeBuffers) {
  CompletableFuture<?> sendFile() throws IOException {
    long offset = exchange.findLong("offset").orElse(0L);
    long maxLength = exchange.findLong("length").orElse(Long.MAX_VALUE);
    if (Redirects.sendVersionedLocation(exchange, client)
        || Redirects.sendReadLocation(exchange, client)) {
      return CompletableFuture.completedFuture(null);
    }
    return new FileReads(exchange, client, executor)
        .readFile(input -> sendContent(input, offset, maxLength));
  }

  private CompletableFuture<?> sendContent(ChainFsInputStream input, long offset, long maxLength)
      throws IOException {
    String version = Redirects.formatVersion(input.getFileId(), input.getTruncationCount());
    if (!exchange.findParameter(Redirects.VERSION_PARAMETER).orElse(version).equals(version)) {
      return abortResponse();
    }
    Validators validators = Validators.read(input);
    HttpFields requestHeaders = exchange.getRequest().getHeaders();
    if (!validators.satisfiesPreconditions(requestHeaders)) {
      exchange.getResponse().setStatus(HttpStatus.PRECONDITION_FAILED_412);
      return CompletableFuture.completedFuture(null);
    }
    validators.addHeaders(exchange.getResponse().getHeaders());
    input.seek(offset);
    long length = Math.min(maxLength, input.getLength() - offset);
    if (validators.isCached(requestHeaders)) {
      exchange.getResponse().setStatus(HttpStatus.NOT_MODIFIED_304);
      exchange.getResponse().getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
      return CompletableFuture.completedFuture(null);
    }
    ByteRange range =
        validators.allowsRange(requestHeaders) ? selectRange(length) : new ByteRange(0, length - 1);
    Response response = exchange.getResponse();
    response
        .getHeaders()
        .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
        .put("X-Content-Type-Options", "nosniff")
        .put(HttpHeader.ACCEPT_RANGES, "bytes")
        .put(HttpHeader.CONTENT_LENGTH, range.getLength());
    if (HttpMethod.HEAD.is(exchange.getRequest().getMethod())) {
      return CompletableFuture.completedFuture(null);
    }
    input.seek(offset + range.first());
    return ResponseBody.copyFromFile(input, range.getLength(), exchange, executor, largeBuffers);
  }

  /**
   * Fails as a replacement during the body does. After an error status, Hadoop's client would
   * silently continue in the new version, through the URL from before the redirect.
   */
  private CompletableFuture<?> abortResponse() {
    Callback.Completable committed = new Callback.Completable();
    exchange.getResponse().getHeaders().put(HttpHeader.CONTENT_LENGTH, 1);
    exchange.getResponse().write(/* last= */ false, BufferUtil.EMPTY_BUFFER, committed);
    return committed.thenCompose(
        written ->
            CompletableFuture.failedFuture(
                new ChainFsException(
                    ErrorCode.FILE_TRUNCATED,
                    exchange.getPath() + " was replaced or truncated after it was opened")));
  }

  /** Sets the status. As HTTP allows, several ranges give the whole content. */
  private ByteRange selectRange(long length) {
    HttpFields requestHeaders = exchange.getRequest().getHeaders();
    List<String> rangeHeaders = requestHeaders.getValuesList(HttpHeader.RANGE);
    List<ByteRange> ranges = ByteRange.parse(rangeHeaders, length);
    if (rangeHeaders.isEmpty() || ranges.size() > 1) {
      return new ByteRange(0, length - 1);
    }
    Response response = exchange.getResponse();
    if (ranges.isEmpty()) {
      response.setStatus(HttpStatus.RANGE_NOT_SATISFIABLE_416);
      response
          .getHeaders()
          .put(HttpHeader.CONTENT_RANGE, ByteRange.toNonSatisfiableHeaderValue(length));
      return new ByteRange(0, -1);
    }
    response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
    response.getHeaders().put(HttpHeader.CONTENT_RANGE, ranges.get(0).toHeaderValue(length));
    return ranges.get(0);
  }
}
