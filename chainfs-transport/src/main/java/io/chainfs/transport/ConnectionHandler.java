package io.chainfs.transport;

import io.chainfs.protocol.ChainFsException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Receives the events of one connection on its event loop. */
public interface ConnectionHandler {
  /**
   * Handles the readable bytes of {@code frame}, which start with the frame type. The buffer object
   * is valid only during the call; {@code retainedSlice} keeps a range, which is never overwritten.
   *
   * @throws IOException if the frame is malformed, which closes the connection
   */
  void onFrame(ByteBuf frame) throws IOException;

  /** Replaces {@link #onFrame} for a packet whose checksum another thread has verified. */
  default void onIntactPacket(ByteBuf frame) throws IOException {
    onFrame(frame);
  }

  /** Called when received bytes end inside a frame, at most every 100 ms. */
  default void onPartialFrame() {}

  /** Called exactly once, whichever side closed the connection. No frame follows. */
  void onClosed(ChainFsException cause);
}
