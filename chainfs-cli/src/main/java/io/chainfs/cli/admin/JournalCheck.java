package io.chainfs.cli.admin;

import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The part of {@code fsck --verify} in which the storage nodes read their journals. */
final class JournalCheck {
  private static final int THREAD_COUNT = 32;

  /** The reads yield to all other work of their disk. */
  private static final Duration TIMEOUT = Duration.ofHours(1);

  /** A node may be stopped in these states, and its next start reads its journal anyway. */
  private static final Set<NodeState> STOPPABLE_STATES =
      Set.of(NodeState.NODE_MAINTENANCE, NodeState.NODE_DECOMMISSIONING, NodeState.NODE_DRAINING);

  private static final Set<NodeState> SKIPPED_STATES =
      Set.of(
          NodeState.NODE_UNREACHABLE,
          NodeState.NODE_DEAD,
          NodeState.NODE_DECOMMISSIONED,
          NodeState.NODE_CHANGED);

  private JournalCheck() {}

  /** Describes each journal that was damaged or could not be read. Needs an administrator. */
  static List<String> listProblems(ChainFsAdmin admin) throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      List<CompletableFuture<Optional<String>>> results =
          admin.listNodes().stream()
              .filter(node -> !SKIPPED_STATES.contains(node.getState()))
              .map(node -> CompletableFuture.supplyAsync(() -> findProblem(admin, node), executor))
              .toList();
      return results.stream().flatMap(result -> result.join().stream()).toList();
    } finally {
      executor.shutdownNow();
    }
  }

  private static Optional<String> findProblem(ChainFsAdmin admin, NodeInfo node) {
    try {
      admin.callServer(
          node.getAddress(), StorageMethods.VERIFY_JOURNAL, Empty.getDefaultInstance(), TIMEOUT);
      return Optional.empty();
    } catch (IOException e) {
      ErrorCode code = ChainFsException.from(e).getCode();
      if (code == ErrorCode.CHECKSUM_MISMATCH) {
        return Optional.of(node.getAddress() + ": " + e.getMessage());
      }
      // A node of 0.5.0 lacks the method.
      boolean expected =
          code == ErrorCode.UNSUPPORTED_VERSION
              || (code == ErrorCode.UNAVAILABLE && STOPPABLE_STATES.contains(node.getState()));
      return expected
          ? Optional.empty()
          : Optional.of(node.getAddress() + ": its journal is unverified: " + e.getMessage());
    }
  }
}
