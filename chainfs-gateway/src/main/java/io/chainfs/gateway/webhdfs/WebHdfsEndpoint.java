package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.LengthMode;
import io.chainfs.gateway.support.Exchange;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;

/** Executes one WebHDFS request on the calling thread. */
public final class WebHdfsEndpoint {
  /** Ignoring one of these would change bytes or files that the client means to keep. */
  private static final List<HttpHeader> RESTRICTING_HEADERS =
      List.of(
          HttpHeader.CONTENT_RANGE,
          HttpHeader.RANGE,
          HttpHeader.IF_MATCH,
          HttpHeader.IF_NONE_MATCH,
          HttpHeader.IF_UNMODIFIED_SINCE);

  private final Exchange exchange;
  private final String userName;
  private final Queries queries;
  private final Mutations mutations;
  private final Download download;
  private final Upload upload;

  public WebHdfsEndpoint(Exchange exchange, ChainFsClient client, String userName) {
    this.exchange = exchange;
    this.userName = userName;
    queries = new Queries(exchange, client, exchange.getPath());
    mutations = new Mutations(exchange, client, exchange.getPath());
    download = new Download(exchange, client);
    upload = new Upload(exchange, client, exchange.getPath());
  }

  public void handleRequest() throws IOException {
    String method = exchange.getRequest().getMethod();
    if (!HttpMethod.GET.is(method) && !HttpMethod.HEAD.is(method)) {
      checkUnconditional(exchange.getRequest().getHeaders());
    }
    switch (method + " " + exchange.getOperation()) {
      case "GET OPEN", "HEAD OPEN" -> download.sendFile();
      case "GET GETFILESTATUS" -> queries.sendStatus();
      case "GET LISTSTATUS" -> queries.sendListing();
      case "GET LISTSTATUS_BATCH" -> queries.sendListingPage();
      case "GET GETCONTENTSUMMARY" -> queries.sendUsage("ContentSummary", LengthMode.FLUSHED);
      case "GET GETQUOTAUSAGE" -> queries.sendUsage("QuotaUsage", LengthMode.SEALED);
      case "GET GETFILECHECKSUM" -> queries.sendChecksum();
      case "GET GETFILEBLOCKLOCATIONS" -> queries.sendBlockLocations();
      case "GET GETSTATUS" -> queries.sendCapacity();
      case "GET GETHOMEDIRECTORY" -> exchange.sendJson("Path", "/user/" + userName);
      case "PUT CREATE" -> upload.createFile();
      case "POST APPEND" -> upload.appendToFile();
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
              "op=%s is not supported with %s".formatted(exchange.getOperation(), method));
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
