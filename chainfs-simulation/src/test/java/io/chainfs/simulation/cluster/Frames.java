package io.chainfs.simulation.cluster;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.transport.chain.ControlFrames;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Decodes intercepted chain frames. */
public final class Frames {
  private Frames() {}

  /** Returns a view for the accessors of {@link ChainFrames}. */
  public static ByteBuf wrap(SimulatedFrame frame) {
    return Unpooled.wrappedBuffer(frame.getBytes());
  }

  /** Parses the message of an OPEN_STREAM or STREAM_ERROR frame. */
  public static <M extends MessageLite> M parseControlMessage(
      SimulatedFrame frame, Parser<M> parser) {
    try {
      return ControlFrames.parseMessage(wrap(frame), parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
