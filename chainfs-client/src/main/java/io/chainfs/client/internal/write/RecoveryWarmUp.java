package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.EventLoop;

/**
 * Runs the computations of a recovery on placeholder values. A JVM's first recovery would otherwise
 * load and link their classes while a flush waits.
 */
public final class RecoveryWarmUp {
  private RecoveryWarmUp() {}

  /** May run on any thread, because it uses only the clock of {@code loop}. */
  public static RecoveryReport run(EventLoop loop) {
    ReplicaLocation member = ReplicaLocation.newBuilder().setStorageId(1).build();
    Pipeline pipeline = Pipeline.newBuilder().addMembers(member).addMembers(member).build();
    StreamError error =
        StreamError.newBuilder()
            .setError(new ChainFsException(ErrorCode.UNAVAILABLE, "").toResponse())
            .build();
    ChainFault fault =
        new ChainFault(ChainFault.Kind.SILENT, pipeline, 1 << 1, error.getError().getCode(), "")
            .toEarly(1);
    SuspectList suspects = new SuspectList(loop);
    if (!fault.isAvoidedBy(pipeline)) {
      suspects.addFault(fault);
    }
    suspects.fillRequest(
        AllocatePipelineRequest.newBuilder().setEarly(fault.describeEarly()), fault);
    RecoveryTimeline timeline = new RecoveryTimeline(fault, 0);
    timeline.startAttempt(0);
    return timeline.finish(pipeline, 0).orElseThrow();
  }
}
