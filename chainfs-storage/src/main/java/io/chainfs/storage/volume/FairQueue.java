package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one device among the {@link WorkClass}es by start-time fair queuing. All
 * shards share it. Thread-safe.
 *
 * <p>A task advances the virtual time of its class by its duration divided by the weight, and the
 * class with the lowest virtual time runs next. The log is one more class, which never waits here.
 * While flushes are frequent it always has a write to issue, so its virtual time is the elapsed
 * time, and no class may run ahead of it. Because durations are charged and not bytes, a device
 * that slows down receives less background work.
 */
public final class FairQueue {
  /**
   * Creates a task when it may start, so that a write includes the bytes that arrived meanwhile.
   */
  public interface TaskFactory {
    /** Runs on the submitter's loop. Returns null if the work has become unnecessary. */
    Disk.@Nullable Task createTask();
  }

  private static final int LOG_WEIGHT = 100;

  /** One blocked task must not delay its class for a multiple of the time that it was blocked. */
  private static final long MAX_CHARGE_NANOS = Duration.ofMillis(250).toNanos();

  // A leaky bucket, which stays above the threshold at more than 160 appends per second. Bulk
  // streams log fewer, at their block boundaries.
  private static final long ACTIVITY_NANOS_PER_APPEND = Duration.ofSeconds(1).toNanos() / 160;
  private static final long ACTIVITY_THRESHOLD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_ACTIVITY_NANOS = Duration.ofMillis(200).toNanos();

  private final int threadCount;
  private final Map<WorkClass, Flow> flows = new EnumMap<>(WorkClass.class);
  private final Map<Disk.Queue, Integer> runningCounts = new EnumMap<>(Disk.Queue.class);
  private volatile long logActivityEndNanos;
  private long virtualNanos;
  private long lastUpdateNanos;
  private long wakeUpNanos;

  public FairQueue(int threadCount, int bulkWeight, long nowNanos) {
    this.threadCount = threadCount;
    logActivityEndNanos = nowNanos;
    lastUpdateNanos = nowNanos;
    wakeUpNanos = nowNanos;
    for (WorkClass workClass : WorkClass.values()) {
      boolean scaled =
          workClass == WorkClass.BULK
              || workClass == WorkClass.REPAIR
              || workClass == WorkClass.BULK_READ;
      flows.put(
          workClass,
          new Flow(
              workClass,
              scaled ? Math.max(1, workClass.weight * bulkWeight / 100) : workClass.weight));
    }
  }

  /** Concurrent calls may lose an update, which matters only near the threshold. */
  public void recordLogWrite(int appendCount, long nowNanos) {
    long activityNanos =
        Math.max(0, logActivityEndNanos - nowNanos) + appendCount * ACTIVITY_NANOS_PER_APPEND;
    logActivityEndNanos = nowNanos + Math.min(MAX_ACTIVITY_NANOS, activityNanos);
  }

  /** Returns whether a log on this device receives frequent flushes. */
  public boolean isLogBusy(long nowNanos) {
    return logActivityEndNanos - nowNanos > ACTIVITY_THRESHOLD_NANOS;
  }

  /** Must be called on {@code loop}. The factory may run inside this call. */
  void submit(EventLoop loop, Volume volume, WorkClass workClass, TaskFactory factory) {
    synchronized (this) {
      advanceVirtualTime(loop.nanoTime());
      Flow flow = Objects.requireNonNull(flows.get(workClass));
      if (flow.requests.isEmpty()) {
        flow.virtualNanos = Math.max(flow.virtualNanos, virtualNanos);
      }
      flow.requests.add(new Request(loop, volume, flow, factory));
    }
    dispatchRequests(loop);
  }

  private void dispatchRequests(EventLoop currentLoop) {
    for (Request request = takeRequest(currentLoop);
        request != null;
        request = takeRequest(currentLoop)) {
      if (request.loop.equals(currentLoop)) {
        request.start();
      } else {
        request.startOnOwnLoop();
      }
    }
  }

