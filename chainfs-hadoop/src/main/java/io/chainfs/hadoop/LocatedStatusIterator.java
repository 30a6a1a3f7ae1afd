package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;

/** Adds block locations to a listing, for a batch of entries at a time. */
final class LocatedStatusIterator implements RemoteIterator<LocatedFileStatus> {
  private static final int BATCH_SIZE = 64;

  private final ChainFsClient client;
  private final URI fileSystemUri;
  private final StatusIterator entries;
  private final PathFilter filter;
  private final List<FileStatus> batch = new ArrayList<>();
  private final Queue<LocatedFileStatus> locatedEntries = new ArrayDeque<>();

  LocatedStatusIterator(
      ChainFsClient client, URI fileSystemUri, StatusIterator entries, PathFilter filter) {
    this.client = client;
    this.fileSystemUri = fileSystemUri;
    this.entries = entries;
    this.filter = filter;
  }

  @Override
  public boolean hasNext() throws IOException {
    if (locatedEntries.isEmpty() && (!batch.isEmpty() || entries.hasNext())) {
      locateBatch();
    }
    return !locatedEntries.isEmpty();
  }

  @Override
  public LocatedFileStatus next() throws IOException {
    if (!hasNext()) {
      throw new NoSuchElementException("the listing has ended");
    }
    return locatedEntries.remove();
  }

  /** Keeps the batch after a failure, so that a retry omits no entry. */
  private void locateBatch() throws IOException {
    while (batch.size() < BATCH_SIZE && entries.hasNext()) {
      FileStatus entry = entries.takeEntry();
      if (filter.accept(Conversions.convertStatus(client, fileSystemUri, entry).getPath())) {
        batch.add(entry);
      }
    }
    var locations = HadoopErrors.call(() -> client.getBlockLocations(batch)).iterator();
    for (FileStatus entry : batch) {
      var status = Conversions.convertStatus(client, fileSystemUri, entry);
      var blocks = Conversions.convertLocations(entry, locations.next());
      locatedEntries.add(
          status instanceof UnknownLengthStatus unknown
              ? unknown
              : new LocatedFileStatus(status, blocks));
    }
    batch.clear();
  }
}
