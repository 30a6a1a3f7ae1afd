package io.chainfs.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlignedBufferTest {
  /** A cache of 16 MiB in three shards has slabs of 349,525 bytes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4095, 4096, 349_525})
  void allocatesAnyCapacity(int capacity) {
    ByteBuffer buffer = LocalDisk.allocatePages(capacity);

    assertThat(buffer.capacity()).isEqualTo(capacity);
    assertThat(buffer.alignmentOffset(0, Disk.PAGE_BYTES)).isZero();
  }
}
