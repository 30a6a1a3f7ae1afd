package io.chainfs.metadata.log.snapshot;

import io.chainfs.metadata.kv.CheckpointWriter;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.message.SnapshotChunk;
import io.chainfs.metadata.message.SnapshotManifest;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Assembles a snapshot from the leader's chunks. One thread at a time may use it. */
public final class SnapshotReceiver {
  private final Path directory;
  private SnapshotManifest manifest = SnapshotManifest.getDefaultInstance();
  private @Nullable CheckpointWriter writer;
  private int nextChunkIndex;

  public SnapshotReceiver(SnapshotStore snapshots) {
    directory = snapshots.getIncomingDirectory();
  }

  /** Returns the verified, unpublished snapshot after its last chunk, and otherwise null. */
  public @Nullable Snapshot receiveChunk(SnapshotChunk chunk) throws IOException {
    CheckpointWriter current = writer;
    // Any failure ends the transfer.
    writer = null;
    if (chunk.getChunkIndex() == 0) {
      DurableFiles.deleteTree(directory);
      manifest = chunk.getManifest();
      current = new CheckpointWriter(directory, manifest.getFilesList());
    } else if (current == null || chunk.getChunkIndex() != nextChunkIndex) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "chunkIndex=" + chunk.getChunkIndex() + " continues no snapshot transfer");
    }
    current.writeChunk(chunk.getData());
    if (current.isComplete()) {
      return new Snapshot(directory, manifest);
    }
    nextChunkIndex = chunk.getChunkIndex() + 1;
    writer = current;
    return null;
  }
}
