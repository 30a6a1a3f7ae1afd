package io.chainfs.storage.log;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A file that is filled with zeros in the background, and becomes a growing log's next segment. Its
 * writes follow the log's progress, because a burst of them would delay flushes.
 */
final class ZeroedSegment implements Disk.Task {
  /** A log write waits in the device for at most one step. */
  private static final int STEP_BYTES = 256 << 10;

  /** The file is complete when the log has used half of a segment. */
  private static final int BYTES_PER_LOGGED_BYTE = 2;

  private final EventLoop loop;
  private final Volume volume;
  private final LogLayout layout;
  private @Nullable ByteBuffer zeros;
  private int writtenBytes;

  /** The bytes that should have been written by now. It is 0 until {@link #startWriting}. */
  private long dueBytes;

  private boolean writing;
  private boolean stopped;

  ZeroedSegment(EventLoop loop, Volume volume, LogLayout layout) {
    this.loop = loop;
    this.volume = volume;
    this.layout = layout;
  }

  /** The rename that follows {@link #take} must have completed. */
  void startWriting() {
    dueBytes = Math.max(dueBytes, 1);
    writeDueBytes();
  }

  void onBytesLogged(int byteCount) {
    if (dueBytes > 0) {
      dueBytes += (long) BYTES_PER_LOGGED_BYTE * byteCount;
      writeDueBytes();
    }
  }

  private void writeDueBytes() {
    if (!writing && writtenBytes < Math.min(dueBytes, layout.segmentBytes())) {
      writing = true;
      volume.submit(loop, WorkClass.LOG_GROWTH, () -> stopped ? null : this);
    }
  }

  /** Returns whether the file is complete. The caller then renames and syncs it. */
  boolean take() {
    boolean complete = writtenBytes == layout.segmentBytes();
    if (complete) {
      writtenBytes = 0;
      dueBytes = 0;
    }
    return complete;
  }

  void stop() {
    stopped = true;
  }

  @Override
  public void run(Directory directory) throws IOException {
    if (zeros == null) {
      zeros = ByteBuffer.allocate(getStepBytes());
    }
    if (writtenBytes == 0) {
      volume.createFileIfInodesRemain(directory, layout.getZeroedSegmentName());
    }
    try (DiskFile file =
        directory.open(layout.getZeroedSegmentName(), Directory.Mode.APPEND_UNCACHED)) {
      file.write(writtenBytes, zeros.clear());
    }
  }

  /** After an error the log uses a sparse segment, whose preparation reports a lasting fault. */
  @Override
  public void complete(@Nullable IOException error) {
    writing = false;
    if (error == null) {
      writtenBytes += getStepBytes();
      writeDueBytes();
    } else {
      dueBytes = 0;
    }
  }

  private int getStepBytes() {
    return Math.min(STEP_BYTES, layout.segmentBytes());
  }
}
