package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.command.CommandPolicy;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.SubtreePermissionScan;
import io.chainfs.metadata.state.query.NamespaceReader;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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

  private static final class Subtree {
    /** Normalized. */
    final String path;

    final String user;

    /** The paths that the user has changed, and that are judged once the scan has started. */
    final List<String> changedPaths = new ArrayList<>();

    /** The highest file ID at the start of the scan, or 0 before it. */
    long lastFileId;

    Subtree(String path, String user) {
      this.path = path;
      this.user = user;
    }
  }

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
        .thenCompose(
            applied -> {
              startScan(check);
              return checkSubtree(command, check);
            })
        .thenCompose(
            checked ->
                runningChecks.remove(check) != null
                    ? proposeChange(checked)
                    : failedFuture(
                        new ChainFsException(
                            ErrorCode.OVERLOADED, path + " changed during its permission check")))
        .whenComplete((result, error) -> runningChecks.remove(check));
  }

  private void startScan(SubtreePermissionScan check) {
    Subtree subtree = runningChecks.get(check);
    if (subtree != null) {
      subtree.lastFileId =
          Math.max(Namespace.ROOT_ID, context.getView().getSummary().getLastFileId());
      if (subtree.changedPaths.stream().anyMatch(path -> isScannedDirectory(subtree, path))) {
        runningChecks.remove(check);
      }
    }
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
        case ANY -> cancelOverlappingChecks(command, policy.paths().get(0), path);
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

  private void cancelOverlappingChecks(Command command, String changedPath, String text) {
    String path = normalizePath(text);
    runningChecks
        .values()
        .removeIf(
            subtree ->
                (path.startsWith(subtree.path) || subtree.path.startsWith(path))
                    && !toleratesChange(subtree, command, normalizePath(changedPath)));
  }

  /**
   * A user who may rename or publish a file may also delete it, and its attributes do not affect
   * the check. A directory that is newer than the scan contains only such entries.
   */
  private boolean toleratesChange(Subtree subtree, Command command, String changedPath) {
    if (!(command.hasRename() || command.hasPublish() || command.hasSetAttributes())
        || !command.getCaller().getRestricted()
        || !command.getCaller().getUser().equals(subtree.user)
        || !changedPath.startsWith(subtree.path)) {
      return false;
    }
    if (subtree.lastFileId == 0) {
      subtree.changedPaths.add(changedPath);
      return true;
    }
    return !isScannedDirectory(subtree, changedPath);
  }

  /** No pending command can put such a directory at {@code path}, or it has canceled the check. */
  private boolean isScannedDirectory(Subtree subtree, String path) {
    try {
      FileInfo entry = reader.getStatus(Caller.getDefaultInstance(), path);
      return entry.getDirectory() && entry.getFileId() <= subtree.lastFileId;
    } catch (ChainFsException e) {
      return false;
    }
  }

  /** Ends every component with one slash, so that an ancestor is a string prefix. */
  private static String normalizePath(String text) {
    return SLASHES.matcher(text + "/").replaceAll("/");
  }
}
