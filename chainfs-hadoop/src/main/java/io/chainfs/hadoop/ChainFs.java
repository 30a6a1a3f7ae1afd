package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.EnumSet;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** The binding for {@code FileContext}, which {@code fs.AbstractFileSystem.chainfs.impl} names. */
public final class ChainFs extends DelegateToFileSystem {
  private final BaseChainFileSystem fileSystem;

  private static final class ContextFileSystem extends BaseChainFileSystem {
    private final URI name;

    ContextFileSystem(URI name) {
      this.name = name;
    }

    @Override
    public void initialize(URI parsableName, Configuration configuration) throws IOException {
      super.initialize(name, configuration);
    }

    @Override
    ChainFsClient connectClient(URI clusterUri, Map<String, String> settings) throws IOException {
      return ContextClients.getClient(clusterUri, settings);
    }
  }

  public ChainFs(URI uri, Configuration configuration) throws IOException, URISyntaxException {
    super(
        // Hadoop's constructor cannot parse a list of members.
        uri.getHost() == null ? new URI(uri.getScheme() + ":///") : uri,
        new ContextFileSystem(uri),
        configuration,
        BaseChainFileSystem.SCHEME,
        /* authorityRequired= */ false);
    fileSystem = (BaseChainFileSystem) fsImpl;
  }

  @Override
  public URI getUri() {
    return super.getUri().getHost() == null ? fileSystem.getUri() : super.getUri();
  }

  /** The inherited check compares hosts, and so takes all lists of members for equal. */
  @Override
  public void checkPath(Path path) {
    super.checkPath(path);
    URI pathUri = path.toUri();
    if (pathUri.getHost() == null
        && pathUri.getAuthority() != null
        && !pathUri.getAuthority().equals(getUri().getAuthority())) {
      throw new InvalidPathException("Wrong FS: " + path + ", expected: " + getUri());
    }
  }

  /** {@code FileContext} has already applied its own umask to {@code permission}. */
  @Override
  public FSDataOutputStream createInternal(
      Path path,
      EnumSet<CreateFlag> flags,
      FsPermission permission,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress,
      Options.ChecksumOpt checksumOptions,
      boolean createParents)
      throws IOException {
    if (!flags.contains(CreateFlag.CREATE)) {
      CreateFlag.validate(path, fileSystem.exists(path), flags);
    }
    CreateOptions options = fileSystem.createOptions(permission, blockSize);
    return fileSystem.openOutput(
        path, flags, options.withMode(permission.toShort()).withCreateParents(createParents));
  }

  /** Atomic, unlike the inherited sequence of a delete and a rename. */
  @Override
  public void renameInternal(Path source, Path destination, boolean overwrite) throws IOException {
    fileSystem.rename(
        source, destination, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
  }

  @Override
  public void access(Path path, FsAction action) throws IOException {
    fileSystem.access(path, action);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return fileSystem.listStatusIterator(path);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path) throws IOException {
    return fileSystem.listLocatedStatus(path);
  }

  @Override
  public Path createSnapshot(Path path, String name) throws IOException {
    return fileSystem.createSnapshot(path, name);
  }

  @Override
  public void deleteSnapshot(Path path, String name) throws IOException {
    fileSystem.deleteSnapshot(path, name);
  }

  /** Does nothing, because every read is linearizable. */
  @Override
  public void msync() {}
}
