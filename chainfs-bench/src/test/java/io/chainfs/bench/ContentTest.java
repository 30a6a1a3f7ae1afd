package io.chainfs.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.Content;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ContentTest {
  private static final int LENGTH = 40;

  private final Content content = new Content("/a");

  private byte[] generateBytes(int offset, int length) {
    byte[] buffer = new byte[length];
    content.fillBuffer(offset, buffer, length);
    return buffer;
  }

  @Test
  void generatesSameBytesAtEveryAlignment() throws IOException {
    byte[] expected = generateBytes(0, LENGTH);
    for (int start = 0; start <= LENGTH; start++) {
      for (int end = start; end <= LENGTH; end++) {
        byte[] range = generateBytes(start, end - start);
        assertThat(range).isEqualTo(Arrays.copyOfRange(expected, start, end));
        content.verifyBuffer(start, range, range.length);
      }
    }
  }

  @Test
  void reportsOffsetOfAnyChangedByte() {
    for (int index = 0; index < LENGTH; index++) {
      byte[] buffer = generateBytes(3, LENGTH);
      buffer[index]++;
      assertThatThrownBy(() -> content.verifyBuffer(3, buffer, LENGTH))
          .hasMessageContaining("offset=" + (3 + index) + " ");
    }
  }

  @Test
  void rejectsBytesOfAnotherFileOrOffset() {
    byte[] buffer = generateBytes(0, LENGTH);
    assertThatThrownBy(() -> new Content("/b").verifyBuffer(0, buffer, LENGTH))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> content.verifyBuffer(1L << 32, buffer, LENGTH))
        .isInstanceOf(IOException.class);
  }
}
