package io.chainfs.gateway.webhdfs;

import com.fasterxml.jackson.databind.node.NullNode;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.LengthMode;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.transport.PeerIdentity;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final Set<String> LISTING_OPERATIONS =
      Set.of("LISTSTATUS", "LISTSTATUS_BATCH", "GETFILEBLOCKLOCATIONS", "GET_BLOCK_LOCATIONS");

  private final GatewayContext context;
  private final Executor requestExecutor;
  private final Executor listingExecutor;
  private final Semaphore largeBuffers;
  private final Timer requestTimer;

  public WebHdfsEndpoint(GatewayContext context) {
    this.context = context;
    requestExecutor = context.createExecutor("webhdfs", MAX_THREAD_COUNT);
    listingExecutor = context.createExecutor("listing", context.limits().getListingCount());
    largeBuffers = new Semaphore(context.limits().getLargeBufferCount());
    requestTimer = context.meters().timer("chainfs.gateway.request");
  }

  /** Never blocks. The result completes when the response is written or the request has failed. */
  public CompletableFuture<Void> submitRequest(Exchange exchange, PeerIdentity user)
      throws IOException {
    Executor executor =
        LISTING_OPERATIONS.contains(exchange.getOperation()) ? listingExecutor : requestExecutor;
    String method = exchange.getRequest().getMethod();
    if (!HttpMethod.GET.is(method) && !HttpMethod.HEAD.is(method)) {
      checkUnconditional(exchange.getRequest().getHeaders());
    }
    context.admission().acquirePermit(Admission.Kind.REQUEST);
    Timer.Sample sample = Timer.start();
    return context
        .clients()
        .startWithClient(user, client -> startRequest(exchange, user, client), executor)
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
    return switch (route) {
      case "GET OPEN", "HEAD OPEN" ->
          new Download(exchange, client, requestExecutor, largeBuffers).sendFile();
      case "PUT CREATE" -> upload.createFile();
      case "POST APPEND" -> upload.appendToFile();
      default -> {
        runOperation(route, exchange, user, client);
        yield CompletableFuture.completedFuture(null);
      }
    };
  }

  private static void runOperation(
      String route, Exchange exchange, PeerIdentity user, ChainFsClient client) throws IOException {
    Queries queries = new Queries(exchange, client, exchange.getPath());
    BlockQueries blocks = new BlockQueries(exchange, client, exchange.getPath());
    Mutations mutations = new Mutations(exchange, client, exchange.getPath());
    switch (route) {
      case "GET GETFILESTATUS", "GET GETFILELINKSTATUS" -> queries.sendStatus();
      case "GET LISTSTATUS" -> queries.sendListing();
      case "GET LISTSTATUS_BATCH" -> queries.sendListingPage();
      case "GET GETCONTENTSUMMARY" -> queries.sendUsage("ContentSummary", LengthMode.FLUSHED);
      case "GET GETQUOTAUSAGE" -> queries.sendUsage("QuotaUsage", LengthMode.SEALED);
      case "GET GETFILECHECKSUM" -> queries.sendChecksum();
      case "GET GETFILEBLOCKLOCATIONS" -> blocks.sendBlockLocations();
      case "GET GET_BLOCK_LOCATIONS" -> blocks.sendLocatedBlocks();
      case "GET GETACLSTATUS" -> queries.sendAclStatus();
      case "GET CHECKACCESS" -> queries.checkAccess(user);
      case "GET GETSERVERDEFAULTS" -> queries.sendServerDefaults();
      case "GET GETTRASHROOT" -> exchange.sendJson("Path", ChainFsTrash.ROOT_PATH);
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
      case "DELETE DELETE" -> mutations.deletePath();
      default ->
          throw new UnsupportedOperationException(
              "op=%s is not supported with %s"
                  .formatted(exchange.getOperation(), exchange.getRequest().getMethod()));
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
