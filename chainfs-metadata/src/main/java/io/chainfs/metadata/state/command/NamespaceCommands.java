package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateCommand;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.message.Staging;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.state.lease.WriterRecords;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.PathLimitValidator;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.RestoreTrashRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;

/** Commands that change the directory tree. Each validates completely before its first write. */
public final class NamespaceCommands {
  static final int DEFAULT_FILE_MODE = 0644;
  private static final int MAX_MODE = 07777;

  /** The owner can always create entries in an implicitly created ancestor. */
  private static final int ANCESTOR_MODE_BITS = 0300;

  /** The deleted parents of a restored entry may have been all that kept it private. */
  private static final int RESTORED_PARENT_MODE = 0700;

  private final Tables tables;
  private final Namespace namespace;
  private final WriterCommands writers;
  private final TrashCommands trash;
  private final Reclaimer reclaimer;

  public NamespaceCommands(
      Tables tables, WriterCommands writers, TrashCommands trash, Reclaimer reclaimer) {
    this.tables = tables;
    this.namespace = tables.namespace;
    this.writers = writers;
    this.trash = trash;
    this.reclaimer = reclaimer;
  }

  public OpenWriterResponse createFile(Command command, long timeMillis) throws ChainFsException {
    CreateCommand create = command.getCreate();
    ResolvedPath resolved = checkCreation(command.getCaller(), create.getRequest());
    if (resolved.exists()) {
      deleteEntry(resolved, timeMillis);
    }
    DirectoryEntry parent = createParents(command.getCaller(), resolved, create, timeMillis);
    Inode file = createFileInode(command.getCaller(), parent, create.getRequest(), timeMillis);
    namespace.linkChild(parent, resolved.path().getLastName(), file, timeMillis);
    OpenWriterResponse writer =
        writers.grantLease(
            command,
            resolved.path(),
            file,
            null,
            create.getStorageIdsList(),
            create.getRequest().getFirstBlockCapacity());
    tables.events.recordChange(EVENT_CREATE, file.getFileId(), timeMillis);
    return writer;
  }

  /** Creates a file without a parent. It is freed if its lease ends before {@link #publishFile}. */
  public OpenWriterResponse createStagedFile(Command command, long timeMillis)
      throws ChainFsException {
    CreateCommand create = command.getCreateStaged();
    boolean trashReplaced = usesTrash(create.getRequest().getTrashReplaced());
    boolean overwrite = trashReplaced || create.getRequest().getOverwrite();
    ResolvedPath resolved =
        checkCreation(
            command.getCaller(), create.getRequest().toBuilder().setOverwrite(overwrite).build());
    boolean defersParents = tables.counters.getFeatureLevel().defersStagedParents();
    DirectoryEntry parent =
        defersParents
            ? resolved.requireAncestor()
            : createParents(command.getCaller(), resolved, create, timeMillis);
    List<String> names = resolved.path().names();
    int nameCount = defersParents ? Math.max(1, countMissingEntries(resolved)) : 1;
    Inode file = createFileInode(command.getCaller(), parent, create.getRequest(), timeMillis);
    namespace.addEntry(DirectoryEntry.createStaged(file));
    Staging staging =
        Staging.newBuilder()
            .setDirectoryId(parent.getFileId())
            .setName(String.join("/", names.subList(names.size() - nameCount, names.size())))
            .setOverwrite(overwrite)
            .setTrashReplaced(trashReplaced)
            .build();
    return writers.grantLease(
        command,
        resolved.path(),
        file,
        staging,
        create.getStorageIdsList(),
        create.getRequest().getFirstBlockCapacity());
  }

  public void publishFile(Caller caller, OpenFile file, PublishRequest request, long timeMillis)
      throws ChainFsException {
    publishFile(caller, file, request, /* forceTrash= */ false, timeMillis);
  }

