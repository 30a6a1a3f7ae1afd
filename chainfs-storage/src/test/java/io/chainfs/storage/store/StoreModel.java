package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Issues random operations, and records what the store has acknowledged. */
final class StoreModel {
  private static final int REPLICA_ID_COUNT = 12;

  private static final class Expected {
    long blockId;
    long length;
    long stamp;
    long sealedLength = -1;
    long ackedLength;
    long ackedStamp;
    boolean creationAcked;
    boolean sealAcked;
    boolean deleted;
    boolean deletionAcked;
  }

  private final StoreFixture fixture;
  private final RandomGenerator random;
  private final Map<Long, Expected> replicas = new TreeMap<>();
  private final List<CompletableFuture<?>> operations = new ArrayList<>();
  private long nextBlockId = 1;

  StoreModel(StoreFixture fixture) {
    this.fixture = fixture;
    random = fixture.simulation.getRandom();
  }

  /** Mostly appends short records to two logs, one batch each, so that records are merged. */
  void runLogOperations(int count) {
    for (int index = 0; index < count; index++) {
      long replicaId = 1L + random.nextInt(2);
      Replica replica = fixture.getReplica(replicaId);
      if (replica == null || replica.isSealed() || random.nextInt(10) == 0) {
        runOperations(1, () -> replicaId);
        continue;
      }
      int length = random.nextInt(1, 1300);
      assertThatCode(() -> StoreFixture.appendContent(replica, length, false))
          .doesNotThrowAnyException();
      replicas.get(replicaId).length += length;
      fixture.simulation.runFor(Duration.ofNanos(1000L * random.nextInt(1500)));
    }
  }

  void runOperations(int count) {
    runOperations(count, () -> 1L + random.nextInt(REPLICA_ID_COUNT));
  }

  private void runOperations(int count, LongSupplier replicaIds) {
    for (int index = 0; index < count; index++) {
      try {
        runOperation(replicaIds.getAsLong());
      } catch (ChainFsException refusal) {
        assertThat(refusal.getCode())
            .isIn(ErrorCode.NO_SPACE, ErrorCode.DISK_FAILED, ErrorCode.REPLICA_UNKNOWN);
      }
      int maxMicros = random.nextInt(40) == 0 ? 80_000 : 600;
      fixture.simulation.runFor(Duration.ofNanos(1000L * random.nextInt(maxMicros)));
    }
    for (CompletableFuture<?> operation : operations) {
      if (operation.isCompletedExceptionally()) {
        ChainFsException error = fixture.simulation.awaitFailure(operation);
        if (error.getCode() == ErrorCode.INTERNAL) {
          throw new AssertionError(error);
        }
      }
    }
  }

  /** A crash can undo a deletion that has already removed the file. */
  boolean isDeleted(Replica replica) {
    return replicas.get(replica.getReplicaId()).deleted;
  }

  void awaitOperations() {
    fixture.simulation.runUntil(() -> operations.stream().allMatch(CompletableFuture::isDone));
  }

  private void runOperation(long replicaId) throws ChainFsException {
    Replica replica = fixture.getReplica(replicaId);
    Expected expected = replicas.get(replicaId);
    int choice = random.nextInt(100);
    if (replica == null) {
      if (expected == null || expected.deletionAcked) {
        trackReplica(fixture.getStore(nextBlockId).createReplica(replicaId, nextBlockId++, 1));
      }
    } else if (choice < (replica.isSealed() || !replica.isAvailable() ? 20 : 2)) {
      expected.deleted = true;
      operations.add(
          fixture
              .getStore(replica.getBlockId())
              .deleteReplica(replicaId)
              .thenRun(() -> expected.deletionAcked = true));
    } else if (choice < 15 || replica.isSealed()) {
      long offset = random.nextLong(replica.getDurableLength() + 1);
      int length = (int) random.nextLong(replica.getDurableLength() - offset + 1);
      operations.add(
          replica
              .read(offset, length)
              .thenAccept(
                  chunks -> StoreFixture.verifyChunks(expected.blockId, offset, length, chunks)));
    } else if (choice < 20) {
      expected.stamp++;
      replica.adoptStamp(expected.stamp);
    } else if (choice < 24) {
      long length = replica.getLength();
      expected.sealedLength = random.nextBoolean() ? length : random.nextLong(length + 1);
      trackAcknowledgment(replica.seal(expected.sealedLength), replica, expected);
    } else if (choice < 36) {
      trackAcknowledgment(replica.sync(), replica, expected);
    } else {
      int length = chooseAppendLength(replica.getLength());
      StoreFixture.appendContent(replica, length, random.nextInt(4) < replicaId % 4);
      expected.length += length;
    }
  }

