package io.chainfs.storage.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.storage.control.NodeSettings;
import io.chainfs.storage.store.StoreSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetsTest {
  private static final long MIB = 1 << 20;

  private final Settings defaults = Settings.of(Map.of("storage.data.directories", "/a"));

  @Test
  void productionHeapKeepsTheDefaults() {
    Settings twelveDisks =
        Settings.of(Map.of("storage.data.directories", "/a,/b,/c,/d,/e,/f,/g,/h,/i,/j,/k,/l"));

    assertThat(MemoryBudgets.fitToLimit(twelveDisks, 4, 4096 * MIB)).isSameAs(twelveDisks);
  }

  @ParameterizedTest
  @CsvSource({"1, 128", "1, 512", "4, 512", "8, 512", "8, 2048"})
  void budgetsOfASmallHeapLeaveRoom(int shardCount, long limitMebibytes) {
    Settings fitted = MemoryBudgets.fitToLimit(defaults, shardCount, limitMebibytes * MIB);

    fitted.validate(StorageServer.SETTINGS);
    assertThat(
            fitted.get(StoreSettings.CACHE_SIZE)
                + fitted.get(StoreSettings.BUFFER_SIZE)
                + fitted.get(NodeSettings.READ_BUFFER_SIZE)
                + 2L * shardCount * fitted.get(NodeSettings.TRANSFER_BUFFER_SIZE))
        .isBetween(limitMebibytes * MIB / 5, limitMebibytes * MIB * 3 / 4);
  }

  @ParameterizedTest
  @CsvSource({"1, 128", "4, 512", "8, 512", "8, 700", "8, 1024"})
  void journalBatchesFitBesideTheBudgets(int shardCount, long limitMebibytes) {
    Settings fitted = MemoryBudgets.fitToLimit(defaults, shardCount, limitMebibytes * MIB);

    long shardBytes = (StoreSettings.allowsLargeBatches(fitted, shardCount) ? 44 : 24) * MIB;
    assertThat(
            fitted.get(StoreSettings.CACHE_SIZE)
                + fitted.get(StoreSettings.BUFFER_SIZE)
                + fitted.get(NodeSettings.READ_BUFFER_SIZE)
                + shardCount * (shardBytes + 2 * fitted.get(NodeSettings.TRANSFER_BUFFER_SIZE)))
        .isLessThan(limitMebibytes * MIB * 4 / 5);
  }

  @Test
  void insufficientLimitIsRefusedWithTheRequiredOne() {
    assertThatThrownBy(() -> MemoryBudgets.fitToLimit(defaults, 8, 128 * MIB))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("128 MiB", "storage.shards=8", "needs 366 MiB");
    assertThat(MemoryBudgets.fitToLimit(defaults, 8, 366 * MIB).get(StoreSettings.CACHE_SIZE))
        .isLessThan(4 * MIB);
  }
}
