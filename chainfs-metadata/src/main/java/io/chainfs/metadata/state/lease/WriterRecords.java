package io.chainfs.metadata.state.lease;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.WriterOrigin;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import java.util.Locale;

/**
 * Records in each inode which writer may resume it under a new lease. Any other writer, any
 * recovery other than that of a resume, and any edit of the content end that right. So does the
 * lease timeout after a close that was not the writer's own, because followers wait that long.
 */
public final class WriterRecords {

  private final Counters counters;
  private final Namespace namespace;

  public WriterRecords(Counters counters, Namespace namespace) {
    this.counters = counters;
    this.namespace = namespace;
  }

  public static void checkResume(ResolvedPath resolved, String writerId) throws ChainFsException {
    if (writerId.isEmpty() || !resolved.requireFile().inode().getWriterId().equals(writerId)) {
      throw new ChainFsException(
          LEASE_LOST,
          String.format(
              Locale.ROOT,
              "cannot resume %s: a lease recovery, another writer or an edit has intervened, or the"
                  + " file was opened below featureLevel=%d",
              resolved.path(),
              FeatureLevel.LEVEL_3.getNumber()));
    }
  }

  /** Refuses the resume of a closed file whose followers may have left it. */
  public void checkDeadline(ResolvedPath resolved) throws ChainFsException {
    Inode file = resolved.getLastEntry().inode();
    if (file.getWriterOrigin().hasResumeDeadlineMillis() && !counters.isSuspended(file)) {
      throw new ChainFsException(
          LEASE_LOST,
          "cannot resume " + resolved.path() + ": its writer was absent for over lease.timeout");
    }
  }

  /** Returns whether the file is suspended, and so must be neither replaced nor expired. */
  public boolean isProtected(Inode file) {
    return counters.getFeatureLevel().protectsSuspendedFiles() && counters.isSuspended(file);
  }

  public void checkNotSuspended(ResolvedPath resolved) throws ChainFsException {
    if (isProtected(resolved.requireFile().inode())) {
      throw new ChainFsException(
          LEASE_HELD,
          "the writer of "
              + resolved.path()
              + " has disconnected, and may resume within lease.timeout unless its lease is recovered");
    }
  }

  /** Returns the inode after the end of {@code lease}. */
  public Inode.Builder recordClose(Inode file, OpenFile lease, boolean suspend) {
    Inode.Builder closed = file.toBuilder();
    // A delayed copy of a resume must not make a complete file incomplete.
    boolean complete =
        lease.hasCompletedLength() && lease.getCompletedLength() == file.getSealedLength();
    if (file.hasWriterOrigin() && suspend && !complete) {
      closed
          .getWriterOriginBuilder()
          .setResumeDeadlineMillis(counters.getElapsedMillis() + lease.getLeaseTimeoutMillis());
    } else if (file.hasWriterOrigin()) {
      closed.getWriterOriginBuilder().clearResumeDeadlineMillis();
    }
    return closed;
  }

  /**
   * Returns the inode after an edit of its content. A suspended file stays so, because a mount's
   * {@code ftruncate} appends next, and followers must not leave before that.
   */
  public Inode.Builder recordEdit(Inode file) {
    Inode.Builder edited = file.toBuilder().clearWriterId().clearWriterOrigin();
    if (counters.isSuspended(file)) {
      edited
          .getWriterOriginBuilder()
          .setResumeDeadlineMillis(file.getWriterOrigin().getResumeDeadlineMillis());
    }
    return edited;
  }

  /** Returns the value for {@code Inode.writer_id}, which format version 2 lacks. */
  public String acceptWriterId(String writerId) throws ChainFsException {
    if (!counters.getFeatureLevel().recordsWriterIds()) {
      return "";
    }
    Arguments.checkTextLength("writerId", writerId, Arguments.MAX_LABEL_BYTES);
    return writerId;
  }

  public void revokeResumption(DirectoryEntry entry) {
    storeWriterId(entry, "");
  }

  /** Returns the stored inode. */
  public Inode storeWriterId(DirectoryEntry entry, String writerId) {
    Inode file = assignWriter(entry.inode(), writerId);
    if (!file.equals(entry.inode())) {
      namespace.updateInode(entry, file);
    }
    return file;
  }

  /** Returns {@code file} with that writer. The file's current writer keeps its origin. */
  public Inode assignWriter(Inode file, String writerId) {
    if (file.hasWriterOrigin() && !writerId.isEmpty() && file.getWriterId().equals(writerId)) {
      return file;
    }
    Inode.Builder assigned = file.toBuilder().setWriterId(writerId).clearWriterOrigin();
    if (!writerId.isEmpty() && counters.getFeatureLevel().recordsWriterOrigins()) {
      assigned.setWriterOrigin(
          WriterOrigin.newBuilder()
              .setStamp(counters.issueStamp())
              .setOffset(file.getSealedLength()));
    }
    return assigned.build();
  }
}
