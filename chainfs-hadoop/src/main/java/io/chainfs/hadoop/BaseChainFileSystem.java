package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.ClientSettings;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.hadoop.HadoopNamespace;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.HadoopIllegalArgumentException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsServerDefaults;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All behavior of {@link ChainFileSystem}, in a class that needs no type newer than Hadoop 3.3.4.
 */
@SuppressWarnings("NullAway.Init") // Hadoop calls initialize before any other method.
public class BaseChainFileSystem extends FileSystem {
  static {
    // The service file names this class first, so this runs before ChainFileSystem is loaded.
    HadoopCompatibility.defineMissingInterface();
    HadoopCompatibility.registerCopyListing();
  }

  static final String SCHEME = "chainfs";

  private static final Logger logger = LoggerFactory.getLogger(BaseChainFileSystem.class);

  /** Callers sleep for seconds after an unfinished recovery, so it is cheaper to wait here. */
  private static final Duration LEASE_RECOVERY_WAIT = Duration.ofSeconds(5);

  private URI uri;
  private ClientIdentity identity;
  private ChainFsClient client;
  private HadoopNamespace namespace;
  private OutputStreams outputStreams;
  private volatile Path workingDirectory;
  private volatile long defaultBlockSize;
  private volatile long trashMinutes;

  @Override
  public void initialize(URI name, Configuration configuration) throws IOException {
    super.initialize(name, configuration);
    setConf(configuration);
    String authority = Objects.requireNonNullElse(name.getRawAuthority(), "/");
    uri = URI.create(SCHEME + "://" + authority);
    Map<String, String> settings =
        new HashMap<>(
            ClientSettings.applyClusterSettings(
                    uri.toString(),
                    Settings.of(configuration.getPropsWithPrefix(ClientSettings.KEY_PREFIX)))
                .asMap());
    identity = ClientIdentity.selectIdentity(UserGroupInformation.getCurrentUser(), settings);
    client = connectClient(uri, settings);
    namespace = new HadoopNamespace(client);
    outputStreams = new OutputStreams(client, statistics);
    workingDirectory = getHomeDirectory();
  }

  ChainFsClient connectClient(URI clusterUri, Map<String, String> settings) throws IOException {
    ChainFsClient ownClient = ChainFsClient.connect(clusterUri, settings);
    ContextClients.addFileSystemClient(ownClient, clusterUri, settings);
    return ownClient;
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public URI getUri() {
    return uri;
  }

  /** Returns null, because certificates take the place of delegation tokens. */
  @Override
  public @Nullable String getCanonicalServiceName() {
    return null;
  }

  @Override
  public Path getHomeDirectory() {
    return new Path(SCHEME, uri.getAuthority(), USER_HOME_PREFIX + "/" + identity.getName());
  }

  @Override
  public Path getTrashRoot(@Nullable Path path) {
    return new Path(
        SCHEME,
        uri.getAuthority(),
        ChainFsTrash.getRootPath(path == null ? "/" : toClientPath(path)));
  }

  /** Includes the {@code .Trash} directories that release 0.2.0 has left. */
  @Override
  public Collection<FileStatus> getTrashRoots(boolean allUsers) {
    List<FileStatus> roots = new ArrayList<>(super.getTrashRoots(allUsers));
    roots.add(new FileStatus(0, true, 0, 0, 0, getTrashRoot(null)));
    return roots;
  }

  /** The trash interval makes Hadoop's shell use the trash, whatever its own configuration says. */
  @Override
  @SuppressWarnings("deprecation")
  public FsServerDefaults getServerDefaults() throws IOException {
    FsServerDefaults defaults = super.getServerDefaults();
    return new FsServerDefaults(
        defaults.getBlockSize(),
        defaults.getBytesPerChecksum(),
        defaults.getWritePacketSize(),
        defaults.getReplication(),
        defaults.getFileBufferSize(),
        defaults.getEncryptDataTransfer(),
        getTrashMinutes(),
        defaults.getChecksumType(),
        defaults.getKeyProviderUri());
  }

  @Override
  public Path getWorkingDirectory() {
    return workingDirectory;
  }

  @Override
  public void setWorkingDirectory(Path directory) {
    workingDirectory = makeQualified(directory);
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    return new FSDataInputStream(
        new HadoopInputStream(runQuery(() -> client.open(toClientPath(path))), statistics));
  }

  @Override
  public FSDataOutputStream create(
      Path path,
      @Nullable FsPermission permission,
      boolean overwrite,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    EnumSet<CreateFlag> flags =
        overwrite
            ? EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE)
            : EnumSet.of(CreateFlag.CREATE);
    return openOutput(path, flags, createOptions(permission, blockSize));
  }

