package io.chainfs.metadata.kv;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The metadata state in RocksDB, without a write-ahead log. Only checkpoints are durable: the
 * working directory is rebuilt from one with hard links, and the Raft log replays the rest.
 */
public final class RocksDbStore implements KeyValueStore, AutoCloseable {
  /** Holds the applied index and, since format version 2, the digest. No table uses this key. */
  private static final byte[] APPLIED_INDEX_KEY = {};

  private final Path workingDirectory;
  private final RocksDbOptions options;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final PrefetchPool prefetchPool = new PrefetchPool();
  private final WriteQueue writeQueue = new WriteQueue(this::writeBatch, this::reportFailure);
  private final DigestHistory digests = new DigestHistory();

  /** The tables of the last checkpoint, by name, so that each is checksummed only once. */
  private final Map<String, CheckpointFile> knownTables = new HashMap<>();

  /** Keeps the database open during reads and writes for which the event loop does not wait. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  /** The options of each open snapshot. Closing the database releases them. */
  private final Set<ReadOptions> openSnapshots =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

  private RocksDB database;
  private long digest;
  private volatile long appliedIndex;
  private volatile @Nullable IOException failure;
  private volatile boolean closed;

  private RocksDbStore(Path workingDirectory, RocksDbOptions options, RocksDB database) {
    this.workingDirectory = workingDirectory;
    this.options = options;
    this.database = database;
  }

