package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  @Property(tries = 300, seed = "1")
  void anySegmentationYieldsTheSameFrames(@ForAll long seed, @ForAll boolean directReads)
      throws IOException {
    Random random = new Random(seed);
    List<byte[]> frames = createFrames(random);
    Receiver receiver = new Receiver();

    receiver.receive(encodeFrames(frames), random, directReads);

    assertThat(receiver.frames).isEqualTo(frames.stream().map(Unpooled::wrappedBuffer).toList());
    receiver.releaseAndVerifyNoLeak();
  }

  @Property(tries = 500, seed = "2")
  void corruptStreamIsDecodedOrRefusedWithoutLeaks(@ForAll long seed, @ForAll boolean directReads) {
    Random random = new Random(seed);
    ByteBuf stream = encodeFrames(createFrames(random));
    stream.setByte(random.nextInt(Integer.BYTES), random.nextInt());
    Receiver receiver = new Receiver();
    try {
      receiver.receive(stream, random, directReads);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("outside the range");
    }
    receiver.releaseAndVerifyNoLeak();
  }

  @Test
  void lengthPrefixAloneReservesLittleMemory() throws IOException {
    Receiver receiver = new Receiver();
    receiver.decoder.decode(Unpooled.buffer().writeInt(Limits.MAX_FRAME_BYTES).writeZero(100));
    assertThat(receiver.allocator.metric().usedDirectMemory()).isBetween(104L, 4096L);
    receiver.releaseAndVerifyNoLeak();
  }

  private static List<byte[]> createFrames(Random random) {
    List<byte[]> frames =
        Stream.generate(() -> new byte[1 + random.nextInt(1 << random.nextInt(19))])
            .limit(20)
            .toList();
    frames.forEach(random::nextBytes);
    return frames;
  }

  private static ByteBuf encodeFrames(List<byte[]> frames) {
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> stream.writeInt(frame.length).writeBytes(frame));
    return stream;
  }

  private static final class Receiver {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final SharedReadBuffer sharedBuffer = new SharedReadBuffer(allocator);
    private final List<ByteBuf> frames = new ArrayList<>();
    private final FrameDecoder decoder =
        new FrameDecoder(
            allocator, Limits.MAX_FRAME_BYTES, frame -> frames.add(frame.retainedSlice()));

    void receive(ByteBuf stream, Random random, boolean directReads) throws IOException {
      while (stream.isReadable()) {
        ByteBuf input =
            directReads ? decoder.acquireReadBuffer(sharedBuffer) : Unpooled.buffer(16 << 10);
        int availableBytes =
            Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(18)));
        try {
          decoder.decode(input.writeBytes(stream, Math.min(availableBytes, input.writableBytes())));
        } finally {
          input.release();
        }
      }
    }

    void releaseAndVerifyNoLeak() {
      frames.forEach(ByteBuf::release);
      decoder.release();
      sharedBuffer.release();
      assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
  }
}