  private synchronized @Nullable Request takeRequest(EventLoop loop) {
    Flow next = null;
    for (Flow flow : flows.values()) {
      if (flow.canStart() && (next == null || flow.virtualNanos < next.virtualNanos)) {
        next = flow;
      }
    }
    if (next == null) {
      return null;
    }
    long nowNanos = loop.nanoTime();
    advanceVirtualTime(nowNanos);
    long leadNanos = next.virtualNanos - virtualNanos;
    if (leadNanos > 0 && isLogBusy(nowNanos)) {
      if (wakeUpNanos - nowNanos <= 0 || wakeUpNanos - nowNanos > leadNanos) {
        wakeUpNanos = nowNanos + leadNanos;
        loop.schedule(Duration.ofNanos(leadNanos), () -> onTimer(loop));
      }
      return null;
    }
    virtualNanos = Math.max(virtualNanos, next.virtualNanos);
    Request request = next.requests.remove();
    // The estimate keeps a class from starting several tasks before the first is charged.
    request.estimatedCharge = next.lastCharge;
    next.virtualNanos += next.lastCharge;
    next.addRunningTasks(1);
    return request;
  }

  private void onTimer(EventLoop loop) {
    synchronized (this) {
      wakeUpNanos = loop.nanoTime();
    }
    dispatchRequests(loop);
  }

  private void advanceVirtualTime(long nowNanos) {
    if (nowNanos - lastUpdateNanos > 0) {
      virtualNanos += isLogBusy(nowNanos) ? nowNanos - lastUpdateNanos : 0;
      lastUpdateNanos = nowNanos;
    }
  }

  private synchronized void chargeRequest(Request request, long durationNanos) {
    Flow flow = request.flow;
    flow.lastCharge = Math.min(durationNanos, MAX_CHARGE_NANOS) * LOG_WEIGHT / flow.weight;
    // A class that cannot use its share, for lack of threads, saves only a bounded credit.
    flow.virtualNanos =
        Math.max(
            flow.virtualNanos + flow.lastCharge - request.estimatedCharge,
            virtualNanos - MAX_CHARGE_NANOS);
    flow.addRunningTasks(-1);
  }

  /** The state of one work class. */
  private final class Flow {
    private final Disk.Queue queue;
    private final int weight;
    private final int maxRunningCount;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long virtualNanos;
    private long lastCharge;
    private int runningCount;

    Flow(WorkClass workClass, int weight) {
      this.weight = weight;
      queue = workClass.queue;
      maxRunningCount = (threadCount * workClass.threadPercent + 99) / 100;
    }

    boolean canStart() {
      return !requests.isEmpty()
          && runningCount < maxRunningCount
          && runningCounts.getOrDefault(queue, 0) < threadCount;
    }

    void addRunningTasks(int count) {
      runningCount += count;
      runningCounts.merge(queue, count, Integer::sum);
    }
  }

  private final class Request implements Disk.Task {
    private final EventLoop loop;
    private final Volume volume;
    private final Flow flow;
    private final TaskFactory factory;
    private Disk.@Nullable Task task;
    private long estimatedCharge;
    private long startNanos;
    private long endNanos;

    Request(EventLoop loop, Volume volume, Flow flow, TaskFactory factory) {
      this.loop = loop;
      this.volume = volume;
      this.flow = flow;
      this.factory = factory;
    }

    void start() {
      task = factory.createTask();
      if (task == null) {
        chargeRequest(this, 0);
      } else {
        startNanos = loop.nanoTime();
        endNanos = startNanos;
        volume.getDisk().submit(loop, flow.queue, this);
      }
    }

    void startOnOwnLoop() {
      loop.execute(
          () -> {
            start();
            dispatchRequests(loop);
          });
    }

    @Override
    public void run(Directory directory) throws IOException {
      Objects.requireNonNull(task).run(directory);
      endNanos = loop.nanoTime();
    }

    @Override
    public void complete(@Nullable IOException error) {
      chargeRequest(this, endNanos - startNanos);
      // The task's successor is queued first, so that it competes for the thread.
      Objects.requireNonNull(task).complete(error == null ? null : volume.translateError(error));
      dispatchRequests(loop);
    }
  }
}
