package io.chainfs.gateway.webhdfs;

import com.fasterxml.jackson.databind.node.NullNode;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.LengthMode;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.ClientPool;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.UnknownOutcomeException;
import io.chainfs.transport.PeerIdentity;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;

/**
 * Executes WebHDFS requests on its own threads. A transfer holds none while it waits for its peer.
 */
public final class WebHdfsEndpoint {
  private static final int MAX_THREAD_COUNT = 512;

  /** Ignoring one of these would change bytes or files that the client means to keep. */
  private static final List<HttpHeader> RESTRICTING_HEADERS =
      List.of(
          HttpHeader.CONTENT_RANGE,
          HttpHeader.RANGE,
          HttpHeader.IF_MATCH,
          HttpHeader.IF_NONE_MATCH,
          HttpHeader.IF_UNMODIFIED_SINCE);

  private final GatewayContext context;
  private final Executor requestExecutor;
  private final Executor listingExecutor;
  private final Executor usageExecutor;
  private final PagedResponse.Pool pagedResponses;
  private final Semaphore largeBuffers;
  private final Timer requestTimer;

  public WebHdfsEndpoint(GatewayContext context) {
    this.context = context;
    requestExecutor = context.createExecutor("webhdfs", MAX_THREAD_COUNT);
    listingExecutor = context.createExecutor("listing", context.limits().getListingCount());
    usageExecutor = context.createExecutor("usage", context.limits().getListingCount());
    pagedResponses = new PagedResponse.Pool(listingExecutor, context.pageBudget());
    largeBuffers = context.largeBuffers();
    requestTimer = context.meters().timer("chainfs.gateway.request");
  }

  /** Never blocks. The result completes when the response is written or the request has failed. */
  public CompletableFuture<Void> submitRequest(Exchange exchange, PeerIdentity user)
      throws IOException {
    Executor executor =
        switch (exchange.getOperation()) {
          case "LISTSTATUS", "LISTSTATUS_BATCH", "GETFILEBLOCKLOCATIONS", "GET_BLOCK_LOCATIONS" ->
              listingExecutor;
          case "GETCONTENTSUMMARY" -> usageExecutor;
          default -> requestExecutor;
        };
    if (isChange(exchange)) {
      checkUnconditional(exchange.getRequest().getHeaders());
      checkTransferCodings(exchange.getRequest().getHeaders());
    }
    context.admission().acquirePermit(Admission.Kind.REQUEST);
    Timer.Sample sample = Timer.start();
    long queuedNanos = System.nanoTime();
    ClientPool.ClientTask task =
        client ->
            isChange(exchange)
                ? startRequest(exchange, user, client)
                : exchange
                    .getSocket()
                    .callReadOnly(queuedNanos, () -> startRequest(exchange, user, client));
    return context
        .clients()
        .startWithClient(user, task, executor)
        .whenComplete(
            (result, error) -> {
              sample.stop(requestTimer);
              context.admission().releasePermit(Admission.Kind.REQUEST);
            });
  }

  private CompletableFuture<?> startRequest(
      Exchange exchange, PeerIdentity user, ChainFsClient client) throws IOException {
    String route = exchange.getRequest().getMethod() + " " + exchange.getOperation();
    Upload upload = new Upload(exchange, client, exchange.getPath(), requestExecutor);
    Queries queries = new Queries(exchange, client, exchange.getPath());
    BlockQueries blocks = new BlockQueries(exchange, client, pagedResponses);
    return switch (route) {
      case "GET OPEN", "HEAD OPEN" ->
          new Download(exchange, client, requestExecutor, largeBuffers).sendFile();
      case "PUT CREATE" -> upload.createFile();
      case "POST APPEND" -> upload.appendToFile();
      case "GET LISTSTATUS" -> queries.sendListing(pagedResponses);
      case "GET LISTSTATUS_BATCH" -> queries.sendListingPage(pagedResponses);
      case "GET GETFILEBLOCKLOCATIONS" -> blocks.sendBlockLocations();
      case "GET GET_BLOCK_LOCATIONS" -> blocks.sendLocatedBlocks();
      default -> {
        if (isChange(exchange)) {
          UnknownOutcomeException.commitChange(
              exchange, () -> runOperation(route, exchange, user, client));
        } else {
          runOperation(route, exchange, user, client);
        }
        yield CompletableFuture.completedFuture(null);
      }
    };
  }

  private static void runOperation(
      String route, Exchange exchange, PeerIdentity user, ChainFsClient client) throws IOException {
    Queries queries = new Queries(exchange, client, exchange.getPath());
    Mutations mutations = new Mutations(exchange, client, exchange.getPath());
    switch (route) {
      case "GET GETFILESTATUS", "GET GETFILELINKSTATUS" -> queries.sendStatus();
      case "GET GETCONTENTSUMMARY" -> queries.sendUsage("ContentSummary", LengthMode.FLUSHED);
      case "GET GETQUOTAUSAGE" -> queries.sendUsage("QuotaUsage", LengthMode.SEALED);
      case "GET GETFILECHECKSUM" -> queries.sendChecksum();
      case "GET GETACLSTATUS" -> queries.sendAclStatus();
      case "GET CHECKACCESS" -> queries.checkAccess(user);
      case "GET GETSERVERDEFAULTS" -> queries.sendServerDefaults();
      case "GET GETTRASHROOT" ->
          exchange.sendJson("Path", ChainFsTrash.getRootPath(exchange.getPath()));
      case "GET GETTRASHROOTS" ->
          exchange.sendJson(
              "Paths", List.of(Map.of("path", ChainFsTrash.ROOT_PATH, "isdir", true)));
      case "GET GETDELEGATIONTOKEN" -> exchange.sendJson("Token", NullNode.getInstance());
      case "GET GETSTATUS" -> queries.sendCapacity();
      case "GET GETHOMEDIRECTORY" -> exchange.sendJson("Path", "/user/" + user.name());
      case "PUT MKDIRS" -> mutations.createDirectories();
      case "PUT RENAME" -> mutations.renamePath();
      case "PUT SETPERMISSION" -> mutations.setMode();
      case "PUT SETOWNER" -> mutations.setOwner();
      case "PUT SETTIMES" -> mutations.setTimes();
      case "PUT SETREPLICATION" -> mutations.setReplication();
      case "POST CONCAT" -> mutations.concatFiles();
      case "POST TRUNCATE" -> mutations.truncateFile();
      case "PUT CREATESNAPSHOT" -> mutations.createSnapshot();
      case "DELETE DELETESNAPSHOT" -> mutations.deleteSnapshot();
      case "DELETE DELETE" -> mutations.deletePath();
      default ->
          throw new UnsupportedOperationException(
              "op=%s is not supported with %s"
                  .formatted(exchange.getOperation(), exchange.getRequest().getMethod()));
    }
  }

  private static boolean isChange(Exchange exchange) {
    String method = exchange.getRequest().getMethod();
    return !HttpMethod.GET.is(method) && !HttpMethod.HEAD.is(method);
  }

  private static void checkTransferCodings(HttpFields headers) {
    for (String coding : headers.getCSV(HttpHeader.TRANSFER_ENCODING, /* keepQuotes= */ false)) {
      if (!coding.matches("(?i)chunked|identity")) {
        throw new IllegalArgumentException(
            "Transfer-Encoding=" + coding + " is not supported; send the content itself");
      }
    }
  }

  private static void checkUnconditional(HttpFields headers) {
    for (HttpHeader header : RESTRICTING_HEADERS) {
      if (headers.contains(header)) {
        throw new IllegalArgumentException(
            "the header " + header + " is not supported for a change");
      }
    }
  }
}
