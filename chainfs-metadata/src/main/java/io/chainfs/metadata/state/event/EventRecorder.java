package io.chainfs.metadata.state.event;

import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static io.chainfs.protocol.message.EventType.EVENT_DELETE;
import static io.chainfs.protocol.message.EventType.EVENT_PERMISSIONS;
import static io.chainfs.protocol.message.EventType.EVENT_RENAME;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.RestrictedDirectory;
import io.chainfs.metadata.state.lease.LeaseTable;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.NamespaceEvent;
import java.util.ArrayList;
import java.util.List;

/** Turns the commands' changes of the live tree into events. See journal/watches.md. */
public record EventRecorder(
    EventLog log,
    DeferredCloses deferredCloses,
    Namespace namespace,
    LeaseTable leases,
    Counters counters) {
  private static final int PUBLIC_LISTING_MODE = 0555;
  private static final int PUBLIC_READING_MODE = 0444;

  /**
   * Runs after the change. A suspended file is not complete, so its {@code EVENT_CLOSE} is deferred
   * until its writer can no longer resume. Followers get an {@code EVENT_APPEND} meanwhile.
   */
  public void recordChange(EventType type, long fileId, long timeMillis) {
    if (defersCloses() && (type == EVENT_CLOSE || type == EVENT_APPEND)) {
      deferredCloses.removeFile(fileId);
    }
    boolean deferred = type == EVENT_CLOSE && defersCloses() && deferSuspendedClose(fileId);
    addEvent(deferred ? EVENT_APPEND : type, fileId, timeMillis);
  }

  /** Runs after an atomic append to the file has started. */
  public void recordAppendStart(long fileId, long timeMillis) {
    if (defersCloses()) {
      addEvent(EVENT_APPEND, fileId, timeMillis);
    }
  }

  /** Runs after an atomic append to the file was discarded. */
  public void recordAppendDiscard(long fileId) {
    if (defersCloses() && !deferSuspendedClose(fileId)) {
      deferredCloses.storeFile(fileId, counters.getElapsedMillis());
    }
  }

  /** Runs after the file's writer has lost its right to resume. */
  public void recordRevocation(long fileId) {
    if (deferredCloses.containsFile(fileId)) {
      deferredCloses.storeFile(fileId, counters.getElapsedMillis());
    }
  }

  /** Records up to {@code limit} deferred events. A new writer's end has its own event. */
  public void recordDueCloses(int limit, long timeMillis) {
    for (long fileId : deferredCloses.listDueFileIds(limit)) {
      deferredCloses.removeFile(fileId);
      if (leases.findWriter(fileId) == null) {
        addEvent(EVENT_CLOSE, fileId, timeMillis);
      }
    }
  }

  /** Returns false if the file is not suspended. */
  private boolean deferSuspendedClose(long fileId) {
    DirectoryEntry entry = namespace.findEntry(fileId);
    if (entry == null || !counters.isSuspended(entry.inode())) {
      return false;
    }
    deferredCloses.storeFile(fileId, entry.inode().getWriterOrigin().getResumeDeadlineMillis() + 1);
    return true;
  }

  private boolean defersCloses() {
    return counters.getFeatureLevel().protectsSuspendedFiles();
  }

  /** A staged file or one in the trash has no path, and so no event. */
  private void addEvent(EventType type, long fileId, long timeMillis) {
    ResolvedPath resolved = isEnabled() ? namespace.findPath(fileId) : null;
    if (resolved != null && !resolved.isInTrash()) {
      log.addRecord(createRecord(type, resolved, timeMillis));
    }
  }

  /** Like {@link #recordChange} for a new directory of the live tree, without a lookup. */
  public void recordDirectory(ResolvedPath created, long timeMillis) {
    if (isEnabled()) {
      log.addRecord(createRecord(EVENT_CREATE, created, timeMillis));
    }
  }

  public void recordDeletion(ResolvedPath deleted, long timeMillis) {
    if (isEnabled()) {
      log.addRecord(createRecord(EVENT_DELETE, deleted, timeMillis));
    }
  }

  /** Runs after the entry at {@code source} has moved. */
  public void recordRename(ResolvedPath source, long timeMillis) {
    if (isEnabled()) {
      ResolvedPath destination =
          requireNonNull(namespace.findPath(source.getLastEntry().getFileId()));
      EventRecord.Builder record = createRecord(EVENT_RENAME, source, timeMillis);
      record.getEventBuilder().setDestination(destination.path().toString());
      log.addRecord(record.addAllDestinationRestrictions(listRestrictions(destination)));
    }
  }

  /** Runs after the entry has left the trash. */
  public void recordRestore(long fileId, long timeMillis) {
    if (isEnabled()) {
      EventRecord.Builder record =
          createRecord(EVENT_CREATE, requireNonNull(namespace.findPath(fileId)), timeMillis);
      record.getEventBuilder().setMoved(true);
      log.addRecord(record);
    }
  }

  /**
   * Records a change of attributes only if it can give some user access, or hide a directory.
   *
   * @param resolved has the entry before the change
   */
  public void recordPermissions(ResolvedPath resolved, Inode changed, long timeMillis) {
    Inode previous = extractPermissions(resolved.getLastEntry().inode());
    int publicMode = changed.getDirectory() ? PUBLIC_LISTING_MODE : PUBLIC_READING_MODE;
    boolean hidesDirectory =
        changed.getDirectory()
            && (changed.getMode() & publicMode) != publicMode
            && counters.getFeatureLevel().recordsDenials();
    if (isEnabled()
        && ((previous.getMode() & publicMode) != publicMode || hidesDirectory)
        && !previous.equals(extractPermissions(changed))) {
      log.addRecord(
          createRecord(EVENT_PERMISSIONS, resolved, timeMillis).setPreviousPermissions(previous));
    }
  }

  private static Inode extractPermissions(Inode inode) {
    return Inode.newBuilder()
        .setMode(inode.getMode())
        .setOwner(inode.getOwner())
        .setGroup(inode.getGroup())
        .build();
  }

  private boolean isEnabled() {
    return counters.getFeatureLevel().recordsEvents();
  }

  private EventRecord.Builder createRecord(EventType type, ResolvedPath resolved, long timeMillis) {
    Inode inode = resolved.getLastEntry().inode();
    boolean closed = !inode.getDirectory() && !leases.isOpen(inode.getFileId());
    boolean closePending =
        defersCloses()
            && (leases.findWriter(inode.getFileId()) != null
                || deferredCloses.containsFile(inode.getFileId()));
    return EventRecord.newBuilder()
        .setEvent(
            NamespaceEvent.newBuilder()
                .setType(type)
                .setPath(resolved.path().toString())
                .setFileId(inode.getFileId())
                .setDirectory(inode.getDirectory())
                .setLength(inode.getSealedLength())
                .setTruncationCount(counters.getTruncationCount(inode))
                .setSuspended(closed && counters.isSuspended(inode))
                .setTimeMillis(timeMillis))
        .setClosed(closed && !closePending)
        .addAllPathRestrictions(listRestrictions(resolved));
  }

  /** Of directories with equal permissions, the deepest one needs the most access. */
  private static List<RestrictedDirectory> listRestrictions(ResolvedPath resolved) {
    List<RestrictedDirectory> restrictions = new ArrayList<>();
    for (int depth = resolved.getExistingDepth() - 1; depth >= 0; depth--) {
      Inode directory = resolved.entries().get(depth).inode();
      if ((directory.getMode() & PUBLIC_LISTING_MODE) == PUBLIC_LISTING_MODE) {
        continue;
      }
      Inode permissions = extractPermissions(directory);
      if (restrictions.stream().noneMatch(deeper -> deeper.getInode().equals(permissions))) {
        restrictions.add(
            RestrictedDirectory.newBuilder().setDepth(depth).setInode(permissions).build());
      }
    }
    return restrictions;
  }
}
