package io.chainfs.simulation.bug;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Stamps are not compared, neither when a node registers nor when it serves or is fenced. */
final class StaleReplicaAccepted implements PlantedBug {
  private final Map<Long, Long> highestSequencesByStorageId = new HashMap<>();

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.isRequest(MembershipMethods.HEARTBEAT)) {
      HeartbeatRequest heartbeat = frame.parseRequest(MembershipMethods.HEARTBEAT);
      highestSequencesByStorageId.merge(
          heartbeat.getStorageId(), heartbeat.getDurableSequence(), Math::max);
    }
    // The sequence check would reject a stale replica first, so this bug defeats it as well.
    rewriteRequest(
        frame,
        MembershipMethods.REGISTER_NODE,
        request ->
            request.toBuilder()
                .clearOpenReplicas()
                .setDurableSequence(
                    highestSequencesByStorageId.merge(
                        request.getStorageId(), request.getDurableSequence(), Math::max)));
    rewriteRequest(
        frame, StorageMethods.GET_REPLICA_LENGTH, request -> request.toBuilder().clearStamp());
    rewriteRequest(frame, StorageMethods.READ_REPLICA, request -> request.toBuilder().clearStamp());
    rewriteRequest(
        frame,
        StorageMethods.FENCE_REPLICA,
        request -> request.toBuilder().clearCommittedStamp().clearCommittedLength());
  }

  private static <Q extends MessageLite> void rewriteRequest(
      SimulatedFrame frame, RpcMethod<Q, ?> method, Function<Q, MessageLite.Builder> rewrite) {
    if (frame.isRequest(method)) {
      frame.replaceMessage(rewrite.apply(frame.parseRequest(method)).build());
    }
  }
}
