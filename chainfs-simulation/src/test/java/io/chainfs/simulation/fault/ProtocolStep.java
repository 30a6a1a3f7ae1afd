package io.chainfs.simulation.fault;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.List;
import java.util.function.Predicate;

/** The messages at which a fault may be triggered, so that faults hit every protocol step. */
final class ProtocolStep {
  private static final List<RpcMethod<?, ?>> METHODS =
      List.of(
          NamespaceMethods.CREATE,
          NamespaceMethods.APPEND,
          NamespaceMethods.ALLOCATE_PIPELINE,
          NamespaceMethods.COMMIT,
          NamespaceMethods.RECOVER_LEASE,
          NamespaceMethods.RENAME,
          NamespaceMethods.DELETE,
          NamespaceMethods.LOCATE_BLOCKS,
          MembershipMethods.REGISTER_NODE,
          NamespaceMethods.RECORD_VISIBLE_LENGTH,
          StorageMethods.READ_REPLICA,
          StorageMethods.GET_REPLICA_LENGTH,
          StorageMethods.FENCE_REPLICA,
          StorageMethods.COPY_REPLICA,
          StorageMethods.FOLLOW_REPLICA,
          StorageMethods.READ_BATCH,
          StorageMethods.UPDATE_REPLICAS,
          StorageMethods.LIST_REPLICAS);
  private static final List<Byte> CHAIN_FRAME_TYPES =
      List.of(FrameType.OPEN_STREAM, FrameType.PACKET, FrameType.ACK, FrameType.STREAM_ERROR);

  /** Steps that occur only after an earlier fault. */
  private static final List<Predicate<SimulatedFrame>> RECOVERY_STEPS =
      List.of(
          frame ->
              frame.getType() == FrameType.OPEN_STREAM
                  && Frames.parseControlMessage(frame, OpenStream.parser()).getStartLength() > 0,
          frame -> frame.getType() == FrameType.REQUEST && Frames.isChainChangeCommit(frame),
          frame -> frame.getType() == FrameType.RESPONSE && Frames.isChainChangeCommit(frame),
          frame ->
              frame.isRequest(StorageMethods.FOLLOW_REPLICA)
                  && frame.parseRequest(StorageMethods.FOLLOW_REPLICA).getDemotedReplicaId() != 0,
          frame ->
              frame.isRequest(StorageMethods.READ_REPLICA)
                  && frame.getSource().startsWith("storage"),
          frame ->
              frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)
                  && frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).getAckedLength() > 0);

  private ProtocolStep() {}

  static Predicate<SimulatedFrame> chooseStep(Sampler sampler) {
    if (sampler.chooseBoolean(0.25)) {
      return sampler.choose(RECOVERY_STEPS);
    }
    if (sampler.chooseBoolean(0.3)) {
      byte type = sampler.choose(CHAIN_FRAME_TYPES);
      return frame -> frame.getType() == type;
    }
    RpcMethod<?, ?> method = sampler.choose(METHODS);
    return sampler.chooseBoolean(0.5)
        ? frame -> frame.isRequest(method)
        : frame -> frame.isResponse(method);
  }
}