  /** Repeats the checks of the creation, because the destination may have changed since. */
  void publishFile(
      Caller caller, OpenFile file, PublishRequest request, boolean forceTrash, long timeMillis)
      throws ChainFsException {
    boolean useTrash = forceTrash || file.getStaging().getTrashReplaced();
    Staging staging = file.getStaging();
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    if (!tables.leases.listStagedFiles(resolved).contains(file)) {
      throw new ChainFsException(
          FILE_NOT_FOUND, "the parent directory was moved during the upload: " + resolved.path());
    }
    checkReplacement(caller, resolved, staging.getOverwrite());
    DirectoryEntry ancestor = resolved.requireAncestor();
    Permissions.checkAccess(caller, ancestor.inode(), Permissions.WRITE, resolved.path());
    DirectoryEntry staged = tables.getEntry(file);
    tables.quotas.checkGrowth(
        resolved,
        List.of(),
        staged.inode().getSealedLength() - getFreedLength(resolved, useTrash),
        countMissingEntries(resolved),
        tables.leases.getTree().getUsage(file.getFileId()).reservedBytes());

    Inode.Builder inode =
        tables.counters.recordModification(staged.inode().toBuilder(), timeMillis);
    if (resolved.exists()) {
      Inode replaced = resolved.getLastEntry().inode();
      if (request.getKeepAttributes()) {
        inode
            .setMode(replaced.getMode())
            .setOwner(replaced.getOwner())
            .setGroup(replaced.getGroup());
      }
      removeReplacedEntry(caller, resolved, useTrash, timeMillis);
    }
    tables.leases.removeFile(file.getFileId());
    namespace.removeEntry(staged);
    int parentMode = Permissions.deriveParentMode(ancestor.inode().getMode(), inode.getMode());
    DirectoryEntry parent = createAncestors(caller, resolved, ancestor, parentMode, timeMillis);
    namespace.linkChild(parent, resolved.path().getLastName(), inode.build(), timeMillis);
    tables.snapshots.recordArrival(file.getFileId(), SnapshotScope.getDefaultInstance());
    tables.events.recordChange(EVENT_CREATE, file.getFileId(), timeMillis);
  }

  public void discardFile(Caller caller, DiscardRequest request) throws ChainFsException {
    reclaimer.releaseStagedFile(tables.leases.requireStagedFile(caller, request.getHandle()));
  }

