package io.chainfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class AckFramesTest {
  @Test
  void entriesRoundTrip() throws ChainFsException {
    ByteBuf frame = encodeFrame();
    int first = AckFrames.getEntryIndex(frame, 0);
    int second = AckFrames.getEntryIndex(frame, 1);

    assertThat(AckFrames.verifyFrame(frame)).isEqualTo(2);
    assertThat(AckFrames.getAckedLength(frame, first)).isEqualTo(AckFrames.NOT_ACKED);
    assertThat(AckFrames.getSilentMember(AckFrames.getFlags(frame, first))).isEqualTo(-1);
    assertThat(AckFrames.getStamp(frame, second)).isEqualTo(Long.MAX_VALUE);
    assertThat(AckFrames.getAckedLength(frame, second)).isEqualTo(Limits.MAX_BLOCK_BYTES);
    assertThat(AckFrames.getSendLimit(frame, second)).isEqualTo(Limits.MAX_BLOCK_BYTES + 9);
    assertThat(AckFrames.getTimings(frame, second)).isEqualTo(-2);
    assertThat(AckFrames.getSilentMember(AckFrames.getFlags(frame, second))).isEqualTo(2);
    assertThat(AckFrames.getLeavingMembers(AckFrames.getFlags(frame, second))).isEqualTo(5);
  }

  @Test
  void everyBitFlipAndTruncationIsDetected() {
    for (int bit = 0; bit < AckFrames.getFrameBytes(2) * Byte.SIZE; bit++) {
      ByteBuf frame = encodeFrame();
      int index = frame.readerIndex() + bit / Byte.SIZE;
      frame.setByte(index, frame.getByte(index) ^ (1 << (bit % Byte.SIZE)));
      assertThatThrownBy(() -> AckFrames.verifyFrame(frame)).isInstanceOf(ChainFsException.class);
      frame.writerIndex(index);
      assertThatThrownBy(() -> AckFrames.verifyFrame(frame)).isInstanceOf(ChainFsException.class);
    }
  }

  @Test
  void timingsKeepTheirMemberAndPrecision() {
    for (long micros = 0; micros < 100_000_000; micros += 1 + micros / 10) {
      long timings = 0;
      for (int index = 2; index >= 0; index--) {
        long nanos = 1000 * micros * (index + 1);
        timings = MemberTimings.prependMember(timings, nanos, 4 * nanos);
      }
      for (int index = 0; index < 3; index++) {
        long expected = micros * (index + 1);
        assertApproximates(MemberTimings.getQueueMicros(timings, index), expected);
        assertApproximates(MemberTimings.getDiskMicros(timings, index), 4 * expected);
      }
    }
  }

  private static void assertApproximates(long actual, long expected) {
    assertThat(actual).isBetween(expected - expected / 8, expected);
  }

  private static ByteBuf encodeFrame() {
    ByteBuf frame = Unpooled.buffer().writeZero(3).skipBytes(3);
    int startIndex = AckFrames.startFrame(frame);
    AckFrames.writeEntry(frame, 7, AckFrames.NOT_ACKED, 100, AckFrames.COPYING, 0);
    AckFrames.writeEntry(
        frame,
        Long.MAX_VALUE,
        Limits.MAX_BLOCK_BYTES,
        Limits.MAX_BLOCK_BYTES + 9,
        5 | AckFrames.getSilentMemberFlag(2),
        -2);
    AckFrames.finishFrame(frame, startIndex);
    return frame;
  }
}
