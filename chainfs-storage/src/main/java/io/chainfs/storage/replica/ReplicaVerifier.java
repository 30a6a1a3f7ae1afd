package io.chainfs.storage.replica;

import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads a shard's unavailable replicas again and again, until each is intact, damaged or deleted.
 */
final class ReplicaVerifier {
  /** Usually long enough for the cluster to replace a replica that only this node has lost. */
  private static final Duration PASS_DELAY = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Consumer<StoredReplica> restorer;
  private final Runnable passListener;
  private final Set<StoredReplica> replicas = new LinkedHashSet<>();
  private boolean enabled;
  private boolean running;
  private boolean restoredInPass;

  /**
   * @param passListener runs after each pass that has restored a replica
   */
  ReplicaVerifier(EventLoop loop, Consumer<StoredReplica> restorer, Runnable passListener) {
    this.loop = loop;
    this.restorer = restorer;
    this.passListener = passListener;
  }

  void add(StoredReplica replica) {
    replicas.add(replica);
    schedulePass();
  }

  void remove(StoredReplica replica) {
    replicas.remove(replica);
  }

  void setEnabled(boolean newEnabled) {
    enabled = newEnabled;
    schedulePass();
  }

  private void schedulePass() {
    if (enabled && !running && !replicas.isEmpty()) {
      running = true;
      loop.schedule(PASS_DELAY, this::startPass);
    }
  }

  /** Open replicas come first, because writers and lease recoveries wait for them. */
  private void startPass() {
    verifyNextReplica(
        replicas.stream().sorted(Comparator.comparing(StoredReplica::isSealed)).iterator());
  }

  private void verifyNextReplica(Iterator<StoredReplica> pass) {
    while (enabled && pass.hasNext()) {
      StoredReplica replica = pass.next();
      if (isVerifiable(replica)) {
        verifyRange(replica, 0, () -> loop.execute(() -> verifyNextReplica(pass)));
        return;
      }
    }
    if (restoredInPass) {
      restoredInPass = false;
      passListener.run();
    }
    running = false;
    schedulePass();
  }

  private boolean isVerifiable(StoredReplica replica) {
    return replicas.contains(replica)
        && !replica.getPartition().getVolume().isFailed()
        && !replica.getPartition().getVolume().isBlocked();
  }

  private void verifyRange(StoredReplica replica, long offset, Runnable continuation) {
    int length = (int) Math.min(StoredReplica.SCAN_READ_BYTES, replica.getDurableLength() - offset);
    replica
        .read(offset, length, WorkClass.BULK_VERIFICATION)
        .whenComplete(
            loop.guardCallback(
                (chunks, error) -> {
                  if (error == null) {
                    chunks.data().release();
                  }
                  if (error != null || !isVerifiable(replica)) {
                    continuation.run();
                  } else if (offset + length < replica.getDurableLength()) {
                    verifyRange(replica, offset + length, continuation);
                  } else {
                    replicas.remove(replica);
                    restoredInPass = true;
                    restorer.accept(replica);
                    continuation.run();
                  }
                }));
  }
}
