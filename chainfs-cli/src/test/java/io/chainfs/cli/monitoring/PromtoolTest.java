package io.chainfs.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
  void eachAlertFiresOnlyForItsCondition() throws Exception {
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
