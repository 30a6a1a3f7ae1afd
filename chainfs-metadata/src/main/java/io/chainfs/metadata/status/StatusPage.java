package io.chainfs.metadata.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainfs.config.Units;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.FlushSummary;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.StatusReport;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Renders the read-only status page, which has no external assets. */
final class StatusPage {
  private static final String HEAD = readResource("head.html");

  private StatusPage() {}

  static String renderPage(ClusterView view, FileSearch search) {
    StatusReport report = view.report();
    Health health = Health.assessCluster(view);
    HtmlWriter html = new HtmlWriter();
    html.appendMarkup(HEAD);
    String time = Figures.formatTime(view.timeMillis());
    html.appendMarkup(
        """
        <p id="expired" class="banner notice" hidden>This member has not answered since {}. Try another one.</p>
        <p id="paused" class="banner notice" hidden>Updates are paused while text is selected.</p>
        <form><input name="file" value="{}" placeholder="Path of an open file" aria-label="Path of an open file">
        <button>Find writer</button></form>
        <div id="content"><h1>ChainFS {}</h1>
        <p class="banner {}"><strong>{}:</strong> {}.</p>
        """,
        time,
        new HtmlWriter.Input(search.path()),
        report == null ? "" : report.getSummary().getClusterId(),
        health.getLevel(),
        health.getLevel(),
        health.describeCauses());
    appendSearch(html, search);
    if (report == null || !view.current()) {
      appendMembers(html, view);
    }
    if (report != null) {
      appendReport(html, view, report);
    }
    html.appendMarkup("</div></body></html>\n");
    return html.toString();
  }

  private static void appendReport(HtmlWriter html, ClusterView view, StatusReport report) {
    html.appendMarkup(
        view.current()
            ? "<p class=\"muted\">Figures of {} (<span id=\"age\">{}</span> s old) from the leader {}</p><main>"
            : "<h2>Outdated figures of {} (<span id=\"age\">{}</span> s old) from the former leader {}</h2><main class=\"outdated\">",
        Figures.formatTime(view.timeMillis() - view.reportAge().toMillis()),
        view.reportAge().toSeconds(),
        report.getSummary().getLeaderAddress());
    appendSummary(html, report.getSummary());
    RepairSection.appendRepair(html, report);
    html.appendMarkup("<dl class=\"charts\">");
    for (FlushChart chart :
        List.of(
            new FlushChart("Flush rate", FlushSummary::getFlushesPerSecond, Figures::formatRate),
            createLatencyChart("Flush p50", FlushSummary::getP50Micros),
            createLatencyChart("Flush p99, worst head", FlushSummary::getWorstP99Micros))) {
      chart.appendChart(html, view, report);
    }
    html.appendMarkup("</dl>");
    if (view.current()) {
      appendMembers(html, view);
    }
    NodeSection.appendNodes(html, report);
    appendWriters(html, "Slowest writers", report.getSlowestWritersList());
    appendRecoveries(html, report);
    html.appendMarkup("</main>");
  }

  private static FlushChart createLatencyChart(String title, ToLongFunction<FlushSummary> micros) {
    return new FlushChart(
        title,
        flushes -> (double) micros.applyAsLong(flushes),
        value -> Figures.formatLatency((long) value));
  }

  private static void appendSummary(HtmlWriter html, ClusterSummary summary) {
    Map<String, String> figures = new LinkedHashMap<>();
    figures.put("Reachable capacity", Units.formatSize(summary.getCapacityBytes()));
    figures.put("Used", Units.formatSize(summary.getUsedBytes()));
    figures.put("Available", Units.formatSize(summary.getAvailableBytes()));
    figures.put("Writable nodes", summary.getWritableNodeCount() + " of " + summary.getNodeCount());
    figures.put("Files", Figures.formatCount(summary.getFileCount()));
    figures.put("Open files", Figures.formatCount(summary.getOpenFileCount()));
    figures.put(
        "Logs without a ready standby", Figures.formatCount(summary.getUnreadyStandbyCount()));
    figures.put("Blocks", Figures.formatCount(summary.getBlockCount()));
    if (summary.getSnapshotCount() > 0) {
      figures.put("Snapshots", Figures.formatCount(summary.getSnapshotCount()));
      figures.put("Kept only by snapshots", Units.formatSize(summary.getSnapshotBytes()));
    }
    figures.put("Under-replicated", BlockCounts.formatUnderReplicatedCount(summary));
    figures.put("Missing blocks", BlockCounts.formatMissingCount(summary));
    html.appendMarkup("<dl>");
    figures.forEach(
        (label, value) -> html.appendMarkup("<div><dt>{}</dt><dd>{}</dd></div>", label, value));
    html.appendMarkup("</dl>\n");
  }

