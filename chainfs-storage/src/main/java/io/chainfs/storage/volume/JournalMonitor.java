package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices when the directory of an idle journal has gone, and when it has returned. */
public final class JournalMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(JournalMonitor.class);

  private final EventLoop loop;
  private final Volume volume;
  private final Consumer<IOException> errorListener;
  private boolean checking;

  public JournalMonitor(EventLoop loop, Volume volume, Consumer<IOException> errorListener) {
    this.loop = loop;
    this.volume = volume;
    this.errorListener = errorListener;
    volume.addFailureListener(
        loop,
        cause ->
            LOG.error(
                "The node is out of service until its journal directory returns: {}",
                cause.getMessage()));
  }

  /** Returns the volume to service, or reports the error. Does nothing while a check is running. */
  public void checkDirectory() {
    if (checking) {
      return;
    }
    checking = true;
    volume
        .getDisk()
        .call(loop, Disk.Queue.READ, Directory::getSpace)
        .whenComplete(
            loop.guardCallback(
                (space, error) -> {
                  checking = false;
                  if (error instanceof IOException cause) {
                    errorListener.accept(cause);
                  } else {
                    volume.restore();
                  }
                }));
  }
}
