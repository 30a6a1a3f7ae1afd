package io.chainfs.metadata.status;

import io.chainfs.config.Settings;
import io.chainfs.http.HttpEndpoint;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FlushSummary;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.StatusReport;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls the members and the leader, so that every member can show the status page at once and with
 * a history that outlasts elections. Confined to the network's event loop.
 */
public final class StatusMonitor {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MEMBER_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(5);
  private static final Duration HISTORY_DURATION = Duration.ofMinutes(15);

  private final EventLoop loop;
  private final RpcClient rpc;
  private final Supplier<List<String>> memberAddresses;
  private final Map<String, Optional<MemberStatus>> members = new TreeMap<>();
  private final NavigableMap<Long, FlushSummary> flushHistory = new TreeMap<>();
  private EventLoop.Timer timer;
  private @Nullable StatusReport report;
  private long reportNanos;

  public StatusMonitor(Network network, Supplier<List<String>> memberAddresses) {
    this.memberAddresses = memberAddresses;
    loop = network.getEventLoop();
    rpc = new RpcClient(network);
    timer = loop.schedule(Duration.ZERO, this::pollMembers);
  }

  /** Returns the address of this member's page, or an empty string without {@code http.address}. */
  public static String getStatusUrl(Settings settings) {
    String address = settings.get(TransportSettings.HTTP_ADDRESS);
    if (address.isEmpty()) {
      return "";
    }
    String advertised = TransportSettings.getAdvertisedAddress(settings);
    if (address.startsWith("0.0.0.0:") || address.startsWith("[::]:")) {
      address =
          advertised.substring(0, advertised.lastIndexOf(':'))
              + address.substring(address.lastIndexOf(':'));
    }
    return (settings.get(TransportSettings.TLS_DIRECTORY).isEmpty() ? "http://" : "https://")
        + address
        + "/";
  }

  /** Serves the page and its script. */
  public void addRoutes(HttpEndpoint endpoint) {
    endpoint.addScript("/status.js", StatusPage.readResource("status.js"));
    endpoint.addPage(
        "/",
        query ->
            Tasks.startCall(
                loop, () -> renderPage(query.getOrDefault("file", List.of("")).get(0))));
  }

  /** Renders the page, with the writer of {@code filePath} unless that is empty. */
  public CompletableFuture<String> renderPage(String filePath) {
    CompletableFuture<FileSearch> search =
        filePath.isEmpty() || report == null
            ? CompletableFuture.completedFuture(FileSearch.createWithoutLeader(filePath))
            : FileSearch.findFile(rpc, report.getSummary().getLeaderAddress(), filePath);
    return search.thenApply(result -> StatusPage.renderPage(createView(), result));
  }

  private ClusterView createView() {
    Duration age = Duration.ofNanos(loop.nanoTime() - reportNanos);
    return new ClusterView(
        loop.currentTimeMillis(),
        members,
        report,
        age,
        report != null && age.compareTo(MAX_CURRENT_AGE) <= 0,
        flushHistory);
  }

  public void close() {
    timer.cancel();
    rpc.close();
  }

  private void pollMembers() {
    timer = loop.schedule(POLL_INTERVAL, this::pollMembers);
    List<String> addresses = memberAddresses.get();
    members.keySet().retainAll(addresses);
    flushHistory.headMap(loop.currentTimeMillis() - HISTORY_DURATION.toMillis()).clear();
    for (String address : addresses) {
      rpc.call(address, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), MEMBER_TIMEOUT)
          .whenComplete(
              (status, error) -> {
                members.put(address, Optional.ofNullable(status));
                if (error == null && status.getLeader()) {
                  rpc.call(
                          address,
                          AdminMethods.GET_STATUS_REPORT,
                          Empty.getDefaultInstance(),
                          REPORT_TIMEOUT)
                      .thenAccept(this::recordReport);
                }
              });
    }
  }

  private void recordReport(StatusReport received) {
    report = received;
    reportNanos = loop.nanoTime();
    if (received.hasFlushes()) {
      flushHistory.put(loop.currentTimeMillis(), received.getFlushes());
    }
  }
}
