package io.chainfs.hadoop;

import io.chainfs.client.ChainFsTrash;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.viewfs.ViewFileSystem;
import org.apache.hadoop.io.SequenceFile;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.tools.CopyListing;
import org.apache.hadoop.tools.CopyListingFileStatus;
import org.apache.hadoop.tools.DistCpConstants;
import org.apache.hadoop.tools.DistCpContext;
import org.apache.hadoop.tools.FileBasedCopyListing;
import org.apache.hadoop.tools.GlobbedCopyListing;

/**
 * DistCp's default listing, with an unbounded chunk length for the open files of ChainFS. DistCp
 * treats a file whose length has changed since its listing as a chunk, and never commits it.
 */
public final class OpenFileCopyListing extends CopyListing {
  public OpenFileCopyListing(Configuration configuration, Credentials credentials) {
    super(configuration, credentials);
  }

  /** The default listing validates the paths after it has expanded them. */
  @Override
  protected void validatePaths(DistCpContext context) {}

  @Override
  protected void doBuildListing(Path listingFile, DistCpContext context) throws IOException {
    if (context.getSourceFileListing() == null) {
      new GlobbedCopyListing(getConf(), getCredentials()).doBuildListing(listingFile, context);
    } else {
      new FileBasedCopyListing(getConf(), getCredentials()).doBuildListing(listingFile, context);
    }
    Map<URI, FileSystem> sources = new HashMap<>();
    for (URI root :
        context.getSourcePaths().stream()
            .map(OpenFileCopyListing::getRootUri)
            .distinct()
            .toList()) {
      FileSystem source = new Path(root).getFileSystem(getConf());
      if (source instanceof BaseChainFileSystem
          || source instanceof ViewFileSystem
          || isGateway(source)) {
        sources.put(root, source);
      }
    }
    if (!sources.isEmpty()) {
      rewriteListing(listingFile, sources, context.splitLargeFile());
    }
  }

  @Override
  protected long getBytesToCopy() {
    return getConf().getLong(DistCpConstants.CONF_LABEL_TOTAL_BYTES_TO_BE_COPIED, 0);
  }

  @Override
  protected long getNumberOfPaths() {
    return getConf().getLong(DistCpConstants.CONF_LABEL_TOTAL_NUMBER_OF_RECORDS, 0);
  }

  private void rewriteListing(Path listingFile, Map<URI, FileSystem> sources, boolean chunked)
      throws IOException {
    Path originalFile = listingFile.suffix("_original");
    if (!listingFile.getFileSystem(getConf()).rename(listingFile, originalFile)) {
      throw new IOException("cannot rename " + listingFile + " to " + originalFile);
    }
    try (var reader = new SequenceFile.Reader(getConf(), SequenceFile.Reader.file(originalFile));
        var writer =
            SequenceFile.createWriter(
                getConf(),
                SequenceFile.Writer.file(listingFile),
                SequenceFile.Writer.keyClass(Text.class),
                SequenceFile.Writer.valueClass(CopyListingFileStatus.class),
                SequenceFile.Writer.compression(SequenceFile.CompressionType.NONE))) {
      List<Map.Entry<Text, CopyListingFileStatus>> openEntries = new ArrayList<>();
      Text relativePath = new Text();
      CopyListingFileStatus status = new CopyListingFileStatus();
      while (reader.next(relativePath, status)) {
        FileSystem source = sources.get(getRootUri(status.getPath()));
        if (source != null && !status.isDirectory() && status.getChunkOffset() > 0) {
          // A gateway's last block may have grown since the status, and DistCp joins the chunks
          // only
          // if the last one ends at the listed length.
          status.setChunkLength(
              Math.min(status.getChunkLength(), status.getLen() - status.getChunkOffset()));
        }
        if (source == null
            || status.isDirectory()
            || status.isSplit()
            || !isGrowingFile(source, status)) {
          writer.append(relativePath, status);
          writer.sync();
        } else {
          openEntries.add(
              Map.entry(new Text(relativePath), createUnboundedStatus(status, chunked)));
        }
      }
      // An unbounded chunk overflows the size of its input split, which then takes all later
      // entries.
      for (var entry : openEntries) {
        writer.append(entry.getKey(), entry.getValue());
        writer.sync();
      }
    }
  }

  /** Recognizes the gateway by its trash root, so other WebHDFS servers get no call per file. */
  private static boolean isGateway(FileSystem source) {
    try {
      return List.of("webhdfs", "swebhdfs").contains(source.getUri().getScheme())
          && ChainFsTrash.ROOT_PATH.equals(source.getTrashRoot(new Path("/")).toUri().getPath());
    } catch (IllegalArgumentException | UnsupportedOperationException e) {
      // The server does not implement GETTRASHROOT.
      return false;
    }
  }

  private boolean isGrowingFile(FileSystem source, CopyListingFileStatus status)
      throws IOException {
    Path path = status.getPath();
    if (source instanceof BaseChainFileSystem chainFs) {
      return !chainFs.isClosedAtLength(path, status.getLen());
    }
    try {
      if (!(source instanceof ViewFileSystem)) {
        // Hadoop's client drops the gateway's field "open", but an open file reserves space.
        return source.getQuotaUsage(path).getSpaceConsumed()
            != status.getReplication() * status.getLen();
      }
      Path target = source.resolvePath(path);
      return BaseChainFileSystem.SCHEME.equals(target.toUri().getScheme())
          && target.getFileSystem(getConf()) instanceof BaseChainFileSystem chainFs
          && !chainFs.isClosedAtLength(target, status.getLen());
    } catch (FileNotFoundException e) {
      // A rotated log may be back at path when its task starts.
      return true;
    }
  }

  /** If {@code chunked}, DistCp's committer requires the last chunk to end at the listed length. */
  private static CopyListingFileStatus createUnboundedStatus(
      CopyListingFileStatus status, boolean chunked) {
    return new CopyListingFileStatus(
        chunked ? Long.MAX_VALUE : status.getLen(),
        false,
        status.getReplication(),
        status.getBlockSize(),
        status.getModificationTime(),
        status.getAccessTime(),
        new FsPermission(status.getPermission()),
        status.getOwner(),
        status.getGroup(),
        status.getPath(),
        0,
        Long.MAX_VALUE);
  }

  private static URI getRootUri(Path path) {
    return path.toUri().resolve("/");
  }
}
