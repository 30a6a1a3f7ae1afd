package io.chainfs.transport;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;

/** The frame with which a server explains why it closes a new connection. */
public final class RefusalFrames {
  private RefusalFrames() {}

  public static void sendRefusal(Connection connection, ChainFsException reason) {
    byte[] message = reason.toResponse().toByteArray();
    connection.appendFrame(1 + message.length).writeByte(FrameType.HELLO).writeBytes(message);
  }
}
