package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.mount.fuse.FuseConnection;
import io.chainfs.mount.fuse.MountPoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A directory of a cluster as a local file system. The process must exit after {@link #close}, and
 * must never access its own mount: if it were killed during such a call, it could not exit.
 */
public final class Mount implements Closeable {
  /** Preconditions need this level. */
  private static final int MIN_FEATURE_LEVEL = 5;

  /** Bounds what a kill loses after {@code sync} or {@code syncfs}, which never reach the mount. */
  private static final long WRITE_BACK_INTERVAL_MILLIS = 100;

  private static final long EVICTION_INTERVAL_MILLIS = 100;
  private static final long CLOSE_TIMEOUT_SECONDS = 60;

  private final FuseConnection connection;
  private final Leases leases;
  private final ShutdownGate shutdownGate = new ShutdownGate();

  /** Has a thread for each periodic task, since an eviction can block. */
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(3);

  private final Executor executor =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "mount-background");
            thread.setDaemon(true);
            return thread;
          });

  /**
   * Mounts the directory {@code path}.
   *
   * @param allowOther gives all local users the access of {@code client}
   * @param allowPageCache lets the kernel cache pages of files without a writer
   */
  public Mount(
      ChainFsClient client,
      String path,
      Path localDirectory,
      boolean readOnly,
      boolean allowOther,
      boolean allowPageCache)
      throws IOException {
    FileStatus root = client.getStatus(path);
    if (!root.directory()) {
      throw new IOException(path + " is not a directory");
    }
    client.checkFeatureLevel(MIN_FEATURE_LEVEL);
    MountPoint mountPoint = MountPoint.acquire(localDirectory);
    NodeTable nodes = new NodeTable(root.path(), PathResolver.convertStatus(root));
    PathResolver resolver = new PathResolver(client, nodes);
    leases = new Leases(client, nodes, resolver, mountPoint.getIdentity());
    connection = new FuseConnection(mountPoint, readOnly, allowOther);
    InodeRefresher refresher = new InodeRefresher(mountPoint);
    DeletionGuard guard = new DeletionGuard();
    KernelCache kernelCache =
        new KernelCache(connection, nodes, resolver, refresher, guard, executor, allowPageCache);
    OpenFiles files = new OpenFiles(client, nodes, resolver, leases);
    NamespaceOperations namespace = new NamespaceOperations(client, nodes, resolver, leases, guard);
    connection.startWorkers(
        new RequestDispatcher(connection, namespace, files, kernelCache, shutdownGate));
    scheduleTask(leases::writeBack, WRITE_BACK_INTERVAL_MILLIS);
    scheduleTask(kernelCache::evictNodes, EVICTION_INTERVAL_MILLIS);
    scheduleTask(
        new LengthFollower(files, kernelCache, executor)::pollFiles,
        LengthFollower.INTERVAL_MILLIS);
    refresher.cacheDirectory();
  }

  private void scheduleTask(Runnable task, long intervalMillis) {
    timer.scheduleWithFixedDelay(task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns once the file system is unmounted and no program uses it. */
  public void awaitUnmount() throws IOException {
    Errnos.awaitResult(connection.whenDisconnected());
  }

  /** Closes the open files, and unmounts even if the cluster does not answer. */
  @Override
  public void close() throws IOException {
    try {
      // A stalled mutation must not delay the first closes, and an admitted open adds a writer.
      Errnos.awaitResult(
          CompletableFuture.allOf(
                  shutdownGate.close().thenRunAsync(leases::releaseAllWriters, executor),
                  CompletableFuture.runAsync(leases::releaseAllWriters, executor))
              .orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } finally {
      timer.shutdown();
      connection.unmount();
    }
  }
}
