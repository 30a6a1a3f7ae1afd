package io.chainfs.simulation.history;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;

/**
 * Receives the results that clients see, and the frames on the wire, in the order of their time.
 */
public interface HistoryListener {
  default void onWriterOpened(WriterRecord writer) {}

  /** A flush or close that was called at {@code requestedLength} has returned {@code length}. */
  default void onFlushReturned(WriterRecord writer, long requestedLength, long length) {}

  default void onWriterFailed(WriterRecord writer, ChainFsException error) {}

  /** An open or a status call has returned {@code length}. */
  default void onLengthReturned(ReaderRecord reader, long length) {}

  /** One reader has received {@code content}, starting at offset 0. */
  default void onContentRead(ReaderRecord reader, byte[] content) {}

  /** A reader that followed the file from its first read has received {@code content}. */
  default void onContentFollowed(FileRecord file, byte[] content) {}

  /** A follower may deliver the first {@code length} bytes of {@code block}. */
  default void onBlockFollowed(LocatedBlock block, long length) {}

  /** A call other than those of an open writer has failed. */
  default void onCallFailed(FileRecord file, ChainFsException error) {}

  default void onNamespaceCall(NamespaceCall call) {}

  default void onFrameSent(SimulatedFrame frame) {}

  /** Synced data on the host's disks has been altered or removed. */
  default void onDiskDamaged(StorageHost host) {}

  default void onDiskFaultStarted(StorageHost host, DiskFault fault) {}

  default void onDiskFaultEnded(StorageHost host, DiskFault fault) {}

  /** A restore has revoked every lease. */
  default void onMetadataRestored() {}

  /** The node has stopped itself. */
  default void onNodeExited(StorageHost host, ChainFsException cause) {}

  /** After the last fault, the file has been closed and read in full. */
  default void onFinalLength(FileRecord file, long length) {}

  default void onRunFinished() {}
}
