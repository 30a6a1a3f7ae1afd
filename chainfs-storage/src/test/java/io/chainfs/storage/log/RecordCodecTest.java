package io.chainfs.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.CorruptDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  @Test
  void everyRecordTypeRoundTrips() throws Exception {
    assertThat(transcodeRecords(encodeSampleRecords())).isEqualTo(encodeSampleRecords());
  }

  @Test
  void mutatedRecordsDecodeOrAreReportedAsCorrupt() {
    SplittableRandom random = new SplittableRandom(1);
    int corruptCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      ByteBuf payload = encodeSampleRecords();
      int length = payload.writerIndex();
      random.ints(3, 0, length).forEach(index -> payload.setByte(index, random.nextInt()));
      payload.writerIndex(random.nextBoolean() ? length : random.nextInt(length));
      try {
        assertThat(transcodeRecords(payload).readableBytes()).isLessThan(3 * length);
      } catch (CorruptDataException expected) {
        corruptCount++;
      } catch (ChainFsException unknownType) {
        assertThat(unknownType.getCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
        corruptCount++;
      }
    }
    assertThat(corruptCount).isBetween(1000, 19_000);
  }

  @Test
  void batchChecksumsDetectEveryBitFlip() {
    ByteBuf batch =
        Unpooled.buffer().writeZero(BatchHeader.BYTES).writeBytes(encodeSampleRecords());
    BatchHeader.write(batch, 1, 2, 3);
    assertThat(isIntact(batch)).isTrue();
    for (int bit = 0; bit < Byte.SIZE * batch.writerIndex(); bit++) {
      ByteBuf copy = batch.copy();
      copy.setByte(bit / Byte.SIZE, copy.getByte(bit / Byte.SIZE) ^ (1 << (bit % Byte.SIZE)));
      assertThat(isIntact(copy)).as("bit=%d", bit).isFalse();
    }
  }

  private static boolean isIntact(ByteBuf batch) {
    BatchHeader header = BatchHeader.parse(batch, 0);
    return header != null
        && header.matchesPayload(batch.slice(BatchHeader.BYTES, header.payloadBytes()));
  }

  private static ByteBuf transcodeRecords(ByteBuf payload)
      throws CorruptDataException, ChainFsException {
    ByteBuf output = Unpooled.buffer(4096);
    RecordHandler encoder = new RecordCodec(output::ensureWritable);
    Object handler =
        Proxy.newProxyInstance(
            ReplayHandler.class.getClassLoader(),
            new Class<?>[] {ReplayHandler.class},
            (proxy, method, arguments) ->
                method.getDeclaringClass() == RecordHandler.class
                    ? method.invoke(encoder, arguments)
                    : null);
    RecordCodec.decodeRecords(payload, 0, (ReplayHandler) handler, false);
    return output;
  }

  private static ByteBuf encodeSampleRecords() {
    ByteBuf output = Unpooled.buffer(4096);
    RecordHandler records = new RecordCodec(output::ensureWritable);
    records.createReplica(1, 2, 3, 4);
    records.setStamp(1, 5);
    records.demoteReplica(1, 9);
    records.addExtent(1, 6, 7);
    records.setShardSequence(2, 8);
    records.setFileLength(1, 8192, new int[] {9, -10});
    records.sealReplica(1, 11, 12);
    records.finalizeReplica(1);
    records.markDamaged(1);
    records.deleteReplica(1);
    records.setNodeState("clüster", 13, 3, true);
    records.setVolumeSequence(14, 15);
    return output;
  }
}
