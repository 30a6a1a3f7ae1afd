package io.chainfs.transport.chain;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;

/** Chain frames that consist of a type, one protobuf message and the CRC32C of both. */
public final class ControlFrames {
  private static final int OVERHEAD_BYTES = 1 + Integer.BYTES;

  private ControlFrames() {}

  public static void sendMessage(Connection connection, byte frameType, MessageLite message) {
    byte[] bytes = message.toByteArray();
    ByteBuf output = connection.appendFrame(OVERHEAD_BYTES + bytes.length);
    int start = output.writerIndex();
    output.writeByte(frameType).writeBytes(bytes);
    output.writeInt(Checksums.compute(output, start, 1 + bytes.length));
  }

  public static <T> T parseMessage(ByteBuf frame, Parser<T> parser) throws IOException {
    int start = frame.readerIndex();
    int messageBytes = frame.readableBytes() - OVERHEAD_BYTES;
    if (messageBytes < 0
        || frame.getInt(start + 1 + messageBytes)
            != Checksums.compute(frame, start, 1 + messageBytes)) {
      throw new ChainFsException(
          ErrorCode.CHECKSUM_MISMATCH, "corrupt frame of type=" + frame.getByte(start));
    }
    return parser.parseFrom(ByteBufUtil.getBytes(frame, start + 1, messageBytes));
  }
}
