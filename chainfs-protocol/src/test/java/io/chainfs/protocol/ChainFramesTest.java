package io.chainfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChainFramesTest {
  private final Random random = new Random(1);

  @Test
  void packetsRoundTripAtAnyBufferPosition() throws Exception {
    for (int trial = 0; trial < 2000; trial++) {
      int flags = random.nextInt(256);
      long stamp = random.nextLong();
      long offset = random.nextLong();
      int payloadBytes = random.nextInt(3000);
      ByteBuf frame = encodePacket(flags, stamp, offset, payloadBytes);

      ChainFrames.checkHeaderLength(frame);
      assertThat(ChainFrames.isIntact(frame)).isTrue();
      assertThat(ChainFrames.getFlags(frame)).isEqualTo(flags);
      assertThat(ChainFrames.getStamp(frame)).isEqualTo(stamp);
      assertThat(ChainFrames.getOffset(frame)).isEqualTo(offset);
      assertThat(ChainFrames.getPayloadBytes(frame)).isEqualTo(payloadBytes);
    }
  }

  @Test
  void backlogIsRoundedDownAndLeavesTheOtherFlags() {
    assertThat(ChainFrames.encodeBacklog((16 << 10) - 1)).isZero();
    for (int unsentBytes = 16 << 10; unsentBytes < 3 << 20; unsentBytes += 1000) {
      int flags = ChainFrames.encodeBacklog(unsentBytes);

      assertThat(flags & ~0xF0).isZero();
      assertThat(ChainFrames.decodeBacklogBytes(flags | ChainFrames.FLUSH))
          .isBetween(unsentBytes * 2 / 3, unsentBytes);
    }
    assertThat(ChainFrames.decodeBacklogBytes(ChainFrames.encodeBacklog(Long.MAX_VALUE)))
        .isEqualTo(2 << 20);
  }

  @Test
  void everyBitFlipAfterTheTypeIsDetected() {
    for (int payloadBytes : new int[] {0, 1, 300}) {
      ByteBuf frame = encodePacket(ChainFrames.FLUSH, 17, 4096, payloadBytes);
      for (int index = frame.readerIndex() + 1; index < frame.writerIndex(); index++) {
        byte original = frame.getByte(index);
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          frame.setByte(index, original ^ (1 << bit));
          assertThat(ChainFrames.isIntact(frame)).as("index=%d bit=%d", index, bit).isFalse();
        }
        frame.setByte(index, original);
      }
    }
  }

  @Test
  void randomAndZeroFramesAreRefused() {
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = new byte[1 + random.nextInt(200)];
      if (trial % 10 != 0) {
        random.nextBytes(bytes);
      }
      ByteBuf frame = Unpooled.wrappedBuffer(bytes);
      if (bytes.length < ChainFrames.HEADER_BYTES) {
        assertThatThrownBy(() -> ChainFrames.checkHeaderLength(frame))
            .isInstanceOf(ChainFsException.class);
      } else {
        assertThat(ChainFrames.isIntact(frame)).isFalse();
      }
    }
  }

  @Test
  void oversizedPayloadIsRefused() {
    ByteBuf frame = encodePacket(0, 1, 0, Limits.MAX_PACKET_PAYLOAD_BYTES + 1);
    assertThatThrownBy(() -> ChainFrames.checkHeaderLength(frame))
        .hasMessageContaining("payloadBytes=1048577");
  }

  private ByteBuf encodePacket(int flags, long stamp, long offset, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    int startIndex = random.nextInt(50);
    ByteBuf frame = Unpooled.buffer().writeZero(startIndex).readerIndex(startIndex);
    ChainFrames.writePacketHeader(
        frame,
        flags,
        stamp,
        offset,
        Checksums.compute(Unpooled.wrappedBuffer(payload), 0, payloadBytes));
    return frame.writeBytes(payload);
  }
}
