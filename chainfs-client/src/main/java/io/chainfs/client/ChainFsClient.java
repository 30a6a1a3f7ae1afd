package io.chainfs.client;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.error.CursorExpiredException;
import io.chainfs.client.error.Errors;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ObjectAttributes;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster, with its own identity, leases and connections. It is thread-safe and
 * cheap, because all clients of a JVM share their threads.
 *
 * <p>Paths are absolute. Namespace operations are linearizable, durable and applied once. Errors
 * are {@link ChainFsException}s, with subclasses in {@code io.chainfs.client.error}. An interrupt
 * ends a call with {@link java.io.InterruptedIOException}.
 */
public final class ChainFsClient implements Closeable {
  private static final int DEFAULT_DIRECTORY_MODE = 0755;

  private final EventLoop loop;
  private final String uri;
  private final Settings settings;
  private final AsyncClient client;
  private final Duration metadataTimeout;
  private final AtomicInteger knownFeatureLevel;
  private final List<Precondition> preconditions;
  private final boolean view;

  private ChainFsClient(String uri, PinnedNetwork network, Settings settings) {
    this.uri = uri;
    this.settings = settings;
    loop = network.getEventLoop();
    client = ClientRuntime.getInstance().createClient(network, settings);
    metadataTimeout = settings.get(ClientSettings.METADATA_TIMEOUT);
    knownFeatureLevel = new AtomicInteger();
    preconditions = List.of();
    view = false;
  }

  private ChainFsClient(ChainFsClient parent, List<Precondition> preconditions) {
    this.preconditions = preconditions;
    uri = parent.uri;
    settings = parent.settings;
    loop = parent.loop;
    client = parent.client.withPreconditions(preconditions);
    metadataTimeout = parent.metadataTimeout;
    knownFeatureLevel = parent.knownFeatureLevel;
    view = true;
  }

  public static ChainFsClient connect(String uri) throws IOException {
    return connect(uri, Map.of());
  }

  public static ChainFsClient connect(URI uri) throws IOException {
    return connect(uri, Map.of());
  }

  public static ChainFsClient connect(URI uri, Map<String, String> settings) throws IOException {
    return connect(uri.toString(), settings);
  }

