package io.chainfs.gateway.s3;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.gateway.support.HttpExchange;
import io.chainfs.gateway.support.ResponseBody;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ObjectName;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** One S3 request, parsed, and its response. */
final class S3Exchange extends HttpExchange {
  static final String XML_TYPE = "application/xml";

  private final RequestHead head;
  private final Map<String, String> headers;
  private final String root;
  private final Semaphore budget;
  private final long maxChargedBytes;
  private final AtomicInteger chargedBytes = new AtomicInteger();

  /** {@code root} has no trailing slash. */
  S3Exchange(Request request, Response response, String root, GatewayContext context)
      throws S3Exception {
    super(request, response);
    this.root = root;
    budget = context.pageBudget();
    maxChargedBytes = context.limits().getUnsentPageBytes();
    HttpURI uri = request.getHttpURI();
    if (uri.getFragment() != null) {
      throw S3Error.INVALID_URI.createException("a # in the request target must be escaped as %23");
    }
    head =
        RequestHead.parse(
            request.getMethod(),
            requireNonNullElse(uri.getPath(), ""),
            requireNonNullElse(uri.getQuery(), ""),
            request.getHeaders());
    headers = head.mergeHeaders();
  }

  RequestHead getHead() {
    return head;
  }

  Map<String, String> getHeaders() {
    return headers;
  }

  String getRootPath() {
    return root + "/";
  }

  @Override
  public String getPath() {
    return root + head.path();
  }

  ObjectName getName() throws S3Exception {
    return createName(head.getBucket(), head.getKey());
  }

  ObjectName createName(String bucket, String key) throws S3Exception {
    if (!ObjectKeys.isValid(bucket)) {
      throw S3Error.INVALID_BUCKET_NAME.createException("invalid bucket='" + bucket + "'");
    }
    return ObjectName.newBuilder().setBucket(root + "/" + bucket).setKey(key).build();
  }

  Optional<String> findHeader(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  Optional<String> findParameter(String name) {
    return Optional.ofNullable(head.parameters().get(name));
  }

  /** Returns a parameter that must be a number, lowered to {@code maximum}, its default. */
  int getLimit(String name, int maximum) throws S3Exception {
    return (int)
        Math.min(maximum, parseNumber(name, findParameter(name).orElse(Integer.toString(maximum))));
  }

  int getPartNumber() throws S3Exception {
    long number = RequestHead.parseNumber(findParameter("partNumber").orElse(""));
    if (number < 1 || number > ObjectKeys.MAX_PART_NUMBER) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "partNumber must be from 1 to " + ObjectKeys.MAX_PART_NUMBER);
    }
    return (int) number;
  }

  static long parseNumber(String name, String text) throws S3Exception {
    long number = RequestHead.parseNumber(text);
    if (number < 0) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s='%s' is not a non-negative integer".formatted(name, text));
    }
    return number;
  }

  void putHeader(String name, String value) {
    getResponse().getHeaders().put(name, value);
  }

  /** Raises the heap that this request holds until {@link #releaseMemory}. */
  void reserveMemory(long totalBytes) throws S3Exception {
    int missingBytes =
        (int) Math.min(totalBytes - GatewayLimits.BUFFER_BYTES, maxChargedBytes)
            - chargedBytes.get();
    if (missingBytes > 0) {
      if (!budget.tryAcquire(missingBytes)) {
        throw S3Error.SLOW_DOWN.createException(
            "other requests leave no memory for a document of " + totalBytes + " bytes");
      }
      chargedBytes.addAndGet(missingBytes);
    }
  }

  void releaseMemory() {
    budget.release(chargedBytes.getAndSet(0));
  }

  /** Holds no thread while the socket is full. */
  CompletableFuture<Void> sendDocument(XmlWriter document) throws S3Exception {
    byte[] bytes = document.finishDocument();
    reserveMemory(bytes.length);
    getResponse()
        .getHeaders()
        .put(HttpHeader.CONTENT_TYPE, XML_TYPE)
        .put(HttpHeader.CONTENT_LENGTH, bytes.length);
    Callback.Completable written = new Callback.Completable(Callback.InvocationType.NON_BLOCKING);
    ResponseBody.sendBytes(getResponse(), bytes, /* lastPage= */ true, written);
    return written;
  }

  CompletableFuture<Void> sendStatus(int status) {
    getResponse().setStatus(status);
    return CompletableFuture.completedFuture(null);
  }
}
