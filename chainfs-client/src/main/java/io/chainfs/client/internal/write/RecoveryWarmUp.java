package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.EventLoop;

/**
 * Runs the computations of a recovery on placeholder values. A JVM's first recovery would otherwise
 * load, link and interpret them while a flush waits.
 */
public final class RecoveryWarmUp {
  /** Enough for the first compiler. */
  private static final int ROUND_COUNT = 300;

  private RecoveryWarmUp() {}

  /** May run on any thread, because it uses only the clock of {@code loop}. */
  public static RecoveryReport run(EventLoop loop) {
    RecoveryReport report = runRound(loop);
    for (int round = 1; round < ROUND_COUNT; round++) {
      report = runRound(loop);
    }
    return report;
  }

  private static RecoveryReport runRound(EventLoop loop) {
    Pipeline pipeline = createPipeline(1, 2, 3);
    Pipeline replacement = createPipeline(1, 3, 4);
    ChainMonitor monitor = new ChainMonitor(loop, pipeline, /* prefixBytes= */ 1);
    monitor.findSlowCopy(0, 0);
    ChainFault silence =
        requireNonNull(monitor.findSuspicion(0, 0, 1, /* copying= */ false, index -> 0, index -> 0))
            .withWait(1, /* early= */ true)
            .blameReplacedMembers(replacement);
    StreamError error =
        StreamError.newBuilder()
            .setError(new ChainFsException(ErrorCode.UNAVAILABLE, "").toResponse())
            .build();
    ChainFault failure = ChainFault.fromError(pipeline, 1, new ChainFsException(error.getError()));
    SuspectList suspects = new SuspectList(loop);
    if (silence.isAvoidedBy(replacement)) {
      suspects.addFault(failure);
    }
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setEarly(silence.describeSuspicion())
            .setCause(failure.describeCause())
            .addAllSpareStorageIds(Spares.listStorageIds(pipeline));
    suspects.fillRequest(request, silence);
    ByteString unused = request.build().toByteString();
    suspects.removeMembers(replacement);
    PipelineRecoveryTimeline timeline = new PipelineRecoveryTimeline(silence, 0);
    timeline.startAttempt(0);
    return timeline.finish(replacement, 0).orElseThrow();
  }

  private static Pipeline createPipeline(long... storageIds) {
    Pipeline.Builder pipeline = Pipeline.newBuilder();
    for (long storageId : storageIds) {
      ReplicaLocation node = ReplicaLocation.newBuilder().setStorageId(storageId).build();
      pipeline.addMembers(node).addSpares(node);
    }
    return pipeline.build();
  }
}
