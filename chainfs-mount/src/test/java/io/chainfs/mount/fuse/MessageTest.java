package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class MessageTest {
  @Property(seed = "1")
  void nameIsDecodedExactlyOrRefused(@ForAll @Size(max = 4) byte[] name, @ForAll int opcode) {
    for (int index = 0; index < name.length; index++) {
      name[index] = name[index] == 0 ? 1 : name[index];
    }
    ByteBuffer message = ByteBuffer.allocate(100).order(ByteOrder.nativeOrder());
    message.putInt(41 + name.length).putInt(opcode).put(40, name);
    Request request = Request.parse(message);
    try {
      assertThat(request.readName(0).getBytes(UTF_8)).isEqualTo(name);
      assertThat(request.body().hasRemaining()).isFalse();
    } catch (ErrnoException e) {
      assertThat(e.getErrno()).isEqualTo(Errno.EILSEQ);
      assertThat(Arrays.equals(new String(name, UTF_8).getBytes(UTF_8), name)).isFalse();
    }
  }

  @Property(seed = "1")
  void timeIsClampedAndRoundedDown(
      @ForAll long seconds, @ForAll @IntRange(max = 999_999_999) int nanos) {
    ByteBuffer body =
        ByteBuffer.allocate(88).putInt(0, 1 << 5).putLong(40, seconds).putInt(60, nanos);
    AttributeChange change = AttributeChange.parse(body);

    Instant time = change.modificationTime();
    assertThat(change).isEqualTo(new AttributeChange(null, null, null, false, null, time));
    assertThat(time.getNano()).isEqualTo(nanos - nanos % 1_000_000);
    assertThat(Long.signum(time.getEpochSecond())).isEqualTo(Long.signum(seconds));
    if (seconds == (int) seconds) {
      assertThat(time.getEpochSecond()).isEqualTo(seconds);
    }
  }

  @Property(seed = "1")
  void directoryEntryIsAlignedOrOmitted(
      @ForAll @StringLength(min = 1, max = 30) String name, @ForAll @IntRange(max = 128) int size) {
    ByteBuffer reply = FuseConnection.allocateReply(size);
    int startPosition = reply.position();
    int entrySize = (24 + name.getBytes(UTF_8).length + 7) / 8 * 8;

    boolean added = Replies.putDirectoryEntry(reply, name, 2, false, 3);

    assertThat(added).isEqualTo(entrySize <= size);
    assertThat(reply.position() - startPosition).isEqualTo(added ? entrySize : 0);
  }
}
