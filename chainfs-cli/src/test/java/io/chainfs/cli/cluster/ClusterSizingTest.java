package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.chainfs.config.Settings;
import io.chainfs.storage.store.StoreSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterSizingTest {
  private static final long GIB = 1L << 30;
  private static final HostResources LARGE_HOST =
      new HostResources(32, 120 * GIB, 32_000, 80 * GIB);

  @Test
  void thousandNodesFitOnLargeHost() throws IOException {
    NodeSizing storage = ClusterSizing.compute(createSpec(1000), LARGE_HOST).storage();

    assertThat(storage.memoryBytes()).isLessThanOrEqualTo(100 << 20);
    assertThat(storage.threadCount()).isLessThanOrEqualTo(24);
  }

  @Test
  void onlyNodesWithEnoughCoresCollectConcurrently() throws IOException {
    assertThat(ClusterSizing.compute(createSpec(12), LARGE_HOST).storage().jvmOptions())
        .contains("-XX:+UseShenandoahGC");
    assertThat(ClusterSizing.compute(createSpec(1000), LARGE_HOST).storage().jvmOptions())
        .contains("-XX:+UseSerialGC")
        .doesNotContain("-XX:+UseShenandoahGC");
  }

  @Test
  void collectorOfTheUserReplacesTheDefault() {
    assertThat(
            LatencyOptions.mergeOptions(
                List.of("-XX:+UseShenandoahGC", "-Xmx1g"), List.of("-XX:+UseG1GC")))
        .containsExactly("-Xmx1g", "-XX:+UseG1GC");
  }

  @Test
  void defaultClusterFitsOnSmallHost() throws IOException {
    ClusterSizing sizing =
        ClusterSizing.compute(ClusterSpec.DEFAULT, new HostResources(2, 2 * GIB, 1024, 2 * GIB));

    assertThat(sizing.storage().settings())
        .containsEntry("storage.journal.size", "32MiB")
        .containsEntry("storage.journal.min.segment.size", "4096KiB");
  }

  @Test
  void smallClusterOnLargeHostKeepsProductionSizes() throws IOException {
    Settings settings =
        Settings.of(ClusterSizing.compute(createSpec(12), LARGE_HOST).storage().settings());

    assertThat(StoreSettings.ALL)
        .filteredOn(setting -> !setting.equals(StoreSettings.JOURNAL_MAX_SIZE))
        .allMatch(setting -> settings.get(setting).equals(setting.defaultValue()));
  }

  @Test
  void refusalNamesEveryShortageWithItsNumbers() {
    HostResources host = new HostResources(2, 16 * GIB, 4096, 4 * GIB);

    assertThatIOException()
        .isThrownBy(() -> ClusterSizing.compute(createSpec(1000), host))
        .withMessageContainingAll(
            "GiB of memory (16.0 GiB available)",
            "threads (4096 available)",
            "GiB of disk space (4.0 GiB available)");
  }

  @Test
  void explicitJournalSizeCountsAgainstDiskSpace() {
    ClusterSpec spec = createSpec(12).withSettings(Map.of("storage.journal.size", "8GiB"));

    assertThatIOException()
        .isThrownBy(() -> ClusterSizing.compute(spec, LARGE_HOST))
        .withMessageContaining("disk space (80.0 GiB available)");
  }

  private static ClusterSpec createSpec(int storageNodeCount) {
    return new ClusterSpec(storageNodeCount, 3, ClusterSpec.ANY_PORT, Map.of());
  }
}
