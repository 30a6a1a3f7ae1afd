package io.chainfs.metadata.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A minimal state machine that stores each entry under its index and checks the log's contract. */
public final class RecordingService implements ReplicatedLog.Listener {
  private final KeyValueStore store;
  private final Map<String, CompletableFuture<Long>> pendingCommits = new LinkedHashMap<>();
  private final AtomicInteger snapshotCount = new AtomicInteger();
  private final AtomicBoolean corruptNextWrite = new AtomicBoolean();
  private volatile boolean leader;
  private volatile Duration applyDelay = Duration.ZERO;

  public RecordingService(KeyValueStore store) {
    this.store = store;
  }

  /** Completes with the index of the entry, or fails when the leadership ends. */
  public CompletableFuture<Long> commit(ReplicatedLog log, String value) {
    if (!leader) {
      return CompletableFuture.failedFuture(new ChainFsException(ErrorCode.NOT_LEADER, value));
    }
    CompletableFuture<Long> result = new CompletableFuture<>();
    pendingCommits.put(value, result);
    log.append(ByteString.copyFromUtf8(value));
    return result;
  }

  public List<String> readValues() {
    List<String> values = new ArrayList<>();
    store.scan(
        new byte[] {1}, new byte[] {2}, (key, value) -> values.add(new String(value, UTF_8)));
    return values;
  }

  public void corruptNextWrite() {
    corruptNextWrite.set(true);
  }

  public void setApplyDelay(Duration applyDelay) {
    this.applyDelay = applyDelay;
  }

  public boolean isLeader() {
    return leader;
  }

  public int getSnapshotCount() {
    return snapshotCount.get();
  }

  @Override
  public void applyEntry(long index, ByteString entry) {
    assertThat(index).isGreaterThan(store.getAppliedIndex());
    LockSupport.parkNanos(applyDelay.toNanos());
    byte[] key = ByteBuffer.allocate(9).put((byte) 1).putLong(index).array();
    store.write(
        List.of(
            new KeyValueStore.Mutation(
                key, corruptNextWrite.getAndSet(false) ? new byte[1] : entry.toByteArray())),
        index);
    CompletableFuture<Long> result = pendingCommits.remove(entry.toStringUtf8());
    assertThat(result != null).as("a leader applies only its own entries").isEqualTo(leader);
    if (result != null) {
      result.complete(index);
    }
  }

  @Override
  public void onLeadershipAcquired() {
    assertThat(leader).isFalse();
    leader = true;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leader).isTrue();
    leader = false;
    pendingCommits.forEach(
        (value, result) ->
            result.completeExceptionally(new ChainFsException(ErrorCode.NOT_LEADER, value)));
    pendingCommits.clear();
  }

  @Override
  public void onSnapshotInstalled() {
    assertThat(leader).isFalse();
    snapshotCount.incrementAndGet();
  }
}
