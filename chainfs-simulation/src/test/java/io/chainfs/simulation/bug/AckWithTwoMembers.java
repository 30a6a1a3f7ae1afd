package io.chainfs.simulation.bug;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The middle member treats each packet that it forwards as acked by the tail. */
final class AckWithTwoMembers implements PlantedBug {
  private final Map<Long, String> tailsByStamp = new HashMap<>();
  private final Set<Long> openStamps = new HashSet<>();

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.getType() == FrameType.OPEN_STREAM) {
      OpenStream request = Frames.parseControlMessage(frame, OpenStream.parser());
      if (request.getMemberIndex() == Limits.REPLICA_COUNT - 1) {
        tailsByStamp.put(request.getPipeline().getStamp(), frame.getDestination());
      }
    } else if (frame.getType() == FrameType.ACK) {
      Frames.listAcks(frame).stream()
          .filter(ack -> ack.length() >= 0)
          .forEach(ack -> openStamps.add(ack.stamp()));
    } else if (frame.getType() == FrameType.PACKET) {
      ByteBuf packet = Frames.wrap(frame);
      long stamp = ChainFrames.getStamp(packet);
      if (openStamps.contains(stamp) && frame.getDestination().equals(tailsByStamp.get(stamp))) {
        Frames.forgeAck(frame);
      }
    }
  }
}
