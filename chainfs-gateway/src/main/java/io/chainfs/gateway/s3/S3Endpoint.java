package io.chainfs.gateway.s3;

import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Denials;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.ResponseBody;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.transport.PeerIdentity;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Executes S3 requests on its own threads. A transfer holds none while it waits for its peer. */
public final class S3Endpoint {
  private static final int MAX_THREAD_COUNT = 512;

  private final GatewayContext context;
  private final String root;
  private final HostNames hostNames;
  private final AccessKeys accessKeys;
  private final Executor requestExecutor;
  private final Executor listingExecutor;
  private final Timer requestTimer;

  /** The subdirectories of {@code root} are the buckets. */
  public S3Endpoint(GatewayContext context, String root, List<String> hostNames) {
    this.hostNames = new HostNames(hostNames);
    this.context = context;
    this.root = root.replaceFirst("/+\\z", "");
    accessKeys = new AccessKeys(context.clients().getOwnClient());
    requestExecutor = context.createExecutor("s3", MAX_THREAD_COUNT);
    listingExecutor = context.createExecutor("s3-listing", context.limits().getListingCount());
    requestTimer = context.meters().timer("chainfs.gateway.request");
  }

  /** Never blocks. The result completes when the response is written or the request has failed. */
  public CompletableFuture<Void> submitRequest(Request request, Response response)
      throws IOException {
    hostNames.checkPathStyle(request);
    S3Exchange exchange = new S3Exchange(request, response, root, context);
    RequestHead head = exchange.getHead();
    boolean listing =
        head.method().equals("GET")
            && (head.getKey().isEmpty() || head.parameters().containsKey("uploadId"));
    context.admission().acquirePermit(Admission.Kind.REQUEST);
    Timer.Sample sample = Timer.start();
    long queuedNanos = System.nanoTime();
    return Tasks.startAsync(
            () -> authenticateRequest(exchange, queuedNanos),
            listing ? listingExecutor : requestExecutor)
        .whenComplete(
            (result, error) -> {
              sample.stop(requestTimer);
              exchange.releaseMemory();
              context.admission().releasePermit(Admission.Kind.REQUEST);
            });
  }

  public void sendError(Response response, Throwable cause, Callback callback) {
    S3Exception exception = S3Exception.convertException(cause);
    S3Error error = exception.getError();
    context.meters().counter("chainfs.gateway.errors", "code", error.code).increment();
    response.reset();
    response.setStatus(error.status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, S3Exchange.XML_TYPE);
    byte[] body = exception.createDocument().finishDocument();
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
    ResponseBody.sendBytes(response, body, /* lastPage= */ true, callback);
  }

  private CompletableFuture<?> authenticateRequest(S3Exchange exchange, long queuedNanos)
      throws IOException {
    RequestHead head = exchange.getHead();
    AccessKey key = AccessKey.getDefaultInstance();
    Signature.Chain signatures;
    try {
      Signature signature = Signature.parse(head, Instant.now());
      key =
          exchange
              .getSocket()
              .callReadOnly(queuedNanos, () -> accessKeys.requireKey(signature.accessKeyId()));
      signatures = signature.verifyRequest(head, key.getSecret().toByteArray());
    } catch (S3Exception e) {
      Denials.logDenial(exchange, key.getUser(), "S3 " + head.method(), e.getError().code);
      throw e;
    }
    Operation operation = Operation.selectOperation(head, exchange.getHeaders());
    Payload payload = new Payload(selectPayloadHeaders(exchange, operation), signatures);
    String accessKeyId = key.getAccessKeyId();
    PeerIdentity user =
        context.limits().tls()
            ? new PeerIdentity(
                key.getUser(),
                List.copyOf(key.getGroupsList()),
                Role.USER,
                /* authenticated= */ true)
            : PeerIdentity.createUnauthenticated(key.getUser());
    return context
        .clients()
        .startWithClient(
            user,
            client ->
                startCall(
                    new S3Call(
                        exchange,
                        user.name(),
                        client,
                        payload,
                        () -> accessKeys.requireKey(accessKeyId),
                        requestExecutor),
                    operation,
                    queuedNanos),
            Runnable::run);
  }

