package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.command.CommandPolicy;
import io.chainfs.metadata.state.namespace.SubtreePermissionScan;
import io.chainfs.metadata.state.query.NamespaceReader;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Makes a recursive delete, or a move below a stricter retention rule, atomic with its permission
 * check, which precedes the proposal because one log entry cannot visit a whole subtree. A command
 * that may change the result cancels the check, and the client retries. All commands use one queue,
 * so they are applied in the order seen here.
 */
final class SubtreeGuard {
  private static final Pattern SLASHES = Pattern.compile("/+");

  /** {@code path} is normalized. */
  private record Subtree(String path, String user) {}

  private final LeaderContext context;
  private final NamespaceReader reader;
  private final Map<SubtreePermissionScan, Subtree> runningChecks = new LinkedHashMap<>();
  private CompletableFuture<?> lastProposal = completedFuture(null);

  SubtreeGuard(LeaderContext context, NamespaceReader reader) {
    this.context = context;
    this.reader = reader;
  }

  /** Every command that links an inode or changes its attributes must be proposed here. */
  CompletableFuture<CommandResult> proposeChange(Command command) {
    if (!runningChecks.isEmpty()) {
      cancelAffectedChecks(command);
    }
    CompletableFuture<CommandResult> proposal = context.propose(command, RequestClass.NAMESPACE);
    if (!proposal.isDone()) {
      lastProposal = proposal;
    }
    return proposal;
  }

  /** The command fails unless its caller may delete everything below {@code path}. */
  CompletableFuture<CommandResult> proposeAfterCheck(Command command, String path) {
    SubtreePermissionScan check = reader.createPermissionScan(command.getCaller(), path);
    runningChecks.put(check, new Subtree(normalizePath(path), command.getCaller().getUser()));
    return lastProposal
        .handle((result, error) -> null)
        .thenCompose(applied -> checkSubtree(command, check))
        .thenCompose(
            checked ->
                runningChecks.remove(check) != null
                    ? proposeChange(checked)
                    : failedFuture(
                        new ChainFsException(
                            ErrorCode.OVERLOADED, path + " changed during its permission check")))
        .whenComplete((result, error) -> runningChecks.remove(check));
  }

  private CompletableFuture<Command> checkSubtree(Command command, SubtreePermissionScan check) {
    return context
        .awaitReadBarrier(RequestClass.BULK)
        .thenCompose(
            unused -> {
              try {
                return check.checkNextPage()
                    ? completedFuture(command)
                    : checkSubtree(command, check);
              } catch (ChainFsException e) {
                return completedFuture(command.toBuilder().setRejection(e.toResponse()).build());
              }
            });
  }

  private void cancelAffectedChecks(Command command) {
    CommandPolicy policy = CommandPolicy.of(command);
    for (String path : policy.paths()) {
      switch (policy.treeChange()) {
        case ADDS_OWN_ENTRY -> cancelForCreation(command, path);
        case ANY -> cancelOverlappingChecks(path);
        case NONE -> {}
      }
    }
  }

  /** A user may delete the entries that the same user has just created. */
  private void cancelForCreation(Command command, String text) {
    String path = normalizePath(text);
    String user = command.getCaller().getUser();
    runningChecks
        .values()
        .removeIf(subtree -> path.startsWith(subtree.path) && !user.equals(subtree.user));
  }

  private void cancelOverlappingChecks(String text) {
    String path = normalizePath(text);
    runningChecks
        .values()
        .removeIf(subtree -> path.startsWith(subtree.path) || subtree.path.startsWith(path));
  }

  /** Ends every component with one slash, so that an ancestor is a string prefix. */
  private static String normalizePath(String text) {
    return SLASHES.matcher(text + "/").replaceAll("/");
  }
}
