package io.chainfs.simulation.workload;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.invariant.ImmutableSnapshots;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Creates, reads and deletes snapshots of the root while the other clients run. */
final class SnapshotActor extends Actor {
  private static final int MAX_SNAPSHOT_COUNT = 5;
  private static final Set<ErrorCode> EXPECTED_ERRORS =
      Set.of(ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE, ErrorCode.BLOCK_UNAVAILABLE);

  private final ImmutableSnapshots invariant;
  private final Coverage coverage;

  SnapshotActor(
      Workload workload, ClientHost host, ImmutableSnapshots invariant, Coverage coverage) {
    super(workload, host);
    this.invariant = invariant;
    this.coverage = coverage;
  }

  @Override
  CompletableFuture<?> runSession() {
    return chooseCall()
        .exceptionally(
            error -> {
              ErrorCode code = ChainFsException.from(error).getCode();
              coverage.count("snapshot: " + code);
              if (!EXPECTED_ERRORS.contains(code)) {
                throw new CompletionException(error);
              }
              return null;
            });
  }

  private CompletableFuture<?> chooseCall() {
    List<String> names = invariant.listNames();
    if (names.size() == MAX_SNAPSHOT_COUNT) {
      String name = sampler.choose(names);
      return invariant
          .readSnapshot(host, name)
          .thenCompose(read -> invariant.deleteSnapshot(host, name));
    }
    return names.isEmpty() || sampler.chooseBoolean(0.7)
        ? invariant.createSnapshot(host)
        : invariant.readSnapshot(host, sampler.choose(names));
  }
}
