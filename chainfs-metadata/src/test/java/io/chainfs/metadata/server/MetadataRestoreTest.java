package io.chainfs.metadata.server;

import static io.chainfs.metadata.server.MetadataRestore.getFloorIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class MetadataRestoreTest {
  @Test
  void floorOutgrowsTheIdentifiersOfAnEarlierRestore() {
    long timeMillis = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

    assertThat(getFloorIncrement(timeMillis + 1000) - getFloorIncrement(timeMillis))
        .isGreaterThan(100_000);
  }

  @Test
  void wrongClockKeepsTheFloorIncrementInRange() {
    assertThat(getFloorIncrement(0)).isEqualTo(1L << 40);
    assertThat(getFloorIncrement(Long.MAX_VALUE)).isBetween(1L << 40, 1L << 50);
  }
}
