package io.chainfs.transport.chain;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** Chain frames that consist of a type and one protobuf message. */
public final class ControlFrames {
  private ControlFrames() {}

  public static void sendMessage(Connection connection, byte frameType, MessageLite message) {
    byte[] bytes = message.toByteArray();
    connection.appendFrame(1 + bytes.length).writeByte(frameType).writeBytes(bytes);
  }

  public static <T> T parseMessage(ByteBuf frame, Parser<T> parser)
      throws InvalidProtocolBufferException {
    return parser.parseFrom(
        ByteBufUtil.getBytes(frame, frame.readerIndex() + 1, frame.readableBytes() - 1));
  }
}