  /**
   * Creates a client without blocking. It discovers the metadata members in the background.
   *
   * @param uri {@code chainfs://host:port} of any metadata member, or {@code chainfs://name} with a
   *     logical name; a path is ignored
   * @param settings values for the keys of {@link ClientSettings}
   */
  public static ChainFsClient connect(String uri, Map<String, String> settings) throws IOException {
    try {
      Settings parsedSettings =
          ClientSettings.applyClusterSettings(uri, ClientSettings.parseSettings(settings));
      ClusterLocator cluster = ClientSettings.locateCluster(uri, parsedSettings);
      Network network = ClientRuntime.getInstance().createNetwork(parsedSettings);
      return new ChainFsClient(uri, new PinnedNetwork(network, cluster), parsedSettings);
    } catch (ConfigurationException e) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, requireNonNull(e.getMessage()), e);
    }
  }

  /**
   * Creates an independent client of the same cluster, which starts with the metadata members that
   * this one has discovered.
   */
  public ChainFsClient createSibling(Map<String, String> settings) throws IOException {
    try {
      Settings parsedSettings =
          ClientSettings.applyClusterSettings(uri, ClientSettings.parseSettings(settings));
      Network network = ClientRuntime.getInstance().createNetwork(parsedSettings);
      return new ChainFsClient(
          uri,
          LoopCalls.call(
              loop,
              metadataTimeout,
              () -> CompletableFuture.completedFuture(client.confineNetwork(network))),
          parsedSettings);
    } catch (ConfigurationException e) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, requireNonNull(e.getMessage()), e);
    }
  }

  /**
   * Returns the subject that this process presents with {@code settings}: that of the newest valid
   * certificate in {@code tls.directory}, if that is set.
   */
  public static Optional<String> findCertificateSubject(Map<String, String> settings)
      throws IOException {
    try {
      return ClientRuntime.getInstance()
          .findCertificateSubject(ClientSettings.parseSettings(settings));
    } catch (ConfigurationException e) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, requireNonNull(e.getMessage()), e);
    }
  }

  /**
   * Returns a view of this client whose mutations fail with {@code PRECONDITION_FAILED}, and change
   * nothing, unless up to eight conditions hold at their commit. {@link #createStaged} checks them
   * at its start and again at its publication. So does {@link #appendStaged}, except that its lease
   * takes the place of the conditions on its own path. Reads, and the writes of an opened stream,
   * ignore them. The view ends with this client, and its own {@link #close} does nothing. Needs
   * feature level 5.
   */
  public ChainFsClient withPreconditions(Precondition... conditions) throws IOException {
    List<Precondition> combined = new ArrayList<>(preconditions);
    for (Precondition condition : conditions) {
      PathArguments.checkEncoding(condition.path());
      combined.add(condition);
    }
    // A lower level would ignore the conditions.
    checkFeatureLevel(5);
    return new ChainFsClient(this, combined);
  }

  /** Creates a file and its missing ancestors. Refuses an existing path. */
  public ChainFsOutputStream create(String path) throws IOException {
    return create(path, CreateOptions.DEFAULT);
  }

  public ChainFsOutputStream create(String path, CreateOptions options) throws IOException {
    PathArguments.checkNewPath(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(client, scope -> scope.create(path, options), FileWriter::close));
  }

  /**
   * Starts a file that is created or replaced atomically, with the checks of {@link #create}. While
   * it is staged, a creation of {@code path} without overwrite is refused. Only the bytes beyond
   * the length of the replaced file need quota, unless an older staged file also replaces it.
   */
  public StagedFile createStaged(String path, CreateOptions options) throws IOException {
    PathArguments.checkNewPath(path);
    return LeasedStagedFile.create(loop, client, path, scope -> scope.createStaged(path, options));
  }

  /**
   * Starts an atomic append to a closed file, which gains all bytes when they are published, or
   * none. Meanwhile the file refuses other writers and edits with {@code LEASE_HELD}, and {@link
   * #recoverLease} discards the append. The stream's lengths start at 0. Needs feature level 5.
   */
  public StagedFile appendStaged(String path) throws IOException {
    PathArguments.checkEncoding(path);
    // The lease excludes other changes of the target, and the publication follows its rename.
    return LeasedStagedFile.create(
        loop, client, client.withoutPreconditionsOn(path), path, scope -> scope.appendStaged(path));
  }

  /** Takes the lease of a closed file and continues it in a new block. */
  public ChainFsOutputStream append(String path) throws IOException {
    return startAppend(path).getOutput();
  }

  /** Like {@link #append}, for a caller that may have to abandon the stream. */
  public AbandonableAppend startAppend(String path) throws IOException {
    PathArguments.checkEncoding(path);
    return new AbandonableAppend(
        loop,
        client,
        LoopCalls.callCancelable(client, scope -> scope.append(path), FileWriter::close));
  }

  /**
   * Appends to a closed file or creates an absent one, so that {@link #resume} can continue it.
   *
   * @param writerId a new random ID, or null for a writer that never resumes
   */
  public ChainFsOutputStream openResumable(String path, @Nullable UUID writerId)
      throws IOException {
    PathArguments.checkNewPath(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                new ResumableWriters(scope, metadataTimeout)
                    .openFile(path, Objects.toString(writerId, "")),
            FileWriter::close));
  }

  /** Like {@link #create}, so that {@link #resume} can continue the file. */
  public ChainFsOutputStream createResumable(String path, CreateOptions options, UUID writerId)
      throws IOException {
    PathArguments.checkNewPath(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                new ResumableWriters(scope, metadataTimeout)
                    .createFile(path, options, writerId.toString()),
            FileWriter::close));
  }

  /** Like {@link #append}, so that {@link #resume} can continue the file. */
  public ChainFsOutputStream appendResumable(String path, UUID writerId) throws IOException {
    PathArguments.checkEncoding(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                new ResumableWriters(scope, metadataTimeout).appendFile(path, writerId.toString()),
            FileWriter::close));
  }

  /** Returns a number that orders {@link #takeOver} against the writers that open a file later. */
  public long getLastStamp() throws IOException {
    return getAdmin()
        .callLeader(NamespaceMethods.GET_STATE_VERSION, Empty.getDefaultInstance())
        .getLastStamp();
  }

  /**
   * Like {@link #recoverLease} and then {@link #openResumable}, but fails with {@code
   * PRECONDITION_FAILED} instead of fencing a writer that started after {@link #getLastStamp} had
   * returned {@code maxStamp}. Needs feature level 5.
   */
  public ChainFsOutputStream takeOver(String path, @Nullable UUID writerId, long maxStamp)
      throws IOException {
    PathArguments.checkNewPath(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                new ResumableWriters(scope, metadataTimeout)
                    .takeOverFile(path, Objects.toString(writerId, ""), maxStamp),
            FileWriter::close));
  }

  /**
   * Continues a file of {@link #openResumable} at its end, and fences that writer's earlier stream.
   * Fails with {@code LEASE_LOST} if any other recovery, writer or edit has intervened. A refused
   * call fences nobody.
   *
   * @param offset a length that a flush of this writer has returned, or at which it started
   */
  public ChainFsOutputStream resume(String path, UUID writerId, long offset) throws IOException {
    PathArguments.checkEncoding(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                new ResumableWriters(scope, metadataTimeout)
                    .resumeFile(path, writerId.toString(), offset),
            unclaimed -> {
              unclaimed.markSuspending();
              unclaimed.close();
            }));
  }

  /** Opens a file with a length that covers every flush that returned before this call. */
  public ChainFsInputStream open(String path) throws IOException {
    PathArguments.checkEncoding(path);
    return new ChainFsInputStream(
        loop, LoopCalls.callCancelable(client, scope -> scope.open(path)));
  }

  /**
   * Opens the file with the ID of an earlier stream or status, also after a rename. Another user's
   * file below a directory that this user cannot list needs {@link #open(FileHandle)}.
   */
  public ChainFsInputStream open(long fileId) throws IOException {
    return open(new FileHandle(fileId, ""));
  }

  /** Opens the current content of the handle's file, also after a rename. */
  public ChainFsInputStream open(FileHandle handle) throws IOException {
    return new ChainFsInputStream(
        loop, LoopCalls.callCancelable(client, scope -> scope.open(handle)));
  }

  /** Returns a status, in which an open file has at least its flushed length. */
  public FileStatus getStatus(String path) throws IOException {
    return getStatus(path, LengthMode.FLUSHED);
  }

  public FileStatus getStatus(String path, LengthMode lengthMode) throws IOException {
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(client, scope -> scope.getStatus(path, lengthMode));
  }

  /**
   * Returns a status of the same file whose length is not a lower bound. If that of {@code status}
   * is one, asks the storage nodes again for up to {@code client.read.timeout}.
   *
   * @throws PathNotFoundException if the file is no longer at its path
   */
  public FileStatus resolveLength(FileStatus status) throws IOException {
    if (!status.lengthIsLowerBound()) {
      return status;
    }
    FileStatus current = getStatus(status.path());
    if (current.fileId() != status.fileId()) {
      throw Errors.createTypedException(
          new ChainFsException(
              ErrorCode.FILE_NOT_FOUND,
              "fileId=%d is no longer at %s".formatted(status.fileId(), status.path())));
    }
    if (current.lengthIsLowerBound()) {
      throw Errors.createTypedException(
          new ChainFsException(
              ErrorCode.PERMISSION_DENIED,
              "below featureLevel=3, the length of an open file needs read access: "
                  + status.path()));
    }
    return current;
  }

  /** Returns the entries of all pages of a directory. */
  public List<FileStatus> listDirectory(String path) throws IOException {
    DirectoryPage page = listDirectory(path, "", 0);
    List<FileStatus> entries = new ArrayList<>(page.entries());
    while (page.hasMore()) {
      page = listNextPage(path, page, LengthMode.FLUSHED);
      entries.addAll(page.entries());
    }
    return entries;
  }

  public DirectoryPage listDirectory(String path, String startAfter, int limit) throws IOException {
    return listDirectory(path, startAfter, limit, LengthMode.FLUSHED);
  }

  /**
   * Returns one page of a directory.
   *
   * @param startAfter a name, or an empty string for the first page
   * @param limit the most entries to return; 0 selects the maximum of 1,000
   */
  public DirectoryPage listDirectory(
      String path, String startAfter, int limit, LengthMode lengthMode) throws IOException {
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(
        client, scope -> scope.listDirectory(path, startAfter, limit, lengthMode));
  }

  /**
   * Returns the page that follows {@code previous} in the same directory.
   *
   * @throws PathNotFoundException if that directory is no longer at {@code path}
   */
  public DirectoryPage listNextPage(String path, DirectoryPage previous, LengthMode lengthMode)
      throws IOException {
    DirectoryPage page = listDirectory(path, previous.nextStartAfter(), 0, lengthMode);
    // A new cursor belongs to no directory yet.
    if (previous.directoryId() != 0 && page.directoryId() != previous.directoryId()) {
      throw Errors.createTypedException(
          new ChainFsException(
              ErrorCode.FILE_NOT_FOUND, path + " was replaced during its listing"));
    }
    return page;
  }

  /** Watches an existing directory or file from now on. Needs feature level 5. */
  public ChainFsWatch watch(String path) throws IOException {
    return ChainFsWatch.open(client, WatchRequest.newBuilder().setPath(path).build());
  }

  /**
   * Watches a path, which need not exist, from the cursor of any event, watch or directory page.
   *
   * @throws io.chainfs.client.error.CursorExpiredException if the events after {@code cursor} are
   *     no longer stored
   */
  public ChainFsWatch watch(String path, String cursor) throws IOException {
    return watch(path, cursor, /* reportAppends= */ false);
  }

  /** With {@code reportAppends}, the watch also delivers {@link WatchEvent.Type#APPEND}. */
  public ChainFsWatch watch(String path, String cursor, boolean reportAppends) throws IOException {
    if (cursor.isEmpty()) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the cursor is empty");
    }
    return ChainFsWatch.open(
        client,
        WatchRequest.newBuilder()
            .setPath(path)
            .setCursor(cursor)
            .setReportAppends(reportAppends)
            .build());
  }

  /**
   * Follows every file below a directory, which may be absent if {@code position} has a cursor.
   * Needs feature level 5.
   */
  public DirectoryFollower followDirectory(String path, DirectoryPosition position)
      throws IOException {
    String cursor = position.getWatchCursor();
    DirectoryPosition start = position;
    // These calls report what would otherwise look like an empty directory.
    try (ChainFsWatch watch = cursor.isEmpty() ? watch(path) : watch(path, cursor)) {
      if (cursor.isEmpty() && position.getFiles().isEmpty()) {
        start = DirectoryPosition.startAtCursor(watch.getCursor());
      }
      listDirectory(path, "", 1, LengthMode.SEALED);
    } catch (PathNotFoundException | CursorExpiredException e) {
      if (cursor.isEmpty()) {
        throw e;
      }
    }
    return client.followDirectory(
        path.replaceAll("/+", "/").replaceFirst("(?s)(.)/\\z", "$1"), start);
  }

  /** Returns a cursor that selects all changes after this call, for a watch of any path. */
  public String getWatchCursor() throws IOException {
    return LoopCalls.callCancelable(
            client, scope -> scope.pollEvents(WatchRequest.getDefaultInstance()))
        .getCursor();
  }

  /** Creates a directory and its missing ancestors. An existing directory is not an error. */
  public void createDirectories(String path) throws IOException {
    createDirectories(path, DEFAULT_DIRECTORY_MODE);
  }

  public void createDirectories(String path, int mode) throws IOException {
    PathArguments.checkNewPath(path);
    LoopCalls.callCancelable(client, scope -> scope.createDirectories(path, mode));
  }

  /** Creates a directory whose parent exists, and refuses an existing path. */
  public void createDirectory(String path, int mode) throws IOException {
    PathArguments.checkNewPath(path);
    LoopCalls.callCancelable(
        client, scope -> scope.createDirectories(path, mode, /* exclusive= */ true));
  }

  /** Renames atomically. {@code destination} is the new path itself, and must not exist. */
  public void rename(String source, String destination) throws IOException {
    rename(source, destination, false);
  }

  /** With {@code overwrite}, a file replaces a closed file, and a directory an empty directory. */
  public void rename(String source, String destination, boolean overwrite) throws IOException {
    PathArguments.checkEncoding(source);
    PathArguments.checkNewPath(destination);
    LoopCalls.callCancelable(client, scope -> scope.rename(source, destination, overwrite));
  }

  /** Deletes a file or an empty directory. */
  public void delete(String path) throws IOException {
    delete(path, false);
  }

  /** Deletes atomically, and fences the writers of open files. */
  public void delete(String path, boolean recursive) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.delete(path, recursive));
  }

  /**
   * Shortens a closed file atomically. A stream that opened it earlier returns only the earlier
   * content, or fails with {@code FILE_TRUNCATED}.
   */
  public void truncate(String path, long length) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.truncate(path, length));
  }

  /** Fails with {@code UNSUPPORTED_VERSION} if the cluster has not committed {@code minLevel}. */
  public void checkFeatureLevel(int minLevel) throws IOException {
    if (knownFeatureLevel.get() >= minLevel) {
      return;
    }
    int level =
        getAdmin()
            .callLeader(NamespaceMethods.GET_STATE_VERSION, Empty.getDefaultInstance())
            .getFeatureLevel();
    knownFeatureLevel.set(level);
    if (level < minLevel) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "featureLevel=%d is below %d; run 'chainfs admin upgrade --finalize'"
              .formatted(level, minLevel));
    }
  }

  /**
   * Appends {@code sources} to {@code target} and removes them, atomically and without copying
   * data. All files must be closed.
   */
  public void concat(String target, List<String> sources) throws IOException {
    List<String> sourcePaths = List.copyOf(sources);
    PathArguments.checkEncoding(target);
    for (String source : sourcePaths) {
      PathArguments.checkEncoding(source);
    }
    LoopCalls.callCancelable(client, scope -> scope.concat(target, sourcePaths));
  }

  /**
   * Returns the totals of a path without open blocks. The cost does not depend on the size of the
   * tree.
   */
  public DirectoryUsage getUsage(String path) throws IOException {
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(client, scope -> scope.getUsage(path));
  }

  /**
   * With {@link LengthMode#FLUSHED}, includes the flushed bytes of open files, and fails if the
   * length of one is unknown.
   */
  public DirectoryUsage getUsage(String path, LengthMode lengthMode) throws IOException {
    if (lengthMode == LengthMode.SEALED) {
      return getUsage(path);
    }
    Optional<DirectoryUsage> usage = findFlushedUsage(path, /* awaitLengths= */ true);
    return usage.isPresent() ? usage.get() : new UsageWalk(this).readUsage(path);
  }

  /**
   * Returns the totals with the flushed bytes of open files, at a cost that depends only on the
   * number of those files. The result is empty if a listing is needed instead: a length is not
   * available at once, or there are over 16,384 open files.
   */
  public Optional<DirectoryUsage> findFlushedUsage(String path) throws IOException {
    return findFlushedUsage(path, /* awaitLengths= */ false);
  }

  private Optional<DirectoryUsage> findFlushedUsage(String path, boolean awaitLengths)
      throws IOException {
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(client, scope -> scope.findFlushedUsage(path, awaitLengths));
  }

  /** Replaces both limits of a directory. Needs the role {@code ADMIN}. */
  public void setQuota(String path, Quota quota) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.setQuota(path, quota));
  }

  /**
   * Replaces a directory's policy, or removes it if {@code policy} is null. Needs the role {@code
   * ADMIN}.
   */
  public void setRetention(String path, @Nullable RetentionPolicy policy) throws IOException {
    PathArguments.checkEncoding(path);
    LoopCalls.callCancelable(client, scope -> scope.setRetention(path, policy));
  }

  public ChainFsSnapshots getSnapshots() {
    return new ChainFsSnapshots(client);
  }

  public ChainFsTrash getTrash() {
    return new ChainFsTrash(loop, client);
  }

  /** Not part of the API. */
  public LeaseControl getLeaseControl() {
    return new LeaseControl(client);
  }

  /** Returns the subject of this client's certificate, if it uses TLS. Not part of the API. */
  public Optional<String> findSubject() {
    String delegatedSubject = settings.get(TransportSettings.DELEGATED_SUBJECT);
    return delegatedSubject.isEmpty()
        ? ClientRuntime.getInstance().findCertificateSubject(settings)
        : Optional.of(delegatedSubject);
  }

  /** Not part of the API. */
  public ChainFsObjects getObjects() {
    return new ChainFsObjects(client);
  }

  public void setMode(String path, int mode) throws IOException {
    setAttributes(path, new FileAttributes(null, null, mode, null, null, null));
  }

  /** A null argument leaves its attribute unchanged. */
  public void setOwner(String path, @Nullable String owner, @Nullable String group)
      throws IOException {
    setAttributes(path, new FileAttributes(owner, group, null, null, null, null));
  }

  /** A null argument leaves its attribute unchanged. */
  public void setTimes(
      String path, @Nullable Instant modificationTime, @Nullable Instant accessTime)
      throws IOException {
    setAttributes(path, new FileAttributes(null, null, null, modificationTime, accessTime, null));
  }

  /** Sets several attributes atomically. An origin tag and headers need feature level 5. */
  public void setAttributes(String path, FileAttributes attributes) throws IOException {
    PathArguments.checkEncoding(path);
    SetAttributesRequest.Builder request = SetAttributesRequest.newBuilder().setPath(path);
    Optional.ofNullable(attributes.owner()).ifPresent(request::setOwner);
    Optional.ofNullable(attributes.group()).ifPresent(request::setGroup);
    Optional.ofNullable(attributes.mode()).ifPresent(request::setMode);
    Optional.ofNullable(attributes.modificationTime())
        .map(Instant::toEpochMilli)
        .ifPresent(request::setModificationTimeMillis);
    Optional.ofNullable(attributes.accessTime())
        .map(Instant::toEpochMilli)
        .ifPresent(request::setAccessTimeMillis);
    Optional.ofNullable(attributes.originTag()).ifPresent(request::setOriginTag);
    if (attributes.originId() != null) {
      checkFeatureLevel(6);
      request.setOriginId(attributes.originId());
    }
    Map<String, String> headers = attributes.objectHeaders();
    if (headers != null) {
      ObjectAttributes.Builder object = request.getObjectBuilder();
      headers.forEach((name, value) -> object.addHeadersBuilder().setName(name).setValue(value));
    }
    if (request.hasOriginTag() || request.hasObject()) {
      checkFeatureLevel(5);
    }
    LoopCalls.callCancelable(client, scope -> scope.setAttributes(request.build()));
  }

  public List<BlockLocation> getBlockLocations(String path) throws IOException {
    return getBlockLocations(path, 0, Long.MAX_VALUE);
  }

  /** Returns the sealed and open blocks that have bytes in a range of the file. */
  public List<BlockLocation> getBlockLocations(String path, long offset, long length)
      throws IOException {
    if (offset < 0 || length < 0) {
      throw new IllegalArgumentException(
          "offset=%d and length=%d must not be negative".formatted(offset, length));
    }
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(client, scope -> scope.getBlockLocations(path, offset, length));
  }

  /**
   * Returns the blocks of each of {@code files}, up to the length in its status, without a call to
   * a storage node. A directory, a deleted file and an unreadable file have none.
   */
  public List<List<BlockLocation>> getBlockLocations(List<FileStatus> files) throws IOException {
    List<FileStatus> statuses = List.copyOf(files);
    return LoopCalls.callCancelable(client, scope -> scope.getBlockLocations(statuses));
  }

  /**
   * Fences the file's writer, even a live one, and returns once the file is closed with every
   * flushed byte. Fails if the recovery is still pending after {@code client.metadata.timeout}.
   */
  public void recoverLease(String path) throws IOException {
    LeaseRecoveryStatus status = recoverLease(path, metadataTimeout);
    if (!status.closed()) {
      throw Errors.createTypedException(status.createTimeoutError(path, metadataTimeout));
    }
  }

  /** Starts or joins a lease recovery, which continues if it outlasts {@code timeout}. */
  public LeaseRecoveryStatus recoverLease(String path, Duration timeout) throws IOException {
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(
        client, scope -> scope.recoverLease(path, LoopCalls.clampTimeout(timeout)));
  }

  /**
   * Returns the CRC32C of a file. The storage nodes read and verify it; no content is transferred.
   */
  public FileChecksum getChecksum(String path) throws IOException {
    return getChecksum(path, Long.MAX_VALUE);
  }

  /** Returns the CRC32C of the first {@code maxLength} bytes, or of all if there are fewer. */
  public FileChecksum getChecksum(String path, long maxLength) throws IOException {
    if (maxLength < 0) {
      throw new IllegalArgumentException("maxLength=%d must not be negative".formatted(maxLength));
    }
    PathArguments.checkEncoding(path);
    return LoopCalls.callCancelable(client, scope -> scope.getChecksum(path, maxLength));
  }

  /** Sets a listener for this client's pipeline recoveries. It runs on the event loop. */
  public void setRecoveryListener(Consumer<PipelineRecovery> listener) {
    client.setRecoveryListener(listener);
  }

  /** Returns this client's flush latencies and recoveries so far. Never blocks. */
  public ClientMetrics getMetrics() {
    return client.getMetrics();
  }

  public ChainFsAdmin getAdmin() {
    return new ChainFsAdmin(loop, client);
  }

  /** Closes the connections and aborts the output streams that are still open. Never blocks. */
  @Override
  public void close() {
    if (!view) {
      loop.execute(client::close);
    }
  }
}
