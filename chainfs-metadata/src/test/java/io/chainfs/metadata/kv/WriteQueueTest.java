package io.chainfs.metadata.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final Mutation put = new Mutation(new byte[] {1}, new byte[] {2});
  private final Mutation delete = new Mutation(new byte[] {1}, null);
  private final Semaphore startedWrites = new Semaphore(0);
  private final Semaphore permittedWrites = new Semaphore(0);
  private final List<Mutation> written = new CopyOnWriteArrayList<>();
  private final List<IOException> errors = new CopyOnWriteArrayList<>();

  @Test
  void newestMutationStaysVisibleUntilItIsWritten() throws IOException {
    try (WriteQueue queue = new WriteQueue(this::writeBatch, errors::add)) {
      queue.addBatch(List.of(put));
      queue.addBatch(List.of(delete));
      permittedWrites.release();
      startedWrites.acquireUninterruptibly(2);
      assertThat(queue.findMutation(new byte[] {1})).isSameAs(delete);

      permittedWrites.release();
      queue.awaitWrites();
      assertThat(written).containsExactly(put, delete);
      assertThat(queue.findMutation(new byte[] {1})).isNull();
    }
  }

  @Test
  void noBatchIsWrittenAfterAFailedOne() throws IOException {
    IOException failure = new IOException("injected failure");
    WriteQueue.Writer writer =
        mutations -> {
          writeBatch(mutations);
          throw failure;
        };
    try (WriteQueue queue = new WriteQueue(writer, errors::add)) {
      queue.addBatch(List.of(put));
      queue.addBatch(List.of(delete));
      permittedWrites.release(2);

      assertThatThrownBy(queue::awaitWrites).isSameAs(failure);
      assertThatThrownBy(() -> queue.addBatch(List.of(put))).isSameAs(failure);
      assertThat(written).containsExactly(put);
      assertThat(errors).containsExactly(failure);
      assertThat(queue.findMutation(new byte[] {1})).isSameAs(delete);
    }
  }

  private void writeBatch(List<Mutation> mutations) {
    startedWrites.release();
    permittedWrites.acquireUninterruptibly();
    written.addAll(mutations);
  }
}
