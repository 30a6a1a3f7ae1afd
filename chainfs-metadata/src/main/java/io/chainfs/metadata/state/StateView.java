package io.chainfs.metadata.state;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.CheckFileResponse;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Read access to the applied state, on the event loop. A read is linearizable after a barrier. */
public interface StateView extends ReplicaView {

  long getAppliedIndex();

  /**
   * Returns whether the storage node belongs to this cluster. A node of format version 1 has no
   * {@code clusterUuid}, and is recognized by its random storage ID.
   */
  default boolean isOwnNode(long storageId, String clusterUuid) {
    return clusterUuid.isEmpty()
        ? getNode(storageId) != null
        : clusterUuid.equals(ClusterIdentity.getUuid(getSummary()));
  }

  /** Returns whether the entry that a storage node has witnessed is one of the applied ones. */
  boolean containsEntry(long logIndex, long logTerm);

  /**
   * Returns the addresses and directories of the decommissioned nodes whose records are removed.
   */
  List<NodeRecord> listVacatedLocations();

  /** Returns a live in-memory view, keyed by file ID. */
  NavigableMap<Long, OpenFile> getOpenFiles();

  /**
   * Returns the file at {@code path} if it is open, and the staged files that have this
   * destination. Fails if there is neither a file nor a staged one. Checks no permission.
   */
  List<OpenFile> listOpenFiles(String path) throws ChainFsException;

  /** Returns null if the file or one of its ancestors is deleted. */
  @Nullable String getPath(long fileId);

  /**
   * Like {@link #getPath}. A block that has left its file is named by the snapshots that keep it.
   */
  default @Nullable String findBlockPath(BlockRecord block) {
    if (block.getSnapshotRootId() == 0) {
      return getPath(block.getFileId());
    }
    String root = getPath(block.getSnapshotRootId());
    return ("/".equals(root) ? "" : root) + "/" + SnapshotMethods.DIRECTORY_NAME;
  }

  /** Returns whether the file has the ID of a writer that may resume it. */
  boolean isResumable(long fileId);

  /** Returns the sealed and then the open blocks of a file that the caller may read. */
  List<BlockRecord> listFileBlocks(
      Caller caller, String path, long trashId, int startBlockIndex, int limit)
      throws ChainFsException;

  /**
   * Selects the blocks of the files below {@code path} that the caller can list and read. Fails
   * unless {@code path} has the file ID {@code directoryId}.
   */
  Predicate<BlockRecord> createBlockFilter(Caller caller, String path, long directoryId)
      throws ChainFsException;

  /** Returns a page of the bytes that the snapshots at or below the directory have lost. */
  CheckFileResponse checkSnapshots(Caller caller, long directoryId, ByteString cursor);

  /** Lists the blocks of all files in ascending order of ID. */
  List<BlockRecord> listBlocks(long startBlockId, int limit);

  /** Returns whether the node may hold flushed bytes of an open block and is not declared lost. */
  boolean hasUndeclaredOpenReplicas(long storageId);
}