  public OpenWriterResponse appendFile(Command command, long timeMillis) throws ChainFsException {
    if (command.getAppend().hasTruncatedLength()
        && tables.counters.getFeatureLevel().truncatesUnderLease()) {
      return new LeasedTruncations(tables, writers).truncateFile(command, timeMillis);
    }
    AppendCommand append = command.hasResume() ? command.getResume() : command.getAppend();
    ResolvedPath resolved = namespace.resolvePath(command.getCaller(), append.getPath());
    String writerId = tables.writerRecords.acceptWriterId(append.getWriterId());
    if (command.hasResume()) {
      WriterRecords.checkResume(resolved, writerId);
    }
    Inode file = tables.leases.requireClosedFile(command.getCaller(), resolved, Permissions.WRITE);
    if (command.hasResume()) {
      tables.writerRecords.checkDeadline(resolved);
    }
    if (tables.counters.getFeatureLevel().checksMinLength()
        && append.getMinLength() > file.getSealedLength()) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "offset=%d exceeds length=%d of %s",
              append.getMinLength(),
              file.getSealedLength(),
              resolved.path()));
    }
    if (append.hasMaxStamp()) {
      tables.leases.checkNoLaterWriter(resolved, append.getMaxStamp());
    }
    tables.leases.checkCapacity();
    Inode stored =
        Namespace.countAppend(tables.writerRecords.assignWriter(file, writerId), tables.counters);
    if (!stored.equals(file)) {
      namespace.updateInode(resolved.getLastEntry(), stored);
    }
    tables.events.recordChange(EVENT_APPEND, file.getFileId(), timeMillis);
    return writers.grantLease(
        command,
        resolved.path(),
        stored,
        null,
        append.getStorageIdsList(),
        append.getFirstBlockCapacity());
  }

  public void createDirectories(Caller caller, CreateDirectoriesRequest request, long timeMillis)
      throws ChainFsException {
    int mode = request.hasMode() ? checkMode(request.getMode()) : Namespace.DEFAULT_DIRECTORY_MODE;
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    if (request.getExclusive()
        && tables.counters.getFeatureLevel().createsDirectoriesExclusively()) {
      resolved.checkAbsent();
      resolved.requireParent();
    }
    if (resolved.exists() && resolved.getLastEntry().isDirectory()) {
      return;
    }
    resolved.checkAbsent();
    DirectoryEntry ancestor = resolved.requireAncestor();
    Permissions.checkAccess(caller, ancestor.inode(), Permissions.WRITE, resolved.path());
    tables.quotas.checkGrowth(resolved, List.of(), 0, countMissingEntries(resolved));

    DirectoryEntry parent =
        createAncestors(caller, resolved, ancestor, mode | ANCESTOR_MODE_BITS, timeMillis);
    createDirectory(caller, parent, resolved.path().getLastName(), mode, timeMillis);
  }

  public void renamePath(Command command, long timeMillis) throws ChainFsException {
    Caller caller = command.getCaller();
    RenameRequest request = command.getRename();
    ResolvedPath source = namespace.resolvePath(caller, request.getSource());
    ResolvedPath destination = namespace.resolvePath(caller, request.getDestination());
    DirectoryEntry entry = source.requireEntry();
    DirectoryEntry sourceParent = source.checkUnlink(caller);
    if (destination.path().equals(source.path())) {
      return;
    }
    if (entry.isDirectory() && destination.path().startsWith(source.path())) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "cannot move %s into its own subtree: %s",
              source.path(),
              destination.path()));
    }
    boolean trashReplaced = usesTrash(request.getTrashReplaced());
    if (!request.getOverwrite() && !trashReplaced) {
      destination.checkAbsent();
    }
    DirectoryEntry destinationParent = destination.requireParent();
    SnapshotCommands.checkMove(tables, source, destination);
    Permissions.checkAccess(
        caller, destinationParent.inode(), Permissions.WRITE, destination.path());
    // A mount ends an idle lease after LEASE_HELD, so the repeated rename must not fail.
    boolean checksLeaseLast = tables.counters.getFeatureLevel().checksReplacedLeaseLast();
    if (destination.exists()) {
      destination.checkUnlink(caller);
      long releasedBytes = 0;
      if (entry.isDirectory()) {
        destination.requireDirectory();
        destination.checkNoChildren();
        SnapshotCommands.checkDeletion(tables, destination);
      } else if (checksLeaseLast) {
        long replacedId = destination.requireFile().getFileId();
        releasedBytes = tables.leases.getTree().getUsage(replacedId).reservedBytes();
      } else {
        checkComplete(destination);
      }
      long freedLength = getFreedLength(destination, trashReplaced);
      tables.quotas.checkGrowth(destination, List.of(source), -freedLength, -1, releasedBytes);
    } else {
      tables.quotas.checkGrowth(destination, List.of(source), 0, 0);
    }
    new PathLimitValidator(namespace, tables.usage, destination.path())
        .checkMove(entry.inode(), source.path());
    if (tables.counters.getFeatureLevel().protectsFilesFromRetention()
        && !command.getSubtreeChecked()
        && tables.retention.needsPermissionScan(caller, source, destination)) {
      throw Permissions.createDenial(
          caller,
          source.path(),
          "must repeat the rename, because a concurrent call has changed which files it would expire");
    }
    if (checksLeaseLast && destination.exists() && !entry.isDirectory()) {
      checkComplete(destination);
    }

    if (destination.exists()) {
      removeReplacedEntry(caller, destination, trashReplaced, timeMillis);
      // An empty directory can be the destination of staged files.
      tables.leases.getTree().updateParent(destination.getLastEntry().getFileId());
    }
    SnapshotScope sourceScope = tables.snapshots.findScope(entry.getFileId());
    namespace.unlinkChild(sourceParent, entry, timeMillis);
    DirectoryEntry moved =
        namespace.linkChild(
            destinationParent,
            destination.path().getLastName(),
            recordMove(entry.inode(), timeMillis),
            timeMillis);
    tables.snapshots.recordArrival(entry.getFileId(), sourceScope);
    if (tables.leases.getTree().updateParent(entry.getFileId())) {
      tables.unfencedDeletions.recordMovedInode(source);
    }
    tables.leases.attachStagedFiles(moved);
    if (tables.snapshots.containsRoot(entry.getFileId())) {
      tables.snapshots.indexAncestors();
    }
    tables.usage.countMove(source, destination);
    tables.unfencedDeletions.recordMove(source.path(), destination.path());
    tables.events.recordRename(source, timeMillis);
  }

  private void checkComplete(ResolvedPath resolved) throws ChainFsException {
    tables.leases.checkClosed(resolved);
    tables.writerRecords.checkNotSuspended(resolved);
  }

  public CommandResult deletePath(Caller caller, DeleteRequest request, long timeMillis)
      throws ChainFsException {
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    DirectoryEntry entry = resolved.requireEntry();
    resolved.checkUnlink(caller);
    if (!request.getRecursive()) {
      resolved.checkNoChildren();
    }
    SnapshotCommands.checkDeletion(tables, resolved);
    if (request.getRefuseIfWritten() && !entry.isDirectory()) {
      tables.leases.checkClosed(resolved);
      tables.writerRecords.checkNotSuspended(resolved);
    }
    if (tables.leases.getTree().containsInode(entry.getFileId())) {
      tables.unfencedDeletions.addDeletion(entry.getFileId(), resolved.path());
    }
    if (request.getUseTrash()
        || (request.getTrashIfWritten() && containsWriter(tables, entry.inode()))) {
      trash.moveToTrash(resolved, caller.getUser(), /* expired= */ false, timeMillis);
      return CommandResult.getDefaultInstance();
    }
    SnapshotScope scope = tables.unlinkDeletedEntry(resolved, timeMillis);
    if (reclaimer.deferRelease(entry.inode(), scope)) {
      return CommandResult.getDefaultInstance();
    }
    reclaimer.releaseInode(entry.inode(), scope);
    if (!tables.leases.getTree().updateParent(entry.getFileId())) {
      return CommandResult.getDefaultInstance();
    }
    reclaimer.revokeLeases(entry.getFileId());
    return CommandResult.newBuilder().setDeletedFileId(entry.getFileId()).build();
  }

  /** Returns whether a writer is active, suspended or appending at or below {@code inode}. */
  public static boolean containsWriter(Tables tables, Inode inode) {
    return tables.leases.getTree().containsInode(inode.getFileId())
        || tables.counters.isSuspended(inode)
        || (inode.getDirectory()
            && tables.events.deferredCloses().containsSuspendedFile(inode.getFileId()));
  }

  public void restoreEntry(Caller caller, RestoreTrashRequest request, long timeMillis)
      throws ChainFsException {
    FilePath originalPath = FilePath.parse(request.getPath());
    TrashRecord record = tables.trash.requireEntry(caller, originalPath, request.getTrashId());
    boolean guarded = tables.counters.getFeatureLevel().guardsTrashRestores();
    if (guarded && request.getTrashId() == 0) {
      trash.checkNotSuperseded(caller, originalPath, record);
    }
    ResolvedPath source = requireNonNull(namespace.findPath(record.getFileId()));
    Inode inode = source.getLastEntry().inode();
    ResolvedPath destination = namespace.resolvePath(caller, request.getDestination());
    destination.checkAbsent();
    DirectoryEntry ancestor = destination.requireAncestor();
    Permissions.checkAccess(caller, ancestor.inode(), Permissions.WRITE, destination.path());
    SnapshotCommands.checkMove(tables, source, destination);
    tables.quotas.checkGrowth(
        destination, List.of(source), 0, countMissingEntries(destination) - 1);
    new PathLimitValidator(namespace, tables.usage, destination.path())
        .checkMove(inode, originalPath);

    SnapshotScope sourceScope = tables.snapshots.findScope(inode.getFileId());
    tables.trash.removeEntry(record);
    namespace.removeEntry(source.getLastEntry());
    int parentMode =
        guarded
            ? RESTORED_PARENT_MODE
            : Permissions.deriveParentMode(ancestor.inode().getMode(), inode.getMode());
    DirectoryEntry parent = createAncestors(caller, destination, ancestor, parentMode, timeMillis);
    DirectoryEntry restored =
        namespace.linkChild(
            parent, destination.path().getLastName(), recordMove(inode, timeMillis), timeMillis);
    tables.snapshots.recordArrival(inode.getFileId(), sourceScope);
    tables.leases.getTree().updateParent(inode.getFileId());
    tables.leases.attachStagedFiles(restored);
    tables.usage.countMove(source, destination);
    tables.unfencedDeletions.recordMove(originalPath, destination.path());
    tables.events.recordRestore(inode.getFileId(), timeMillis);
  }

  public void setAttributes(Caller caller, SetAttributesRequest request, long timeMillis)
      throws ChainFsException {
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    DirectoryEntry entry = resolved.requireEntry();
    Inode.Builder inode = entry.inode().toBuilder();
    if (request.hasMode()) {
      inode.setMode(checkMode(request.getMode()));
    }
    if (request.hasOwner()) {
      inode.setOwner(Arguments.checkLabel("owner", request.getOwner()));
    }
    if (request.hasGroup()) {
      inode.setGroup(Arguments.checkLabel("group", request.getGroup()));
    }
    if (request.hasModificationTimeMillis()) {
      inode
          .setModificationTimeMillis(request.getModificationTimeMillis())
          .setExplicitModificationTime(tables.counters.recordsFileAges() && !entry.isDirectory());
    }
    if (request.hasAccessTimeMillis()) {
      inode.setAccessTimeMillis(request.getAccessTimeMillis());
    }
    if (request.hasOriginTag() && tables.counters.getFeatureLevel().recordsOriginTags()) {
      inode.setOriginTag(request.getOriginTag());
    }
    if (request.hasOriginId() && tables.counters.getFeatureLevel().recordsOriginIds()) {
      inode.setOriginId(request.getOriginId());
    }
    if (request.hasObject()
        && tables.counters.getFeatureLevel().recordsOriginTags()
        && !entry.isDirectory()
        && (inode.hasObject() || request.getObject().getHeadersCount() > 0)) {
      ObjectCommands.checkSize(request.getObject());
      inode.getObjectBuilder().clearHeaders().addAllHeaders(request.getObject().getHeadersList());
    }
    Permissions.checkSetAttributes(caller, entry.inode(), request, resolved.path());
    if (tables.counters.getFeatureLevel().restrictsExplicitTimes()) {
      Permissions.checkExplicitTimes(
          caller, entry.inode(), inode.build(), resolved.path(), timeMillis);
    }
    // An earlier modification time makes retention delete the file.
    if (tables.counters.getFeatureLevel().protectsFilesFromRetention()
        && !entry.isDirectory()
        && inode.getModificationTimeMillis() < entry.inode().getModificationTimeMillis()
        && tables.retention.findEffectiveRule(resolved) != null) {
      resolved.checkUnlink(caller);
    }
    namespace.updateInode(entry, tables.counters.recordChange(inode.build(), timeMillis));
    tables.events.recordPermissions(resolved, inode.build(), timeMillis);
  }

  private ResolvedPath checkCreation(Caller caller, CreateRequest request) throws ChainFsException {
    checkMode(getFileMode(request));
    Arguments.checkRange(
        "blockSize", request.getBlockSize(), Limits.MIN_BLOCK_BYTES, Limits.MAX_BLOCK_BYTES);
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    checkReplacement(caller, resolved, request.getOverwrite());
    DirectoryEntry ancestor =
        request.getCreateParents() ? resolved.requireAncestor() : resolved.requireParent();
    Permissions.checkAccess(caller, ancestor.inode(), Permissions.WRITE, resolved.path());
    if (!request.getOverwrite()) {
      tables.leases.checkNotStaged(resolved);
    }
    tables.leases.checkCapacity();
    tables.writerRecords.acceptWriterId(request.getWriterId());
    tables.quotas.checkGrowth(resolved, List.of(), 0, countMissingEntries(resolved));
    return resolved;
  }

  void checkReplacement(Caller caller, ResolvedPath resolved, boolean overwrite)
      throws ChainFsException {
    if (!overwrite) {
      resolved.checkAbsent();
    } else if (resolved.exists()) {
      tables.leases.requireClosedFile(caller, resolved, Permissions.WRITE);
      tables.writerRecords.checkNotSuspended(resolved);
      resolved.checkUnlink(caller);
    }
  }

  private DirectoryEntry createParents(
      Caller caller, ResolvedPath resolved, CreateCommand create, long timeMillis)
      throws ChainFsException {
    DirectoryEntry ancestor = resolved.requireAncestor();
    int mode =
        create.getInheritParentMode()
            ? Permissions.deriveParentMode(
                ancestor.inode().getMode(), getFileMode(create.getRequest()))
            : Namespace.DEFAULT_DIRECTORY_MODE;
    return createAncestors(caller, resolved, ancestor, mode, timeMillis);
  }

  private Inode createFileInode(
      Caller caller, DirectoryEntry parent, CreateRequest request, long timeMillis)
      throws ChainFsException {
    Inode file =
        tables.writerRecords.assignWriter(
            createInode(caller, parent, getFileMode(request), timeMillis)
                .setBlockSize(request.getBlockSize())
                .build(),
            tables.writerRecords.acceptWriterId(request.getWriterId()));
    tables.counters.addInodeCount(file, 1);
    return file;
  }

  private Inode recordMove(Inode inode, long timeMillis) {
    Inode changed = tables.counters.recordChange(inode, timeMillis);
    return tables.counters.getFeatureLevel().recordsMoveTimes()
        ? changed.toBuilder().setMoveTimeMillis(timeMillis).build()
        : changed;
  }

  private static int getFileMode(CreateRequest request) {
    return request.hasMode() ? request.getMode() : DEFAULT_FILE_MODE;
  }

  private boolean usesTrash(boolean requested) {
    return requested && tables.counters.getFeatureLevel().trashesReplacedEntries();
  }

  /** Returns the quota that a replacement frees. An entry in the trash still counts. */
  static long getFreedLength(ResolvedPath replaced, boolean useTrash) {
    return replaced.exists() && !useTrash ? replaced.getLastEntry().inode().getSealedLength() : 0;
  }

  void removeReplacedEntry(Caller caller, ResolvedPath replaced, boolean useTrash, long timeMillis)
      throws ChainFsException {
    if (useTrash) {
      trash.moveToTrash(replaced, caller.getUser(), /* expired= */ false, timeMillis);
    } else {
      deleteEntry(replaced, timeMillis);
    }
  }

  static int countMissingEntries(ResolvedPath resolved) {
    return resolved.path().getDepth() - resolved.getExistingDepth();
  }

  private static int checkMode(int mode) throws ChainFsException {
    Arguments.checkRange("mode", mode, 0, MAX_MODE);
    return mode;
  }

  void deleteEntry(ResolvedPath resolved, long timeMillis) throws ChainFsException {
    reclaimer.releaseInode(
        resolved.getLastEntry().inode(), tables.unlinkDeletedEntry(resolved, timeMillis));
  }

  /** Creates the missing directories below {@code ancestor} and returns the path's parent. */
  DirectoryEntry createAncestors(
      Caller caller, ResolvedPath resolved, DirectoryEntry ancestor, int mode, long timeMillis) {
    return createAncestors(caller, resolved, ancestor, depth -> mode, timeMillis);
  }

  DirectoryEntry createAncestors(
      Caller caller,
      ResolvedPath resolved,
      DirectoryEntry ancestor,
      IntUnaryOperator modeByDepth,
      long timeMillis) {
    List<String> names = resolved.path().names();
    if (resolved.getExistingDepth() >= names.size() - 1) {
      return ancestor;
    }
    // Looking up and updating the ancestors of each new directory would take quadratic time.
    List<DirectoryEntry> entries =
        new ArrayList<>(requireNonNull(namespace.findPath(ancestor.getFileId())).entries());
    int existingCount = entries.size();
    DirectoryEntry parent = ancestor;
    for (int index = resolved.getExistingDepth(); index < names.size() - 1; index++) {
      int mode = modeByDepth.applyAsInt(index + 1);
      Inode directory = createDirectoryInode(caller, parent, mode, timeMillis);
      parent = namespace.linkUncountedChild(parent, names.get(index), directory, timeMillis);
      tables.leases.attachStagedFiles(parent);
      entries.add(parent);
      tables.events.recordDirectory(
          new ResolvedPath(new FilePath(names.subList(0, index + 1)), entries), timeMillis);
    }
    tables.usage.addNestedDirectories(entries.subList(existingCount, entries.size()));
    return parent;
  }

  private void createDirectory(
      Caller caller, DirectoryEntry parent, String name, int mode, long timeMillis) {
    Inode directory = createDirectoryInode(caller, parent, mode, timeMillis);
    DirectoryEntry created = namespace.linkChild(parent, name, directory, timeMillis);
    tables.leases.attachStagedFiles(created);
    tables.events.recordChange(EVENT_CREATE, directory.getFileId(), timeMillis);
  }

  private Inode createDirectoryInode(
      Caller caller, DirectoryEntry parent, int mode, long timeMillis) {
    Inode directory = createInode(caller, parent, mode, timeMillis).setDirectory(true).build();
    tables.counters.addInodeCount(directory, 1);
    return directory;
  }

  Inode.Builder createInode(Caller caller, DirectoryEntry parent, int mode, long timeMillis) {
    return Inode.newBuilder()
        .setFileId(tables.counters.issueFileId())
        .setMode(mode)
        .setOwner(caller.getUser())
        .setGroup(parent.inode().getGroup())
        .setModificationTimeMillis(timeMillis)
        .setAccessTimeMillis(timeMillis);
  }
}
