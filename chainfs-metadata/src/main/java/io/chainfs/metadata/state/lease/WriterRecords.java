package io.chainfs.metadata.state.lease;

import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.WriterRecord;
import io.chainfs.metadata.state.Arguments;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.WriterClaim;
import org.jspecify.annotations.Nullable;

/**
 * Records in each inode which writer may resume it under a new lease. Any other writer, any
 * recovery other than that of a resume, and any edit of the content end that right.
 */
public final class WriterRecords {
  private static final int FEATURE_LEVEL = 3;
  private static final WriterRecord NOT_RESUMABLE = WriterRecord.getDefaultInstance();

  private final Counters counters;
  private final Namespace namespace;

  public WriterRecords(Counters counters, Namespace namespace) {
    this.counters = counters;
    this.namespace = namespace;
  }

  /** Validates a claim. A resume must also match the file's record. */
  public void checkClaim(ResolvedPath resolved, WriterClaim claim) throws ChainFsException {
    if (!isEnabled()) {
      return;
    }
    Arguments.checkTextLength("writerId", claim.getWriterId(), Arguments.MAX_LABEL_BYTES);
    if (claim.hasResumeOffset() && !mayResume(resolved.requireFile().inode(), claim)) {
      throw new ChainFsException(
          LEASE_LOST,
          "cannot resume %s: a lease recovery, another writer or an edit has intervened"
              .formatted(resolved.path()));
    }
  }

  public Inode.Builder recordCreation(Inode.Builder file, CreateRequest request) {
    return isEnabled()
        ? file.setWriter(request.hasClaim() ? createRecord(request.getClaim(), 0) : NOT_RESUMABLE)
        : file;
  }

  public void recordAppend(DirectoryEntry entry, @Nullable WriterClaim claim) {
    if (claim == null) {
      revokeResumption(entry);
    } else if (!claim.hasResumeOffset()) {
      // The previous writer's offset can be as high as the current length.
      storeRecord(entry, createRecord(claim, entry.inode().getSealedLength() + 1));
    } else if (!entry.inode().hasWriter()) {
      storeRecord(entry, createRecord(claim, claim.getResumeOffset()));
    }
  }

  public void revokeResumption(DirectoryEntry entry) {
    storeRecord(entry, NOT_RESUMABLE);
  }

  /** Returns {@code file} in a state that no writer can resume. */
  public Inode.Builder revokeResumption(Inode.Builder file) {
    return isEnabled() ? file.setWriter(NOT_RESUMABLE) : file;
  }

  private static boolean mayResume(Inode file, WriterClaim claim) {
    WriterRecord record = file.getWriter();
    return switch (record.getProofCase()) {
      case WRITER_ID -> record.getWriterId().equals(claim.getWriterId());
      case MIN_RESUME_OFFSET ->
          claim.getWriterId().isEmpty() && claim.getResumeOffset() >= record.getMinResumeOffset();
      // A writer that opened its file below FEATURE_LEVEL must survive the finalization.
      case PROOF_NOT_SET -> !file.hasWriter();
    };
  }

  private static WriterRecord createRecord(WriterClaim claim, long minResumeOffset) {
    return claim.getWriterId().isEmpty()
        ? WriterRecord.newBuilder().setMinResumeOffset(minResumeOffset).build()
        : WriterRecord.newBuilder().setWriterId(claim.getWriterId()).build();
  }

  private void storeRecord(DirectoryEntry entry, WriterRecord record) {
    Inode file = entry.inode();
    if (isEnabled() && !(file.hasWriter() && file.getWriter().equals(record))) {
      namespace.updateInode(entry, file.toBuilder().setWriter(record).build());
    }
  }

  private boolean isEnabled() {
    return counters.getFeatureLevel() >= FEATURE_LEVEL;
  }
}
