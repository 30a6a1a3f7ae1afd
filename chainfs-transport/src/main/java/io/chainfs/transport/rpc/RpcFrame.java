package io.chainfs.transport.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.protocol.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/**
 * A decoded REQUEST or RESPONSE frame. The buffers are unretained slices of the received frame.
 *
 * <p>Layout after the type byte, with sizes in bytes:
 *
 * <pre>
 * 8     call ID, unique within the connection
 * 2     code. Bit 15 of a method ID asks a Raft follower to relay the call.
 * 4     message length
 * n     message
 * 4     CRC32C from the type byte to the end of the message
 * rest  attachment: the file data of a read, whose checksums are in the message
 * </pre>
 *
 * @param code the method ID of a request, or the status of a response
 */
public record RpcFrame(long callId, int code, ByteBuf message, ByteBuf attachment) {
  public static final int STATUS_OK = 0;

  /** The message is an {@code ErrorResponse}. */
  public static final int STATUS_ERROR = 1;

  /** The limit of unanswered calls per connection, at both ends. */
  static final int MAX_PENDING_CALLS = 16_384;

  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES + Short.BYTES + Integer.BYTES;
  private static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  /** Consumes {@code frame} and verifies its type and checksum. */
  public static RpcFrame decode(ByteBuf frame, byte expectedType) throws IOException {
    int start = frame.readerIndex();
    int frameBytes = frame.readableBytes();
    if (frameBytes < OVERHEAD_BYTES || frame.readByte() != expectedType) {
      throw new IOException(
          "frame with length=%d is not an RPC frame of type=%d"
              .formatted(frameBytes, expectedType));
    }
    long callId = frame.readLong();
    int code = frame.readUnsignedShort();
    int messageBytes = frame.readInt();
    if (messageBytes < 0 || messageBytes > frameBytes - OVERHEAD_BYTES) {
      throw new IOException(
          "messageBytes=%d does not fit frameBytes=%d".formatted(messageBytes, frameBytes));
    }
    ByteBuf message = frame.readSlice(messageBytes);
    if (frame.readInt() != Checksums.compute(frame, start, HEADER_BYTES + messageBytes)) {
      throw new IOException("checksum mismatch in RPC frame with callId=" + callId);
    }
    return new RpcFrame(
        callId, code, message, frame.isReadable() ? frame.slice() : Unpooled.EMPTY_BUFFER);
  }

  /** Returns the length of a frame without its attachment. */
  public static int getEncodedBytes(MessageLite message) {
    return OVERHEAD_BYTES + message.getSerializedSize();
  }

  /** Appends a frame, up to its attachment, to {@code output}. */
  public static void encode(ByteBuf output, byte type, long callId, int code, MessageLite message) {
    int start = output.writerIndex();
    byte[] messageBytes = message.toByteArray();
    output.writeByte(type).writeLong(callId).writeShort(code);
    output.writeInt(messageBytes.length).writeBytes(messageBytes);
    output.writeInt(Checksums.compute(output, start, output.writerIndex() - start));
  }

  public <M> M parseMessage(Parser<M> parser) throws InvalidProtocolBufferException {
    return parser.parseFrom(ByteBufUtil.getBytes(message));
  }
}
