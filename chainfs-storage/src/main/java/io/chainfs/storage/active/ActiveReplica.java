package io.chainfs.storage.active;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The volatile state of an open replica: its single appender, visible length and followers. */
public final class ActiveReplica {
  /** A stream or a copy. */
  public interface Appender {
    /** Stops appending. Has no effect on an appender that has ended. */
    void cancel(ChainFsException cause);

    /** Keeps the replicated length current from now on. */
    default void requestReplicatedLength() {}

    default boolean isBulkStream() {
      return false;
    }

    /** The block's standby is about to receive every visible byte. */
    default void onStandbyCaughtUp(ReplicaLocation standby) {}
  }

  private final Replica replica;
  private final LengthWitness witness;
  private List<CompletableFuture<Boolean>> followers = new ArrayList<>();
  private @Nullable Appender appender;
  private long visibleLength;
  private long replicatedStamp;
  private long replicatedLength;
  private long highestStamp;
  private boolean restarted;
  private boolean fanOut;

  ActiveReplica(Replica replica, LengthWitness witness) {
    this.replica = replica;
    this.witness = witness;
    visibleLength = replica.getDurableLength();
    highestStamp = replica.getStamp();
    restarted = !witness.isComplete(replica);
  }

  public Replica getReplica() {
    return replica;
  }

  public long getVisibleLength() {
    return visibleLength;
  }

  /** Returns true unless the witness or a writer has confirmed that no flushed byte is absent. */
  public boolean isRestarted() {
    return restarted;
  }

  public void confirmComplete() {
    restarted = false;
    updateWitness();
  }

  /** Must precede the replica's adoption of {@code stamp}. */
  void announceStamp(long stamp) {
    highestStamp = Math.max(highestStamp, stamp);
    updateWitness();
  }

  private void updateWitness() {
    if (!restarted) {
      witness.recordReplica(replica.getReplicaId(), highestStamp, visibleLength);
    }
  }

  /** Returns whether the latest stream's writer sends to each member itself. */
  public boolean isFanOut() {
    return fanOut;
  }

  public void setFanOut(boolean fanOut) {
    this.fanOut = fanOut;
  }

  /** Records an ack of the head, which shows that every member has this visible length. */
  public void confirmReplicated(long stamp, long length) {
    replicatedStamp = stamp;
    replicatedLength = length;
    notifyFollowers();
  }

  /** Returns whether this member learns which length the head has acked under {@code stamp}. */
  public boolean hasReplicatedLength(long stamp) {
    return stamp == replicatedStamp;
  }

  public long getReplicatedLength() {
    return replicatedLength;
  }

  public void raiseVisibleLength(long length) {
    if (length > visibleLength) {
      visibleLength = length;
      updateWitness();
      if (!hasReplicatedLength(replica.getStamp())) {
        notifyFollowers();
      }
    }
  }

  public @Nullable Appender getAppender() {
    return appender;
  }

  /** The previous appender must have been canceled. */
  public void setAppender(Appender newAppender) {
    appender = newAppender;
  }

  void cancelAppender(ErrorCode code, String reason) {
    Appender previous = appender;
    appender = null;
    if (previous != null) {
      previous.cancel(
          new ChainFsException(code, "replicaId=" + replica.getReplicaId() + " " + reason));
    }
  }

  /**
   * Completes with true when the length for followers grows or the stream ends, and with false when
   * the timeout elapses.
   */
  public CompletableFuture<Boolean> awaitChange(EventLoop loop, Duration timeout) {
    if (appender != null) {
      appender.requestReplicatedLength();
    }
    CompletableFuture<Boolean> follower = new CompletableFuture<>();
    followers.add(follower);
    EventLoop.Timer timer =
        loop.schedule(
            timeout,
            () -> {
              follower.complete(false);
              followers.removeIf(CompletableFuture::isDone);
            });
    return follower.whenComplete((changed, error) -> timer.cancel());
  }

  public void notifyFollowers() {
    if (!followers.isEmpty()) {
      List<CompletableFuture<Boolean>> notified = followers;
      followers = new ArrayList<>();
      notified.forEach(follower -> follower.complete(true));
    }
  }
}
