package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.chain.ControlFrames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A blocking connection on which a test sends frames that the client library never would. */
final class FramePeer implements Closeable {
  private static final int READ_TIMEOUT_MILLIS = 20_000;

  private final Socket socket;

  /** Takes over a connected socket and sends HELLO. */
  FramePeer(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    sendFrame(FrameType.HELLO, new byte[] {'C', 'H', 'F', 'S', 0, 2, 0});
  }

  static byte[] encodeFrame(int frameBytes, int type, byte[] body) {
    return ByteBuffer.allocate(Integer.BYTES + 1 + body.length)
        .putInt(frameBytes)
        .put((byte) type)
        .put(body)
        .array();
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void sendFrame(int type, byte[] body) throws IOException {
    sendBytes(encodeFrame(1 + body.length, type, body));
  }

  void sendOpenStream(OpenStream request) throws IOException {
    ByteBuf frame =
        Unpooled.buffer().writeByte(FrameType.OPEN_STREAM).writeBytes(request.toByteArray());
    frame.writeInt(Checksums.compute(frame, 0, frame.readableBytes()));
    sendFrame(frame.readByte(), ByteBufUtil.getBytes(frame));
  }

  ErrorCode receiveStreamError() throws IOException {
    return ControlFrames.parseMessage(receiveFrame(FrameType.STREAM_ERROR), StreamError.parser())
        .getError()
        .getCode();
  }

  /** Sends a packet whose checksum is that of an empty payload. */
  void sendPacket(int flags, long stamp, long offset, int payloadBytes) throws IOException {
    ByteBuf packet = Unpooled.buffer();
    ChainFrames.writePacketHeader(packet, flags, stamp, offset, 0);
    sendFrame(packet.readByte(), ByteBufUtil.getBytes(packet.writeZero(payloadBytes)));
  }

  /** Returns the next frame, which must have {@code expectedType}. */
  ByteBuf receiveFrame(byte expectedType) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = input.readNBytes(input.readInt());
    assertThat(frame[0]).as("frame type").isEqualTo(expectedType);
    return Unpooled.wrappedBuffer(frame);
  }

  /** Asserts that {@code exchange} fails because the server closes, and not by a timeout. */
  static void assertClosedByServer(ThrowingCallable exchange) {
    assertThatThrownBy(exchange)
        .isInstanceOfAny(EOFException.class, SocketException.class, SSLException.class)
        .isNotInstanceOf(ConnectException.class);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