  /** The checksum header of a completion is that of the object, not that of the body. */
  private static Map<String, String> selectPayloadHeaders(
      S3Exchange exchange, Operation operation) {
    if (operation != Operation.COMPLETE_MULTIPART_UPLOAD) {
      return exchange.getHeaders();
    }
    Map<String, String> headers = new HashMap<>(exchange.getHeaders());
    headers.keySet().removeIf(name -> name.startsWith(ChecksumAlgorithm.HEADER_PREFIX));
    return headers;
  }

  private CompletableFuture<?> startCall(S3Call call, Operation operation, long queuedNanos) {
    S3Exchange exchange = call.exchange();
    String method = exchange.getHead().method();
    Tasks.Starter starter = () -> runOperation(call, operation);
    return Tasks.startAsync(
            method.equals("GET") || method.equals("HEAD")
                ? () -> exchange.getSocket().callReadOnly(queuedNanos, starter::start)
                : starter,
            Runnable::run)
        .exceptionallyCompose(
            error ->
                // The response to HEAD has no code, so it needs no second lookup.
                !method.equals("HEAD")
                        && operation != Operation.LIST_BUCKETS
                        && operation != Operation.CREATE_BUCKET
                        && S3Exception.convertException(error).getError() == S3Error.NO_SUCH_KEY
                    ? Tasks.startAsync(
                        () -> {
                          call.checkBucket(exchange.getName());
                          return CompletableFuture.failedFuture(error);
                        },
                        requestExecutor)
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<?> runOperation(S3Call call, Operation operation) throws IOException {
    return switch (operation) {
      case LIST_BUCKETS -> new Buckets(call).listBuckets();
      case GET_BUCKET_LOCATION -> new Buckets(call).sendEmptyConfiguration("LocationConstraint");
      case GET_BUCKET_VERSIONING ->
          new Buckets(call).sendEmptyConfiguration("VersioningConfiguration");
      case HEAD_BUCKET -> new Buckets(call).checkBucket();
      case CREATE_BUCKET -> call.readDocument(new Buckets(call)::createBucket);
      case DELETE_BUCKET -> new Buckets(call).deleteBucket();
      case LIST_OBJECTS -> new Listings(call).listObjects();
      case LIST_OBJECTS_V2 -> new Listings(call).listObjectsV2();
      case LIST_OBJECT_VERSIONS -> new Listings(call).listVersions();
      case LIST_MULTIPART_UPLOADS -> new Listings(call).listUploads();
      case GET_OBJECT, HEAD_OBJECT -> new ObjectReads(call, context.largeBuffers()).sendObject();
      case GET_OBJECT_TAGGING -> new ObjectReads(call, context.largeBuffers()).sendTags();
      case PUT_OBJECT -> new ObjectWrites(call).putObject();
      case COPY_OBJECT -> new Copies(call).copyObject();
      case DELETE_OBJECT -> new Deletions(call).deleteObject();
      case DELETE_OBJECTS -> call.readDocument(new Deletions(call)::deleteObjects);
      case CREATE_MULTIPART_UPLOAD -> new MultipartUploads(call).startUpload();
      case UPLOAD_PART -> new MultipartUploads(call).putPart();
      case UPLOAD_PART_COPY -> new Copies(call).copyPart();
      case LIST_PARTS -> new MultipartUploads(call).listParts();
      case COMPLETE_MULTIPART_UPLOAD ->
          call.readDocument(new MultipartUploads(call)::completeUpload);
      case ABORT_MULTIPART_UPLOAD -> new MultipartUploads(call).abortUpload();
    };
  }
}
