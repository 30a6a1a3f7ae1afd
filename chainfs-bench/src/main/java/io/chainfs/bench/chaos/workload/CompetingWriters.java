package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Three clients that take one file from each other. While the holder keeps writing, the other two
 * concurrently try to append, recover the lease, and try to append again.
 */
final class CompetingWriters {
  private static final int CLIENT_COUNT = 3;
  private static final int TAKEOVERS_PER_FILE = 8;
  private static final long MAX_LEASE_MILLIS = 1000;
  private static final int MAX_RECORD_BYTES = 8 << 10;
  private static final int FLUSHES_PER_STATUS = 16;
  private static final long FLUSH_INTERVAL_MILLIS = 2;

  private record Lease(RecordingClient client, RecordingWriter writer) {}

  private final WorkloadContext context;
  private final FilePool files;
  private final List<RecordingClient> clients = new ArrayList<>();
  private final CountDownLatch firstTakeover = new CountDownLatch(1);
  private volatile @Nullable String currentPath;

  CompetingWriters(WorkloadContext context, FilePool files) throws IOException {
    this.context = context;
    this.files = files;
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(context.connectRecordingClient());
    }
  }

  Optional<String> getCurrentPath() {
    return Optional.ofNullable(currentPath);
  }

  /** Returns at the latest at {@code deadline}, a {@link System#nanoTime} value. */
  void awaitFirstTakeover(long deadline) throws InterruptedException {
    firstTakeover.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  void writeFile() throws InterruptedException {
    Lease lease = new Lease(clients.get(0), files.createFile(clients.get(0), "contended"));
    currentPath = lease.writer().getPath();
    for (int index = 0; index < TAKEOVERS_PER_FILE && !context.isStopping(); index++) {
      List<Lease> successors = preemptLease(lease);
      firstTakeover.countDown();
      if (successors.size() != 1) {
        // A failed call may take effect later, which would make the order of leases ambiguous.
        successors.forEach(successor -> successor.writer().abandonFile());
        files.recoverFile(lease.client(), lease.writer());
        return;
      }
      lease = successors.get(0);
    }
    files.closeFile(lease.client(), lease.writer());
  }

  /** Ends the writer of {@code lease}, and returns the leases that its competitors obtained. */
  private List<Lease> preemptLease(Lease lease) throws InterruptedException {
    String path = lease.writer().getPath();
    List<Lease> successors = new CopyOnWriteArrayList<>();
    Consumer<RecordingClient> append =
        client -> {
          RecordingWriter writer = client.appendToFile(path);
          if (writer != null) {
            successors.add(new Lease(client, writer));
          }
        };
    AtomicBoolean closeRequested = new AtomicBoolean();
    Thread holder =
        Tasks.startTask(
            "lease-holder", context.getErrors(), () -> writeRecords(lease, closeRequested));
    try {
      context.sleepRandomly(MAX_LEASE_MILLIS);
      runCompetitors(lease, append);
      if (successors.isEmpty()) {
        // Sometimes the holder's close races with the recovery.
        closeRequested.set(ThreadLocalRandom.current().nextInt(4) == 0);
        AtomicInteger recoveryCount = new AtomicInteger();
        runCompetitors(lease, client -> recoveryCount.addAndGet(client.recoverLease(path) ? 1 : 0));
        if (recoveryCount.get() == CLIENT_COUNT - 1) {
          runCompetitors(lease, append);
        }
      }
    } finally {
      closeRequested.set(true);
    }
    holder.join();
    return successors;
  }

  private void runCompetitors(Lease lease, Consumer<RecordingClient> action)
      throws InterruptedException {
    List<RecordingClient> competitors =
        clients.stream().filter(client -> !client.equals(lease.client())).toList();
    Tasks.runParallel(
        "competitor",
        competitors.size(),
        competitors.size(),
        context.getErrors(),
        index -> action.accept(competitors.get(index)));
  }

  /** Writes one more record after {@code closeRequested}, so that a fenced writer always tries. */
  private static void writeRecords(Lease lease, AtomicBoolean closeRequested)
      throws InterruptedException {
    RecordingWriter writer = lease.writer();
    byte[] buffer = new byte[MAX_RECORD_BYTES];
    boolean lastRecord = false;
    for (int index = 0; !lastRecord && !writer.hasFailed(); index++) {
      lastRecord = closeRequested.get();
      writer.writeBytes(buffer, 1 + ThreadLocalRandom.current().nextInt(buffer.length));
      writer.flushAsync().join();
      if (index % FLUSHES_PER_STATUS == 0) {
        lease.client().readStatus(writer.getPath());
      }
      Thread.sleep(FLUSH_INTERVAL_MILLIS);
    }
    writer.closeFile();
  }
}
