package io.chainfs.simulation.workload;

import io.chainfs.client.Precondition;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.invariant.AtomicAppends;
import io.chainfs.simulation.invariant.AtomicAppends.Append;
import io.chainfs.simulation.invariant.Violation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Races with other clients to append whole records to one file, and reads it. */
final class StagedAppendActor extends Actor {
  static final String PATH = "/appends/target";

  private static final Set<ErrorCode> EXPECTED_ERRORS =
      Set.of(
          ErrorCode.LEASE_HELD,
          ErrorCode.LEASE_LOST,
          ErrorCode.PRECONDITION_FAILED,
          // A restore ends the reads that span it.
          ErrorCode.FILE_TRUNCATED,
          ErrorCode.NO_SPACE,
          ErrorCode.TIMEOUT,
          ErrorCode.UNAVAILABLE,
          ErrorCode.BLOCK_UNAVAILABLE);

  private final AtomicAppends invariant;
  private final Coverage coverage;

  StagedAppendActor(
      Workload workload, ClientHost host, AtomicAppends invariant, Coverage coverage) {
    super(workload, host);
    this.invariant = invariant;
    this.coverage = coverage;
  }

  @Override
  CompletableFuture<?> runSession() {
    return chooseCall()
        .exceptionally(
            error -> {
              if (error.getCause() instanceof Violation violation) {
                history.abortRun(violation);
                return null;
              }
              ErrorCode code = ChainFsException.from(error).getCode();
              coverage.count("staged append: " + code);
              if (!EXPECTED_ERRORS.contains(code)) {
                throw new CompletionException(error);
              }
              return null;
            });
  }

  private CompletableFuture<?> chooseCall() {
    if (sampler.chooseBoolean(0.25)) {
      Consumer<byte[]> check = invariant.startRead();
      return host.readFile(PATH).thenAccept(check);
    }
    return sampler.chooseBoolean(0.1) ? host.recoverLease(PATH) : appendRecord();
  }

  private CompletableFuture<?> appendRecord() {
    Append append =
        invariant.createAppend(
            sampler.chooseLogUniform(AtomicAppends.MIN_RECORD_BYTES, 20_000),
            sampler.chooseBoolean(0.3) ? Long.valueOf(invariant.getObservedLength()) : null);
    return host.getClient()
        .withPreconditions(List.of(new Precondition(PATH).withLength(append.expectedOffset())))
        .appendStaged(PATH)
        .thenCompose(
            writer -> {
              CompletableFuture<Void> leaseRelease = new CompletableFuture<>();
              writer.retainLease(leaseRelease);
              return writeRecord(writer, append)
                  .thenCompose(length -> finishAppend(writer, append))
                  .whenComplete((result, error) -> leaseRelease.complete(null));
            });
  }

  /** The delay lets some staged blocks get a standby. */
  private CompletableFuture<Long> writeRecord(FileWriter writer, Append append) {
    ByteBuffer content = ByteBuffer.wrap(append.content().toByteArray());
    return ClientHost.writeAll(writer, content.limit(sampler.chooseInt(0, content.capacity())))
        .thenCompose(written -> writer.flush())
        .thenCompose(flushed -> sleepMillis(1, 4000))
        .thenCompose(
            elapsed -> ClientHost.writeAndClose(writer, content.limit(content.capacity())));
  }

  private CompletableFuture<Void> finishAppend(FileWriter writer, Append append) {
    if (sampler.chooseBoolean(0.1)) {
      return host.getClient()
          .discard(writer.getHandle())
          .thenRun(() -> coverage.count("staged append: discarded"));
    }
    invariant.recordPublishRequest(append);
    return host.getClient()
        .publish(writer.getHandle(), PATH, /* keepAttributes= */ true)
        .thenRun(
            () -> {
              invariant.recordPublication(append);
              coverage.count("staged append: published");
            });
  }
}
