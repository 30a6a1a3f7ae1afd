package io.chainfs.cli.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uses inotify to prove that no entry has left a set of local directories. */
final class RemovalWatch implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RemovalWatch.class);
  private static final long EVENT_TIMEOUT_SECONDS = 60;

  /** inotify misses the changes that other machines make on these file systems. */
  private static final Pattern SHARED_TYPES =
      Pattern.compile("nfs.*|cifs|smb.*|fuse.*|ceph|lustre|gpfs|beegfs|gfs2|ocfs2|afs|9p|virtiofs");

  private final Set<WatchKey> keys = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> localDevices = new HashSet<>();
  private @Nullable WatchService service;

  /**
   * Returns whether the removals from {@code directory} have been watched since an earlier call.
   */
  boolean watchDirectory(Path directory) {
    try {
      Object device = Files.getAttribute(directory, "unix:dev");
      if (!localDevices.contains(device)
          && SHARED_TYPES.matcher(Files.getFileStore(directory).type()).matches()) {
        return false;
      }
      localDevices.add(device);
      return !keys.add(directory.register(getService(), StandardWatchEventKinds.ENTRY_DELETE));
    } catch (IOException e) {
      LOG.debug("Cannot watch directory={}", directory, e);
      return false;
    }
  }

  /** Returns false if no watched directory has lost an entry since the previous call. */
  boolean pollRemovals() throws InterruptedIOException {
    try {
      // inotify has one queue, so the event of this directory follows all earlier ones.
      Path marker = Files.createTempDirectory("chainfs-watch-");
      WatchKey markerKey;
      try {
        markerKey = marker.register(getService(), StandardWatchEventKinds.ENTRY_DELETE);
      } finally {
        Files.delete(marker);
      }
      boolean removed = false;
      while (true) {
        WatchKey key = getService().poll(EVENT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (key == null) {
          return true;
        }
        // Only an overflow of the queue gives the marker an event.
        removed |= !key.pollEvents().isEmpty();
        if (key.equals(markerKey)) {
          return removed;
        }
        key.reset();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the events of a local tree");
    } catch (IOException e) {
      LOG.debug("Cannot read the events of a local tree", e);
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    if (service != null) {
      service.close();
    }
  }

  private WatchService getService() throws IOException {
    if (service == null) {
      service = FileSystems.getDefault().newWatchService();
    }
    return service;
  }
}
