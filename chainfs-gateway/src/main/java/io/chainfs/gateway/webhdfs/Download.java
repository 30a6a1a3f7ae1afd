package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.gateway.support.Exchange;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Response;

/** {@code OPEN}. A {@code Range} header applies to the bytes that the parameters select. */
record Download(Exchange exchange, ChainFsClient client) {
  private static final int BUFFER_BYTES = 256 * 1024;

  void sendFile() throws IOException {
    if (Redirects.sendRequestedLocation(exchange)) {
      return;
    }
    long offset = exchange.findLong("offset").orElse(0L);
    long maxLength = exchange.findLong("length").orElse(Long.MAX_VALUE);
    try (ChainFsInputStream input = client.open(exchange.getPath())) {
      Exchange.checkOffset(exchange.getPath(), offset, input.getLength());
      ByteRange range = selectRange(Math.min(maxLength, input.getLength() - offset));
      exchange
          .getResponse()
          .getHeaders()
          .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
          .put("X-Content-Type-Options", "nosniff")
          .put(HttpHeader.ACCEPT_RANGES, "bytes")
          .put(HttpHeader.CONTENT_LENGTH, range.getLength());
      if (HttpMethod.HEAD.is(exchange.getRequest().getMethod())) {
        return;
      }
      input.seek(offset + range.first());
      sendBytes(input, range.getLength());
    }
  }

  /** Sets the status. As HTTP allows, several ranges or a condition give the whole content. */
  private ByteRange selectRange(long length) {
    HttpFields requestHeaders = exchange.getRequest().getHeaders();
    List<String> rangeHeaders = requestHeaders.getValuesList(HttpHeader.RANGE);
    List<ByteRange> ranges = ByteRange.parse(rangeHeaders, length);
    if (rangeHeaders.isEmpty()
        || ranges.size() > 1
        || requestHeaders.contains(HttpHeader.IF_RANGE)) {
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

  private void sendBytes(ChainFsInputStream input, long length) throws IOException {
    RetainableByteBuffer pooledBuffer =
        exchange.getRequest().getComponents().getByteBufferPool().acquire(BUFFER_BYTES, true);
    ByteBuffer buffer = pooledBuffer.getByteBuffer();
    for (long remaining = length; remaining > 0; ) {
      buffer.clear().limit((int) Math.min(remaining, BUFFER_BYTES));
      if (input.read(buffer) < 0) {
        throw new EOFException(exchange.getPath() + " ended at offset=" + input.getPosition());
      }
      remaining -= buffer.flip().remaining();
      Content.Sink.write(exchange.getResponse(), remaining == 0, buffer);
    }
    // After a failure, an interrupted write may still use the buffer, so it is not pooled again.
    pooledBuffer.release();
  }
}