  /** Creates an empty store and deletes the previous content of {@code workingDirectory}. */
  public static RocksDbStore createEmpty(Path workingDirectory, long cacheBytes)
      throws IOException {
    clearDirectory(workingDirectory);
    RocksDbLibrary.loadLibrary(workingDirectory);
    RocksDbOptions options = new RocksDbOptions(cacheBytes);
    try {
      RocksDB database = RocksDB.open(options.getOptions(), workingDirectory.toString());
      return new RocksDbStore(workingDirectory, options, database);
    } catch (RocksDBException e) {
      options.close();
      throw toIoException(workingDirectory, e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Mutation queued = writeQueue.findMutation(key);
    try {
      return queued == null ? getDatabase().get(key) : queued.value();
    } catch (RocksDBException e) {
      throw toUncheckedException(e);
    }
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    try {
      writeQueue.awaitWrites();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      scanDatabase(getDatabase(), null, startKey, endKey, visitor);
    } catch (RocksDBException e) {
      throw toUncheckedException(e);
    }
  }

  @Override
  public StoreSnapshot createSnapshot() {
    RocksDB current = database;
    return new DatabaseSnapshot(current, writeQueue.runBetweenBatches(() -> openSnapshot(current)));
  }

  @Override
  public void prefetch(List<Runnable> lookups) {
    prefetchPool.runLookups(lookups);
  }

  @Override
  public CompletableFuture<Void> loadKeys(List<byte[]> keys) {
    return prefetchPool.startLookups(
        keys.stream().<Runnable>map(key -> () -> loadKey(key)).toList());
  }

  @Override
  public void write(List<Mutation> mutations, long appliedIndex) {
    // A batch that is no log entry, such as a migration, runs at another index on each member.
    if (digest != DigestHistory.NO_DIGEST && appliedIndex > this.appliedIndex) {
      digest = DigestHistory.computeDigest(digest, appliedIndex, mutations);
    }
    checkOpen();
    List<Mutation> batch = new ArrayList<>(mutations);
    batch.add(
        new Mutation(
            APPLIED_INDEX_KEY,
            ByteBuffer.allocate(2 * Long.BYTES).putLong(appliedIndex).putLong(digest).array()));
    try {
      writeQueue.addBatch(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    digests.recordDigest(appliedIndex, digest);
    this.appliedIndex = appliedIndex;
  }

  public boolean hasDigest() {
    return digest != DigestHistory.NO_DIGEST;
  }

  /** Starts the running digest, unless it runs. All members must call this at one log position. */
  public void startDigest() {
    if (!hasDigest()) {
      digest = 1;
      write(List.of(), appliedIndex);
    }
  }

  public DigestHistory getDigests() {
    return digests;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Returns the error of a failed read or write since the last {@link #loadCheckpoint}. An RPC
   * handler or a future may have absorbed the exception. Thread-safe.
   */
  public @Nullable IOException getFailure() {
    return failure;
  }

  /** Marks the state as unusable for a reason found outside RocksDB. Thread-safe. */
  public void reportFailure(IOException error) {
    failure = error;
  }

  /**
   * Writes a checkpoint that includes every batch written before this call. Any thread may call it;
   * writes continue meanwhile. Returns the files for its manifest.
   */
  public synchronized List<CheckpointFile> createCheckpoint(Path checkpointDirectory)
      throws IOException {
    writeQueue.awaitWrites();
    DurableFiles.deleteTree(checkpointDirectory);
    try (Checkpoint checkpoint = Checkpoint.create(getDatabase())) {
      checkpoint.createCheckpoint(checkpointDirectory.toString());
    } catch (RocksDBException e) {
      throw toIoException(checkpointDirectory, e);
    }
    List<CheckpointFile> files = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(checkpointDirectory)) {
      CheckpointFile known = knownTables.get(file.getFileName().toString());
      files.add(known == null ? CheckpointFiles.describeFile(file) : known);
    }
    setKnownTables(files);
    return files;
  }

  /**
   * Replaces the content with that of a checkpoint on the same file system.
   *
   * @throws CorruptStateException if the checkpoint does not match {@code files}
   */
  public synchronized void loadCheckpoint(Path checkpointDirectory, List<CheckpointFile> files)
      throws IOException {
    CheckpointFiles.verifyFiles(checkpointDirectory, files);
    setKnownTables(files);
    closeDatabase();
    clearDirectory(workingDirectory);
    for (CheckpointFile entry : files) {
      Path file = checkpointDirectory.resolve(entry.getName());
      Path target = workingDirectory.resolve(entry.getName());
      if (CheckpointFiles.isTable(entry)) {
        Files.createLink(target, file);
      } else {
        Files.copy(file, target);
      }
    }
    try {
      database = RocksDB.open(options.getOptions(), workingDirectory.toString());
      closed = false;
      failure = null;
      byte[] value = database.get(APPLIED_INDEX_KEY);
      ByteBuffer position =
          ByteBuffer.wrap(Arrays.copyOf(requireNonNullElse(value, new byte[0]), 2 * Long.BYTES));
      appliedIndex = position.getLong();
      digest = position.getLong();
      digests.clear();
      digests.recordDigest(appliedIndex, digest);
    } catch (RocksDBException e) {
      throw toIoException(checkpointDirectory, e);
    }
  }

  /** Reads every table file and verifies its block checksums. */
  public synchronized void verifyChecksums() throws IOException {
    try {
      getDatabase().verifyChecksum();
    } catch (RocksDBException e) {
      throw toIoException(workingDirectory, e);
    }
  }

  @Override
  public synchronized void close() {
    closeDatabase();
    prefetchPool.close();
    writeQueue.close();
    writeOptions.close();
    options.close();
  }

  private static void scanDatabase(
      RocksDB database,
      @Nullable Snapshot snapshot,
      byte[] startKey,
      byte[] endKey,
      Visitor visitor)
      throws RocksDBException {
    try (Slice upperBound = new Slice(endKey);
        ReadOptions readOptions =
            new ReadOptions().setIterateUpperBound(upperBound).setSnapshot(snapshot);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(startKey.length == 0 ? new byte[1] : startKey);
      while (iterator.isValid() && visitor.visit(iterator.key(), iterator.value())) {
        iterator.next();
      }
      iterator.status();
    }
  }

  /** Returns null if {@code owner} is closed, or lacks a batch whose write has failed. */
  private @Nullable ReadOptions openSnapshot(RocksDB owner) {
    closeLock.readLock().lock();
    try {
      if (!owner.isOwningHandle() || failure != null) {
        return null;
      }
      ReadOptions snapshot = new ReadOptions().setSnapshot(owner.getSnapshot());
      openSnapshots.add(snapshot);
      return snapshot;
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Requires {@code closeLock}. */
  private void releaseSnapshot(ReadOptions snapshot) {
    if (openSnapshots.remove(snapshot)) {
      database.releaseSnapshot(snapshot.snapshot());
      snapshot.close();
    }
  }

  private void loadKey(byte[] key) {
    closeLock.readLock().lock();
    try {
      get(key);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private void writeBatch(List<Mutation> mutations) throws IOException {
    closeLock.readLock().lock();
    try (WriteBatch batch = new WriteBatch()) {
      for (Mutation mutation : mutations) {
        byte[] value = mutation.value();
        if (value == null) {
          batch.delete(mutation.key());
        } else {
          batch.put(mutation.key(), value);
        }
      }
      getDatabase().write(writeOptions, batch);
    } catch (RocksDBException e) {
      throw toIoException(workingDirectory, e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private void closeDatabase() {
    writeQueue.reset();
    closeLock.writeLock().lock();
    try {
      closed = true;
      List.copyOf(openSnapshots).forEach(this::releaseSnapshot);
      database.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /** A call on a closed handle would crash the JVM. */
  private RocksDB getDatabase() {
    checkOpen();
    return database;
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the store in " + workingDirectory + " is closed");
    }
  }

  private static void clearDirectory(Path directory) throws IOException {
    DurableFiles.deleteTree(directory);
    DurableFiles.createPrivateDirectory(directory);
  }

  private void setKnownTables(List<CheckpointFile> files) {
    knownTables.clear();
    files.stream()
        .filter(CheckpointFiles::isTable)
        .forEach(file -> knownTables.put(file.getName(), file));
  }

  private UncheckedIOException toUncheckedException(RocksDBException error) {
    IOException cause = toIoException(workingDirectory, error);
    failure = cause;
    return new UncheckedIOException(cause);
  }

  private static IOException toIoException(Path directory, RocksDBException error) {
    String message = "RocksDB failed in " + directory + ": " + error.getMessage();
    return error.getStatus() != null && error.getStatus().getCode() == Status.Code.Corruption
        ? new CorruptStateException(message)
        : new IOException(message, error);
  }

  private interface SnapshotRead<T extends @Nullable Object> {
    T read(ReadOptions snapshot) throws RocksDBException;
  }

  private final class DatabaseSnapshot implements StoreSnapshot {
    private final RocksDB owner;
    private final CompletableFuture<@Nullable ReadOptions> opened;

    DatabaseSnapshot(RocksDB owner, CompletableFuture<@Nullable ReadOptions> opened) {
      this.owner = owner;
      this.opened = opened;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return readSnapshot(snapshot -> owner.get(snapshot, key));
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
      readSnapshot(
          snapshot -> {
            scanDatabase(owner, snapshot.snapshot(), startKey, endKey, visitor);
            return true;
          });
    }

    @Override
    public CompletableFuture<Void> loadKeys(List<byte[]> keys) {
      return RocksDbStore.this.loadKeys(keys);
    }

    @Override
    public void release() {
      opened.thenAccept(
          snapshot -> {
            closeLock.readLock().lock();
            try {
              if (snapshot != null) {
                releaseSnapshot(snapshot);
              }
            } finally {
              closeLock.readLock().unlock();
            }
          });
    }

    private <T extends @Nullable Object> T readSnapshot(SnapshotRead<T> read) {
      ReadOptions snapshot = opened.join();
      closeLock.readLock().lock();
      try {
        if (snapshot == null || !openSnapshots.contains(snapshot)) {
          throw new ExpiredException();
        }
        return read.read(snapshot);
      } catch (RocksDBException e) {
        throw toUncheckedException(e);
      } finally {
        closeLock.readLock().unlock();
      }
    }
  }
}
