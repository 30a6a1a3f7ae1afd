package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.LengthMode;
import io.chainfs.client.hadoop.HadoopNamespace;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.RemoteIterator;

/** Lists a directory page by page. The listing of a file is the file itself. */
final class StatusIterator implements RemoteIterator<FileStatus> {
  private final ChainFsClient client;
  private final HadoopNamespace namespace;
  private final URI fileSystemUri;
  private final String path;
  private DirectoryPage page;
  private int entryIndex;

  StatusIterator(ChainFsClient client, URI fileSystemUri, String path) throws IOException {
    this.client = client;
    namespace = new HadoopNamespace(client);
    this.fileSystemUri = fileSystemUri;
    this.path = path;
    try {
      page = namespace.listNextPage(path, DirectoryPage.createCursor(""), LengthMode.FLUSHED);
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.NOT_A_DIRECTORY) {
        throw e;
      }
      page = new DirectoryPage(List.of(namespace.getStatus(path)), false, "");
    }
  }

  @Override
  public boolean hasNext() throws IOException {
    while (entryIndex == page.entries().size() && page.hasMore()) {
      page = HadoopErrors.call(() -> namespace.listNextPage(path, page, LengthMode.FLUSHED));
      entryIndex = 0;
    }
    return entryIndex < page.entries().size();
  }

  @Override
  public FileStatus next() throws IOException {
    return Conversions.convertStatus(client, fileSystemUri, takeEntry());
  }

  /** After the last entry, fails if the listed directory is no longer at its path. */
  void checkDirectoryId() throws IOException {
    HadoopErrors.run(() -> namespace.listNextPage(path, page, LengthMode.SEALED));
  }

  io.chainfs.client.FileStatus takeEntry() throws IOException {
    if (!hasNext()) {
      throw new NoSuchElementException("the listing of " + path + " has ended");
    }
    return page.entries().get(entryIndex++);
  }
}
