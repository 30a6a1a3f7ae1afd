package io.chainfs.metadata.service.deletion;

import com.google.protobuf.Message;
import io.chainfs.metadata.rpc.ResponseScope;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.PathCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays each response that would confirm a deletion until the deleted files' writers are fenced.
 *
 * <p>No call may report the path as deleted, purged, absent, replaced or recovered before then. So
 * every call on that path, an ancestor or a descendant waits, except the status or creation of an
 * ancestor and a listing above the parent. A lookup of an absent file ID waits for all deletions.
 */
public final class DeletionBarrier {

  private final MetadataState state;
  private final UnfencedDeletions deletions;
  private final WriterFencer fencer;

  public DeletionBarrier(MetadataState state, WriterFencer fencer) {
    this.state = state;
    this.fencer = fencer;
    deletions = state.getUnfencedDeletions();
  }

  public boolean isOpen() {
    return deletions.isEmpty();
  }

  /** {@code error} is the call's outcome, or null after a success. */
  public <Q> CompletableFuture<Void> awaitFences(
      ResponseScope<Q> scope, Q request, @Nullable Throwable error) {
    boolean absent =
        error != null && ChainFsException.from(error).getCode() == ErrorCode.FILE_NOT_FOUND;
    List<FilePath> paths = parsePaths(scope.paths().apply(request));
    long fileId = scope.fileId().applyAsLong(request);
    boolean absentById =
        scope.success() == ResponseScope.Success.COVERS_DELETED_FILE
            ? state.isDeleted(fileId)
            : absent && (paths.isEmpty() || fileId != 0);
    Set<Long> ids = new TreeSet<>();
    if (absentById) {
      // A deleted inode has no path that could select its deletion.
      ids.addAll(deletions.getIds());
    }
    paths.forEach(path -> ids.addAll(deletions.findOverlappingIds(path, scope.depth())));
    List<FilePath> conditionPaths = parsePaths(listConditionPaths(request));
    conditionPaths.forEach(path -> ids.addAll(deletions.findOverlappingIds(path, 0)));
    // Without a path, one unreachable chain would otherwise stop every creation.
    if (absent
        || (error != null && !conditionPaths.isEmpty())
        || scope.success() == ResponseScope.Success.CONFIRMS_DELETION) {
      ids.addAll(deletions.getIdsWithUnknownPath());
    }
    return CompletableFuture.allOf(
        ids.stream().map(fencer::awaitFence).toArray(CompletableFuture<?>[]::new));
  }

  /** A precondition shows as much as a status of its path. Every mutation can have some. */
  private static List<String> listConditionPaths(Object request) {
    if (!(request instanceof Message message)) {
      return List.of();
    }
    return message.getAllFields().values().stream()
        .filter(CallId.class::isInstance)
        .flatMap(call -> ((CallId) call).getPreconditionsList().stream())
        .map(PathCondition::getPath)
        .toList();
  }

  private static List<FilePath> parsePaths(List<String> texts) {
    List<FilePath> paths = new ArrayList<>();
    for (String text : texts) {
      try {
        paths.add(FilePath.parse(text));
      } catch (ChainFsException e) {
        // An unset or malformed path names no file.
      }
    }
    return paths;
  }
}