  private int chooseAppendLength(long offset) {
    return switch (random.nextInt(10)) {
      case 0 -> random.nextInt(70_000);
      case 1, 2 -> (int) (4096 - offset % 4096) + random.nextInt(-1, 2);
      case 3, 4 -> random.nextInt(10_000);
      default -> random.nextInt(700);
    };
  }

  private Expected trackReplica(Replica replica) {
    Expected expected = new Expected();
    expected.blockId = replica.getBlockId();
    expected.length = replica.getLength();
    expected.stamp = replica.getStamp();
    expected.sealedLength = replica.isSealed() ? replica.getLength() : -1;
    replicas.put(replica.getReplicaId(), expected);
    replica.setDurabilityListener(
        () -> {
          expected.creationAcked = true;
          expected.ackedLength = replica.getDurableLength();
        });
    return expected;
  }

  private void trackAcknowledgment(
      CompletableFuture<Void> sync, Replica replica, Expected expected) {
    long length = replica.getLength();
    long stamp = expected.stamp;
    boolean sealed = replica.isSealed();
    operations.add(
        sync.thenRun(
            () -> {
              expected.creationAcked = true;
              expected.ackedLength = Math.max(expected.ackedLength, length);
              expected.ackedStamp = Math.max(expected.ackedStamp, stamp);
              expected.sealAcked |= sealed;
            }));
  }

  /**
   * Checks a reopened store, and then expects everything that it has recovered to stay.
   *
   * @param lossAllowed whether a replica may be absent or unavailable. It may never be short or
   *     wrong.
   */
  void verifyRecovery(boolean lossAllowed) {
    operations.clear();
    for (long replicaId = 1; replicaId <= REPLICA_ID_COUNT; replicaId++) {
      Replica replica = fixture.getReplica(replicaId);
      Expected expected = replicas.remove(replicaId);
      for (ReplicaStore store : fixture.stores) {
        // After a loss, a deleted replica may return in one shard while another has its reused ID.
        if (lossAllowed
            && replica != null
            && !store.equals(fixture.getStore(replica.getBlockId()))) {
          store.deleteReplica(replicaId);
        }
      }
      if (expected == null || (expected.deletionAcked && !lossAllowed)) {
        assertThat(lossAllowed || replica == null).as("replicaId=%d is absent", replicaId).isTrue();
      } else if (replica == null || !isReadable(replica)) {
        assertThat(lossAllowed || expected.deleted || (replica == null && !expected.creationAcked))
            .as("replicaId=%d may be lost", replicaId)
            .isTrue();
      } else if (replica.getBlockId() == expected.blockId) {
        verifyReplica(replica, expected);
      } else {
        assertThat(lossAllowed && replica.isSealed()).as("a deleted replica may return").isTrue();
      }
      if (replica != null) {
        Expected recovered = trackReplica(replica);
        recovered.deleted = !replica.isAvailable();
        trackAcknowledgment(replica.sync(), replica, recovered);
      }
    }
  }

  private boolean isReadable(Replica replica) {
    int length = (int) replica.getDurableLength();
    Replica.Chunks chunks =
        fixture.simulation.await(replica.read(0, length).exceptionally(error -> null));
    if (chunks == null) {
      assertThat(replica.isAvailable()).isFalse();
    } else {
      StoreFixture.verifyChunks(replica.getBlockId(), 0, length, chunks);
    }
    return replica.isAvailable();
  }

  private static void verifyReplica(Replica replica, Expected expected) {
    assertThat(replica.getDurableLength()).isEqualTo(replica.getLength());
    if (replica.isSealed()) {
      assertThat(replica.getLength()).isEqualTo(expected.sealedLength);
    } else {
      assertThat(expected.sealAcked).as("an open replica has an acknowledged seal").isFalse();
      assertThat(replica.getLength()).isBetween(expected.ackedLength, expected.length);
      assertThat(replica.getStamp()).isBetween(expected.ackedStamp, expected.stamp);
    }
  }
}
