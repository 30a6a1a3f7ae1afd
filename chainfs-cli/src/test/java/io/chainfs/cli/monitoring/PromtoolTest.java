package io.chainfs.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Checks the alert rules and the dashboard's queries with Prometheus's own tool. */
@EnabledIfSystemProperty(
    named = "chainfs.promtool",
    matches = ".+",
    disabledReason = "needs -Ppromtool")
class PromtoolTest {
  private static final Path DIRECTORY = Path.of("src/distribution/monitoring");

  @Test
  void eachAlertFiresFromItsConditionUntilItsSourceReportsNormal() throws Exception {
    runPromtool("check", DIRECTORY.resolve("alerts.yml"));
    runPromtool("test", Path.of("src/test/monitoring/alerts-test.yml"));
  }

  @Test
  void dashboardQueriesAreValid(@TempDir Path workDirectory) throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    List<Map<String, String>> rules = new ArrayList<>();
    for (String query :
        mapper
            .readTree(DIRECTORY.resolve("grafana-dashboard.json").toFile())
            .findValuesAsText("expr")) {
      rules.add(
          Map.of(
              "record", "query_" + rules.size(), "expr", query.replace("$__rate_interval", "1m")));
    }
    assertThat(rules).isNotEmpty();
    Path file = workDirectory.resolve("queries.yml");
    mapper.writeValue(
        file.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));

    runPromtool("check", file);
  }

  /** By default Grafana would show the last value of the time range, however old. */
  @Test
  void statPanelsShowUnknownForAClusterThatIsDown(@TempDir Path workDirectory) throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    List<Map<String, Object>> checks = new ArrayList<>();
    List<Map<String, String>> series = new ArrayList<>();
    series.add(Map.of("series", "up{job='chainfs-metadata',cluster='running'}", "values", "1 1"));
    series.add(Map.of("series", "up{job='chainfs-metadata',cluster='down'}", "values", "1 0"));
    for (JsonNode panel :
        mapper.readTree(DIRECTORY.resolve("grafana-dashboard.json").toFile()).get("panels")) {
      if (panel.get("type").asText().equals("stat")) {
        assertThat(panel.at("/targets/0/instant").asBoolean()).isTrue();
        assertThat(panel.findValuesAsText("text")).containsExactly("Unknown");
        String query = panel.at("/targets/0/expr").asText().replace("$cluster", ".*");
        String metric = query.replaceFirst(".*?(chainfs_\\w+).*", "$1");
        series.add(Map.of("series", metric + "{cluster='running'}", "values", "0 0"));
        series.add(Map.of("series", metric + "{cluster='down'}", "values", "0 stale"));
        checks.add(
            Map.of(
                // Only NaN differs from itself.
                "expr",
                "(%1$s) != bool (%1$s)".formatted(query),
                "eval_time",
                "1m",
                "exp_samples",
                List.of(
                    Map.of("labels", "{cluster='running'}", "value", 0),
                    Map.of("labels", "{cluster='down'}", "value", 1))));
      }
    }
    assertThat(checks).isNotEmpty();
    Path file = workDirectory.resolve("panels-test.yml");
    mapper.writeValue(
        file.toFile(),
        Map.of(
            "tests",
            List.of(Map.of("interval", "1m", "input_series", series, "promql_expr_test", checks))));

    runPromtool("test", file);
  }

  private static void runPromtool(String command, Path file) throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("chainfs.promtool"), command, "rules", file.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
