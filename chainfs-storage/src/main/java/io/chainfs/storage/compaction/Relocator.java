package io.chainfs.storage.compaction;

import io.chainfs.storage.cache.ReplicaBuffer;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.log.LogRange;
import io.chainfs.storage.replica.ReplicaContent;
import io.chainfs.storage.replica.ReplicaWriter;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the few unwritten bytes of an open replica to the end of the log. Its file cannot take a
 * partial chunk, and a few chunks cost less to copy than a file sync.
 */
public final class Relocator {
  private final EventLoop loop;
  private final Volume logVolume;
  private final JournalBudget budget;
  private final Set<ReplicaWriter> loadingWriters = new HashSet<>();

  public Relocator(EventLoop loop, Volume logVolume, JournalBudget budget) {
    this.loop = loop;
    this.logVolume = logVolume;
    this.budget = budget;
  }

  /** Returns false if the replica has too many unwritten bytes. */
  boolean tryRelocate(ReplicaWriter writer) {
    if (!isSmall(writer)) {
      return false;
    }
    ReplicaContent content = writer.getContent();
    if (content.hasEvictedBytes()) {
      if (!writer.isSuspended() && loadingWriters.add(writer)) {
        logVolume.submit(loop, WorkClass.REWRITE, () -> createLoadTask(writer));
      }
    } else if (content.hasLoggedBytes()) {
      writer.relocateBytes();
    }
    return true;
  }

  private boolean isSmall(ReplicaWriter writer) {
    return writer.getUnwrittenBytes() <= budget.getRelocationBytes();
  }

  private Disk.@Nullable Task createLoadTask(ReplicaWriter writer) {
    LogRange range = isSmall(writer) ? writer.retainLoggedRange(0, Integer.MAX_VALUE) : null;
    if (range == null) {
      loadingWriters.remove(writer);
      return null;
    }
    return new LoadTask(writer, range);
  }

  private final class LoadTask implements Disk.Task {
    private final ReplicaWriter writer;
    private final LogRange range;
    private final ByteBuffer bytes;

    LoadTask(ReplicaWriter writer, LogRange range) {
      this.writer = writer;
      this.range = range;
      bytes = ByteBuffer.allocate(range.getLength());
    }

    @Override
    public void run(Directory directory) throws IOException {
      range.readBytes(bytes, Directory.Mode.READ);
    }

    @Override
    public void complete(@Nullable IOException error) {
      loadingWriters.remove(writer);
      range.release();
      ReplicaBuffer buffer = writer.getContent().getBuffer();
      if (error != null
          && StoredReplica.provesDamage(error)
          && range.getStart() < ReplicaFile.roundDownToChunk(writer.getLength())) {
        // A rewrite keeps the intact chunks.
        writer.requestRewrite(writer.getLength());
      } else if (error != null) {
        writer.getReplica().onCompactionError(error);
      } else if (writer.getUnwrittenBytes() > 0
          && buffer.getStart() == range.getStart() + range.getLength()) {
        buffer.prependBytes(Unpooled.wrappedBuffer(bytes));
        writer.updateState();
        tryRelocate(writer);
      }
    }
  }
}
