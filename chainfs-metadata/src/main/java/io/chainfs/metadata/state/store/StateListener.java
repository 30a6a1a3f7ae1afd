package io.chainfs.metadata.state.store;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;

/**
 * Receives state changes in order, after their whole log entry is applied and before its proposals
 * complete. The view may therefore be ahead of a notification.
 */
public interface StateListener {
  /** A create or append has granted a lease. */
  default void onFileOpened(OpenFile file) {}

  /** A recovery attempt has received its stamp. */
  default void onRecoveryStarted(OpenFile file) {}

  /** The file was closed, recovered or deleted. */
  default void onFileClosed(long fileId) {}

  /** A writer has committed a pipeline of the block, which stays open. */
  default void onPipelineCommitted(BlockRecord block) {}

  /** A writer or a lease recovery has sealed the block. */
  default void onBlockSealed(BlockRecord block) {}

  /** A replica of the block has become invalid. */
  default void onReplicaInvalidated(BlockRecord block) {}

  /** The node registered, was removed, or one of its flags changed. */
  default void onNodeChanged(long storageId) {}

  /** The block entered the repair index or changed its priority. */
  default void onRepairQueued(long blockId, int priority) {}

  /** The node's deletion queue has grown. */
  default void onDeletionQueued(long storageId) {}
}