  @Override
  public FSDataOutputStream create(
      Path path,
      @Nullable FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress,
      Options.ChecksumOpt checksumOptions)
      throws IOException {
    return openOutput(path, flags, createOptions(permission, blockSize));
  }

  @Override
  public FSDataOutputStream createNonRecursive(
      Path path,
      @Nullable FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    return openOutput(path, flags, createOptions(permission, blockSize).withCreateParents(false));
  }

  @Override
  public FSDataOutputStream append(Path path, int bufferSize, Progressable progress)
      throws IOException {
    return openOutput(path, EnumSet.of(CreateFlag.APPEND), CreateOptions.DEFAULT);
  }

  /**
   * As in HDFS, an existing destination directory receives the source, and a conflict gives false.
   */
  @Override
  public boolean rename(Path source, Path destination) throws IOException {
    statistics.incrementWriteOps(1);
    try {
      renameToPathOrDirectory(
          toClientPath(source), toClientPath(destination), makeQualified(source).getName());
      return true;
    } catch (ChainFsException e) {
      return switch (e.getCode()) {
        case FILE_NOT_FOUND, FILE_ALREADY_EXISTS, NOT_A_DIRECTORY -> false;
        case INVALID_ARGUMENT -> {
          // Hadoop's contract expects false for a move into the source. False would hide other
          // causes.
          String sourcePrefix = makeQualified(source).isRoot() ? "/" : toClientPath(source) + "/";
          if (!toClientPath(destination).startsWith(sourcePrefix)) {
            throw HadoopErrors.translateError(e);
          }
          yield false;
        }
        default -> throw HadoopErrors.translateError(e);
      };
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public void rename(Path source, Path destination, Options.Rename... options) throws IOException {
    if (toClientPath(source).equals(toClientPath(destination))) {
      throw new FileAlreadyExistsException("source and destination are both " + source);
    }
    boolean overwrite = Arrays.asList(options).contains(Options.Rename.OVERWRITE);
    runMutation(() -> namespace.rename(toClientPath(source), toClientPath(destination), overwrite));
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    if (makeQualified(path).isRoot()) {
      if (!recursive && listStatusIterator(path).hasNext()) {
        throw new PathIsNotEmptyDirectoryException(path.toString());
      }
      return false;
    }
    try {
      runMutation(() -> namespace.delete(toClientPath(path), recursive));
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Returns true, because the file needs no recovery afterward. */
  @Override
  public boolean truncate(Path path, long length) throws IOException {
    statistics.incrementWriteOps(1);
    try {
      client.truncate(toClientPath(path), length);
      return true;
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        throw new HadoopIllegalArgumentException(e.getMessage());
      }
      throw HadoopErrors.translateError(e);
    }
  }

  @Override
  public void concat(Path target, Path[] sources) throws IOException {
    List<String> sourcePaths = Arrays.stream(sources).map(this::toClientPath).toList();
    runMutation(() -> client.concat(toClientPath(target), sourcePaths));
  }

  @Override
  public boolean mkdirs(Path path, @Nullable FsPermission permission) throws IOException {
    return primitiveMkdir(path, applyUmask(permission, FsPermission.getDirDefault()));
  }

  @Override
  @SuppressWarnings("deprecation")
  protected boolean primitiveMkdir(Path path, FsPermission permission) throws IOException {
    runMutation(() -> namespace.createDirectories(toClientPath(path), permission.toShort()));
    return true;
  }

  /** The inherited method would apply a umask to {@code permission}, which is already final. */
  @Override
  @SuppressWarnings("deprecation")
  protected void primitiveMkdir(Path path, FsPermission permission, boolean createParents)
      throws IOException {
    Path parent = makeQualified(path).getParent();
    if (!createParents && parent != null && !exists(parent)) {
      throw new FileNotFoundException("Parent directory does not exist: " + parent);
    }
    if (!createParents) {
      try {
        runMutation(() -> client.createDirectory(toClientPath(path), permission.toShort()));
        return;
      } catch (FileAlreadyExistsException e) {
        // An existing directory is no error.
      }
    }
    primitiveMkdir(path, permission);
  }

  @Override
  public void access(Path path, FsAction action) throws IOException {
    identity.checkAccess(
        runQuery(() -> namespace.getStatus(toClientPath(path), LengthMode.SEALED)), action);
  }

  /** Equals the checksum of HDFS with {@code dfs.checksum.combine.mode=COMPOSITE_CRC}. */
  @Override
  public FileChecksum getFileChecksum(Path path, long length) throws IOException {
    return Conversions.convertChecksum(
        runQuery(() -> client.getChecksum(toClientPath(path), length)));
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    return Conversions.convertStatus(
        client, uri, runQuery(() -> namespace.getStatus(toClientPath(path))));
  }

  /** Needs no storage node, even for an open file. */
  @Override
  public boolean exists(Path path) throws IOException {
    try {
      runQuery(() -> namespace.getStatus(toClientPath(path), LengthMode.SEALED));
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    List<FileStatus> statuses = new ArrayList<>();
    for (RemoteIterator<FileStatus> entries = listStatusIterator(path); entries.hasNext(); ) {
      statuses.add(entries.next());
    }
    return statuses.toArray(FileStatus[]::new);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return createStatusIterator(path);
  }

  StatusIterator createStatusIterator(Path path) throws IOException {
    return runQuery(() -> new StatusIterator(client, uri, toClientPath(path)));
  }

  @Override
  protected RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter)
      throws IOException {
    return new LocatedStatusIterator(client, uri, createStatusIterator(path), filter);
  }

  @Override
  public QuotaUsage getQuotaUsage(Path path) throws IOException {
    return runQuery(() -> new UsageReader(client).readQuotaUsage(toClientPath(path)));
  }

  @Override
  public ContentSummary getContentSummary(Path path) throws IOException {
    return runQuery(() -> new UsageReader(client).readContentSummary(toClientPath(path)));
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern) throws IOException {
    return globStatus(pattern, path -> true);
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern, PathFilter filter) throws IOException {
    checkPath(pattern);
    return new GlobSearch(this).findMatches(pattern.toUri().getPath(), filter);
  }

  @Override
  public BlockLocation @Nullable [] getFileBlockLocations(
      @Nullable FileStatus file, long offset, long length) throws IOException {
    return file == null ? null : listLocations(file.getPath(), offset, length, file.getLen());
  }

  @Override
  public BlockLocation[] getFileBlockLocations(Path path, long offset, long length)
      throws IOException {
    return listLocations(path, offset, length, Long.MAX_VALUE);
  }

  private BlockLocation[] listLocations(Path path, long offset, long length, long fileLength)
      throws IOException {
    statistics.incrementReadOps(1);
    try {
      return client.getBlockLocations(toClientPath(path), offset, length).stream()
          .flatMap(block -> block.truncateAt(fileLength).stream())
          .map(Conversions::convertLocation)
          .toArray(BlockLocation[]::new);
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.IS_A_DIRECTORY) {
        return new BlockLocation[0];
      }
      throw HadoopErrors.translateError(e);
    }
  }

  @Override
  public FsStatus getStatus(@Nullable Path path) throws IOException {
    ClusterSummary summary = runQuery(client.getAdmin()::getClusterSummary);
    return new FsStatus(
        summary.getCapacityBytes(), summary.getUsedBytes(), summary.getAvailableBytes());
  }

  /**
   * Returns 0 if the cluster is unreachable. Passed to {@code create}, that selects the default.
   */
  @Override
  @SuppressWarnings("deprecation")
  public long getDefaultBlockSize() {
    if (defaultBlockSize == 0) {
      try {
        defaultBlockSize = client.getAdmin().getClusterSummary().getDefaultBlockSize();
      } catch (IOException e) {
        logger.warn("Cannot read the default block size of {}: {}", uri, e.getMessage());
      }
    }
    return defaultBlockSize;
  }

  @Override
  @SuppressWarnings("deprecation")
  public short getDefaultReplication() {
    return Limits.REPLICA_COUNT;
  }

  /** Changes nothing, and returns whether the file has the requested replica count. */
  @Override
  public boolean setReplication(Path path, short replication) throws IOException {
    return getFileStatus(path).isFile() && replication == Limits.REPLICA_COUNT;
  }

  @Override
  public void setPermission(Path path, FsPermission permission) throws IOException {
    runMutation(() -> client.setMode(toClientPath(path), permission.toShort()));
  }

  @Override
  public void setOwner(Path path, @Nullable String owner, @Nullable String group)
      throws IOException {
    runMutation(() -> client.setOwner(toClientPath(path), owner, group));
  }

  @Override
  public void setTimes(Path path, long modificationMillis, long accessMillis) throws IOException {
    runMutation(
        () ->
            client.setTimes(
                toClientPath(path),
                Conversions.convertTime(modificationMillis),
                Conversions.convertTime(accessMillis)));
  }

  /** Needs the role {@code ADMIN}, and no earlier {@code allowSnapshot}. */
  @Override
  public Path createSnapshot(Path path, @Nullable String name) throws IOException {
    String snapshotName = name == null || name.isEmpty() ? ChainFsSnapshots.generateName() : name;
    runMutation(() -> client.getSnapshots().create(toClientPath(path), snapshotName));
    return new Path(
        SCHEME, uri.getAuthority(), ChainFsSnapshots.getPath(toClientPath(path), snapshotName));
  }

  @Override
  public void deleteSnapshot(Path path, String name) throws IOException {
    runMutation(() -> client.getSnapshots().delete(toClientPath(path), name));
  }

  /** Fences the writer, and returns whether the file is closed. */
  public boolean recoverLease(Path path) throws IOException {
    return HadoopErrors.call(() -> client.recoverLease(toClientPath(path), LEASE_RECOVERY_WAIT))
        .closed();
  }

  public boolean isFileClosed(Path path) throws IOException {
    var status = runQuery(() -> namespace.getStatus(toClientPath(path), LengthMode.SEALED));
    if (status.directory()) {
      throw new FileNotFoundException(HadoopErrors.NOT_A_FILE + path);
    }
    return !status.open();
  }

  boolean isClosedAtLength(Path path, long length) throws IOException {
    try {
      var status = runQuery(() -> namespace.getStatus(toClientPath(path), LengthMode.SEALED));
      return !status.open() && status.length() == length;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Does nothing, because every read is linearizable. */
  @Override
  public void msync() {}

  @Override
  public boolean hasPathCapability(Path path, String capability) throws IOException {
    return super.hasPathCapability(path, capability)
        || switch (capability.toLowerCase(Locale.ROOT)) {
          case CommonPathCapabilities.FS_APPEND,
              CommonPathCapabilities.FS_CHECKSUMS,
              CommonPathCapabilities.FS_CONCAT,
              CommonPathCapabilities.FS_TRUNCATE,
              CommonPathCapabilities.FS_PERMISSIONS,
              CommonPathCapabilities.FS_SNAPSHOTS,
              CommonPathCapabilities.LEASE_RECOVERABLE ->
              true;
          default -> false;
        };
  }

  /** Closes the open output streams before it processes {@link #deleteOnExit}, as HDFS does. */
  @Override
  public void close() throws IOException {
    ContextClients.removeFileSystemClient(client);
    try (ChainFsClient closingClient = client;
        Closeable deletionOnExit = super::close;
        OutputStreams closingStreams = outputStreams) {
      // The resources are closed in reverse order, also after a failure.
    }
  }

  FSDataOutputStream openOutput(Path path, EnumSet<CreateFlag> flags, CreateOptions options)
      throws IOException {
    return outputStreams.open(toClientPath(path), flags, options);
  }

  CreateOptions createOptions(@Nullable FsPermission permission, long blockSize) {
    return CreateOptions.DEFAULT
        .withMode(applyUmask(permission, FsPermission.getFileDefault()).toShort())
        .withBlockSize(
            blockSize > 0
                ? Math.min(Math.max(blockSize, Limits.MIN_BLOCK_BYTES), Limits.MAX_BLOCK_BYTES)
                : blockSize);
  }

  private void renameToPathOrDirectory(String source, String destination, String name)
      throws IOException {
    while (true) {
      try {
        namespace.rename(source, destination, /* overwrite= */ false);
        return;
      } catch (PathExistsException destinationExists) {
        try {
          namespace.rename(source, destination + "/" + name, /* overwrite= */ false);
          return;
        } catch (PathNotFoundException e) {
          // One of the paths was removed between the calls. The next round tells which.
        }
      }
    }
  }

  /**
   * Cached, because {@code FileContext} reads the server defaults for each new file. A cached 0
   * could become a permanent deletion.
   */
  private long getTrashMinutes() throws IOException {
    if (trashMinutes <= 0) {
      trashMinutes = runQuery(client.getTrash()::getRetentionMinutes);
    }
    return trashMinutes;
  }

  private FsPermission applyUmask(@Nullable FsPermission permission, FsPermission fallback) {
    return Objects.requireNonNullElse(permission, fallback)
        .applyUMask(FsPermission.getUMask(getConf()));
  }

  private String toClientPath(Path path) {
    String clientPath = makeQualified(path).toUri().getPath();
    return clientPath.isEmpty() ? "/" : clientPath;
  }

  private <T> T runQuery(HadoopErrors.Call<T> query) throws IOException {
    statistics.incrementReadOps(1);
    return HadoopErrors.call(query);
  }

  private void runMutation(HadoopErrors.Action mutation) throws IOException {
    statistics.incrementWriteOps(1);
    HadoopErrors.run(mutation);
  }
}
