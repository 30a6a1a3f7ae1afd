package io.chainfs.metadata.service.deletion;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.AwaitRecoveryRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.PurgeTrashRequest;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.RestoreTrashRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.TruncateRequest;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays each response that would confirm a deletion until the deleted files' writers are fenced: a
 * path is reported as deleted, absent, replaced or recovered.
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
  public CompletableFuture<Void> awaitFences(MessageLite request, @Nullable Throwable error) {
    boolean absent =
        error != null && ChainFsException.from(error).getCode() == ErrorCode.FILE_NOT_FOUND;
    Set<Long> ids = new TreeSet<>();
    parsePath(getLookupPath(request))
        .map(absent ? deletions::findOverlappingIds : deletions::findEnclosingIds)
        .ifPresent(ids::addAll);
    parsePath(getReplacedPath(request))
        .map(absent || error == null ? deletions::findOverlappingIds : deletions::findEnclosingIds)
        .ifPresent(ids::addAll);
    // Without a path, one unreachable chain would otherwise stop every creation.
    if (absent || request instanceof DeleteRequest || request instanceof PurgeTrashRequest) {
      ids.addAll(deletions.getIdsWithUnknownPath());
    }
    return CompletableFuture.allOf(
        ids.stream().map(fencer::awaitFence).toArray(CompletableFuture<?>[]::new));
  }

  private static Optional<FilePath> parsePath(String text) {
    try {
      return text.isEmpty() ? Optional.empty() : Optional.of(FilePath.parse(text));
    } catch (ChainFsException e) {
      return Optional.empty();
    }
  }

  /** Returns the subtree that has no earlier writer once {@code request} has succeeded, or "". */
  private String getReplacedPath(MessageLite request) {
    if (request instanceof DeleteRequest delete) {
      return delete.getPath();
    } else if (request instanceof PurgeTrashRequest purge) {
      return purge.getSelection().getPath();
    } else if (request instanceof CreateRequest create) {
      return create.getPath();
    } else if (request instanceof PublishRequest publish) {
      return publish.getPath();
    } else if (request instanceof RenameRequest rename) {
      return rename.getDestination();
    } else if (request instanceof RestoreTrashRequest restore) {
      return restore.getDestination();
    } else if (request instanceof RecoverLeaseRequest recover) {
      return recover.getPath();
    } else if (request instanceof AwaitRecoveryRequest await) {
      long fileId = await.getRecovery().getFileId();
      return state.isDeleted(fileId) ? "/" : "";
    }
    return "";
  }

  /** Returns the path whose absence makes {@code request} fail, or "". */
  private static String getLookupPath(MessageLite request) {
    if (request instanceof PathRequest status) {
      return status.getPath();
    } else if (request instanceof LocateBlocksRequest locate) {
      return locate.getPath();
    } else if (request instanceof ListDirectoryRequest list) {
      return list.getPath();
    } else if (request instanceof GetUsageRequest usage) {
      return usage.getPath();
    } else if (request instanceof AppendRequest append) {
      return append.getPath();
    } else if (request instanceof TruncateRequest truncate) {
      return truncate.getPath();
    } else if (request instanceof SetAttributesRequest attributes) {
      return attributes.getPath();
    } else if (request instanceof RenameRequest rename) {
      return rename.getSource();
    } else if (request instanceof RestoreTrashRequest restore) {
      return restore.getPath();
    }
    return "";
  }
}
