package io.chainfs.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.Connection;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;

/**
 * The first frame that a client sends. A server answers it only to refuse the connection, or to
 * select a wire version above the client's lowest, so negotiation costs no round trip.
 *
 * <p>Layout after the type byte, with sizes in bytes:
 *
 * <pre>
 * 4     "CHFS"
 * 1     highest minus lowest wire version
 * 1     lowest wire version
 * 1     bit 0: bulk traffic class; bits 1 to 7: shard index. The index after the last
 *       shard selects the loop that accepts connections and answers only CheckReady.
 * rest  user name in UTF-8. Under TLS: empty, or the subject for which an admin or node acts.
 * </pre>
 *
 * <p>An answer has the same type, and then either a zero byte and the highest common version, or an
 * {@code ErrorResponse}. A gateway adds its user's {@code certificateId} to the subject, which the
 * server checks against its revocation list.
 */
record Hello(VersionRange versions, TrafficClass trafficClass, int shardIndex, String userName) {
  /** Holds the subject of a user in 1,000 groups with names of 250 bytes. */
  static final int MAX_FRAME_BYTES = 256 << 10;

  /** "CHFS" in ASCII. */
  private static final int MAGIC = 0x43484653;

  private static final int HEADER_BYTES = 8;

  /** No protobuf message, and so no refusal, starts with this byte. */
  private static final byte ACCEPTANCE_TAG = 0;

  /** Throws {@link ConfigurationException} if no server would accept the frame. */
  static void checkUserName(String userName) {
    int byteCount = userName.getBytes(UTF_8).length;
    if (byteCount > MAX_FRAME_BYTES - HEADER_BYTES) {
      throw new ConfigurationException(
          "the user's name and groups have byteCount=%d, which exceeds the limit of %d"
              .formatted(byteCount, MAX_FRAME_BYTES - HEADER_BYTES));
    }
  }

  static Hello decode(ByteBuf frame) throws IOException {
    if (frame.readableBytes() < HEADER_BYTES
        || frame.readByte() != FrameType.HELLO
        || frame.readInt() != MAGIC) {
      throw new IOException("the first frame is not a ChainFS HELLO");
    }
    int versionSpan = frame.readUnsignedByte();
    int minVersion = frame.readUnsignedByte();
    int route = frame.readUnsignedByte();
    TrafficClass trafficClass = (route & 1) != 0 ? TrafficClass.BULK : TrafficClass.LOW_LATENCY;
    return new Hello(
        new VersionRange(minVersion, minVersion + versionSpan),
        trafficClass,
        route >> 1,
        frame.toString(UTF_8));
  }

  static ChainFsException decodeRefusal(ByteBuf frame) throws IOException {
    return new ChainFsException(ErrorResponse.parseFrom(ByteBufUtil.getBytes(frame.skipBytes(1))));
  }

  /** Returns the wire version that the server has selected, or throws its refusal. */
  static int decodeAnswer(ByteBuf frame) throws IOException {
    if (frame.readableBytes() != 3 || frame.getByte(frame.readerIndex() + 1) != ACCEPTANCE_TAG) {
      throw decodeRefusal(frame);
    }
    return frame.skipBytes(2).readUnsignedByte();
  }

  /** Selects the wire version of an accepted connection. */
  int negotiateVersion(Connection connection, VersionRange serverVersions) throws ChainFsException {
    int version =
        versions
            .findCommonVersion(serverVersions)
            .orElseThrow(
                () ->
                    new ChainFsException(
                        ErrorCode.UNSUPPORTED_VERSION,
                        "the client has wireVersion=%s, but the server has wireVersion=%s"
                            .formatted(versions, serverVersions)));
    if (version > versions.min()) {
      connection
          .appendFrame(3)
          .writeByte(FrameType.HELLO)
          .writeByte(ACCEPTANCE_TAG)
          .writeByte(version);
    }
    return version;
  }

  void send(Connection connection) {
    byte[] name = userName.getBytes(UTF_8);
    connection
        .appendFrame(HEADER_BYTES + name.length)
        .writeByte(FrameType.HELLO)
        .writeInt(MAGIC)
        .writeByte(versions.max() - versions.min())
        .writeByte(versions.min())
        .writeByte(shardIndex << 1 | (trafficClass == TrafficClass.BULK ? 1 : 0))
        .writeBytes(name);
  }
}