  private static void appendMembers(HtmlWriter html, ClusterView view) {
    List<List<Object>> rows = new ArrayList<>();
    view.members()
        .forEach(
            (address, status) ->
                rows.add(
                    status
                        .map(StatusPage::describeMember)
                        .orElse(List.of(address, "unreachable", "-", "-"))));
    html.appendTable("Metadata members", List.of("Address", "Role", "Term", "Applied index"), rows);
  }

  private static List<Object> describeMember(MemberStatus member) {
    String role = member.getVoting() ? "follower" : "non-voter";
    return List.of(
        member.getStatusUrl().startsWith("http")
            ? new HtmlWriter.Link(member.getAddress(), member.getStatusUrl())
            : member.getAddress(),
        member.getLeader() ? "leader" : role,
        member.getTerm(),
        Figures.formatCount(member.getAppliedLogIndex()));
  }

  private static void appendSearch(HtmlWriter html, FileSearch search) {
    if (!search.files().isEmpty()) {
      boolean recovering = search.files().stream().allMatch(OpenFileInfo::getRecovering);
      appendWriters(html, recovering ? "Writer, under lease recovery" : "Writer", search.files());
    } else if (!search.path().isEmpty()) {
      html.appendMarkup("<h2>Writer</h2><p>{}</p>\n", search.reason());
    }
  }

  private static void appendWriters(HtmlWriter html, String title, List<OpenFileInfo> files) {
    html.appendTable(
        title,
        List.of(
            "File",
            "Host",
            "User",
            "Flush rate",
            "Mean flush",
            "Longest flush",
            "Chain",
            "Reported"),
        files.stream().map(StatusPage::describeWriter).toList());
  }

  private static List<Object> describeWriter(OpenFileInfo file) {
    boolean reported = !file.getAwaitsReport();
    String absenceText = file.getRecovering() ? "-" : "not yet";
    return List.of(
        file.getPath(),
        reported ? file.getHost() : "-",
        file.getUser(),
        reported ? Figures.formatRate(file.getFlushesPerSecond()) : "-",
        Figures.formatLatency(file.getMeanFlushMicros()),
        Figures.formatLatency(file.getMaxFlushMicros()),
        String.join(", ", file.getChainAddressesList()),
        reported ? file.getLeaseAgeMillis() / 1000 + " s ago" : absenceText);
  }

  private static void appendRecoveries(HtmlWriter html, StatusReport report) {
    html.appendTable(
        formatTitle(
            "Pending lease recoveries",
            report.getRecoveringFilesCount(),
            report.getSummary().getPendingRecoveryCount()),
        List.of("File", "Reason"),
        report.getRecoveringFilesList().stream()
            .map(file -> List.<Object>of(file.getPath(), file.getPendingReason()))
            .toList());
    html.appendTable(
        formatTitle(
            "Pipeline recoveries under this leader",
            report.getPipelineRecoveriesCount(),
            report.getSummary().getPipelineRecoveryCount()),
        List.of("Time", "File", "Block", "Suspected node", "Duration", "Cause"),
        report.getPipelineRecoveriesList().stream()
            .map(
                recovery ->
                    List.<Object>of(
                        Figures.formatTime(recovery.getTimeMillis()),
                        recovery.getPath(),
                        recovery.getBlockId(),
                        recovery.getSuspectAddress(),
                        recovery.getDurationMillis() + " ms",
                        NodeSection.formatReason(recovery.getCause())))
            .toList());
  }

  static String formatTitle(String title, long shownCount, long totalCount) {
    return shownCount < totalCount
        ? "%s (%d of %d)".formatted(title, shownCount, totalCount)
        : title;
  }

  static String readResource(String name) {
    try (InputStream input = requireNonNull(StatusPage.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
