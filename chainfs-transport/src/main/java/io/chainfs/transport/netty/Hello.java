package io.chainfs.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.Connection;
import io.chainfs.transport.RefusalFrames;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;

/** The first frame that a client sends. A server answers it only to refuse the connection. */
record Hello(TrafficClass trafficClass, int shardIndex, String userName) {
  static final int MAX_FRAME_BYTES = 1024;

  /** "CHFS" in ASCII. */
  private static final int MAGIC = 0x43484653;

  private static final int HEADER_BYTES = 8;

  static Hello decode(ByteBuf frame) throws IOException {
    if (frame.readableBytes() < HEADER_BYTES
        || frame.readByte() != FrameType.HELLO
        || frame.readInt() != MAGIC) {
      throw new IOException("the first frame is not a ChainFS HELLO");
    }
    int version = frame.readUnsignedShort();
    if (version != Limits.WIRE_VERSION) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the client has wireVersion=%d, but the server has wireVersion=%d"
              .formatted(version, Limits.WIRE_VERSION));
    }
    int route = frame.readUnsignedByte();
    TrafficClass trafficClass = (route & 1) != 0 ? TrafficClass.BULK : TrafficClass.LOW_LATENCY;
    return new Hello(trafficClass, route >> 1, frame.toString(UTF_8));
  }

  static void sendRefusal(Connection connection, ChainFsException reason) {
    RefusalFrames.sendRefusal(connection, reason);
  }

  static ChainFsException decodeRefusal(ByteBuf frame) throws IOException {
    return new ChainFsException(ErrorResponse.parseFrom(ByteBufUtil.getBytes(frame.skipBytes(1))));
  }

  void send(Connection connection) {
    byte[] name = userName.getBytes(UTF_8);
    connection
        .appendFrame(HEADER_BYTES + name.length)
        .writeByte(FrameType.HELLO)
        .writeInt(MAGIC)
        .writeShort(Limits.WIRE_VERSION)
        .writeByte(shardIndex << 1 | (trafficClass == TrafficClass.BULK ? 1 : 0))
        .writeBytes(name);
  }
}
