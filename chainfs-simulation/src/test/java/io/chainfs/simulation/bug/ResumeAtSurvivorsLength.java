package io.chainfs.simulation.bug;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.Map;

/** When the tail fails, the writer counts what it has sent to the survivors as acked. */
final class ResumeAtSurvivorsLength implements PlantedBug {
  private final Map<Long, SimulatedFrame> lastPacketsByStamp = new HashMap<>();

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.getType() == FrameType.PACKET && !frame.getSource().startsWith("storage")) {
      lastPacketsByStamp.put(ChainFrames.getStamp(Frames.wrap(frame)), frame);
    } else if (frame.getType() == FrameType.STREAM_ERROR) {
      StreamError error = Frames.parseControlMessage(frame, StreamError.parser());
      SimulatedFrame packet = lastPacketsByStamp.remove(error.getStamp());
      if (packet != null && error.getMemberIndex() == 2) {
        Frames.forgeAck(packet);
      }
    }
  }
}
