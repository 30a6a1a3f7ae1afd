package io.chainfs.storage.volume;

import io.chainfs.storage.disk.DeviceSchedule;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one device among the {@link WorkClass}es by start-time fair queuing. All
 * shards share it. Thread-safe.
 *
 * <p>A task advances the virtual time of its class by its duration divided by the weight, and the
 * class with the lowest virtual time runs next. The log never waits here. While its flushes are
 * frequent, no class may run ahead of the elapsed time, and the {@link BackgroundThrottle} scales
 * the weights of the background classes. Each of their tasks then also waits for a slot in the
 * {@link DeviceSchedule}, so that all classes and processes together stay within that share. A
 * class with a floor also reserves a slot of that floor, and takes the earlier of the two.
 */
public final class FairQueue {
  /**
   * Creates a task when it may start, so that a write includes the bytes that arrived meanwhile.
   */
  public interface TaskFactory {
    /** Runs on the submitter's loop. Returns null if the work has become unnecessary. */
    Disk.@Nullable Task createTask();
  }

  /** One blocked task must not delay its class for a multiple of the time that it was blocked. */
  private static final long MAX_CHARGE_NANOS = Duration.ofMillis(250).toNanos();

  /** Covers a late timer. More credit would end each pause with a burst. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(2).toNanos();

  // A leaky bucket, which stays above the threshold at more than 160 appends per second. Bulk
  // streams log fewer, at their block boundaries. It does not drain while appends are being
  // written,
  // because a saturated device completes few of them.
  private static final long ACTIVITY_NANOS_PER_APPEND = Duration.ofSeconds(1).toNanos() / 160;
  private static final long ACTIVITY_THRESHOLD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_ACTIVITY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_EXPECTED_WRITE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A slow device, which takes the share to its minimum, is no reason to stop cached reads. */
  private static final double MIN_PROCESSOR_SHARE = 0.25;

  private static final long READ_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final int threadCount;
  private final BackgroundThrottle throttle;
  private final DeviceSchedule schedule;
  private final Map<WorkClass, Flow> flows = new EnumMap<>(WorkClass.class);
  private final Map<Disk.Queue, Integer> runningCounts = new EnumMap<>(Disk.Queue.class);
  private final List<Request> runningReads = new ArrayList<>();
  private final List<Request> countedWrites = new ArrayList<>();
  private volatile long logBusyEndNanos;
  private long activityNanos;
  private long lastWriteEndNanos;
  private long virtualNanos;
  private long lastUpdateNanos;
  private long wakeUpNanos;

  FairQueue(int threadCount, DeviceSchedule schedule, long nowNanos) {
    this.schedule = schedule;
    throttle = new BackgroundThrottle(schedule, nowNanos);
    this.threadCount = threadCount;
    logBusyEndNanos = nowNanos;
    lastWriteEndNanos = nowNanos;
    lastUpdateNanos = nowNanos;
    wakeUpNanos = nowNanos;
    for (WorkClass workClass : WorkClass.values()) {
      flows.put(workClass, new Flow(workClass, flows.size()));
    }
  }

  /** The times enclose only the system call, and not the wait for an event loop. */
  public synchronized void recordLogWrite(int appendCount, long startNanos, long endNanos) {
    long writeNanos = appendCount == 0 ? 0 : endNanos - startNanos;
    long idleNanos = Math.max(0, endNanos - writeNanos - lastWriteEndNanos);
    activityNanos =
        Math.min(
            MAX_ACTIVITY_NANOS,
            Math.max(0, activityNanos - idleNanos) + appendCount * ACTIVITY_NANOS_PER_APPEND);
    lastWriteEndNanos = endNanos;
    if (activityNanos > ACTIVITY_THRESHOLD_NANOS) {
      // The log stays busy during its next write, which may take twice as long as this one.
      logBusyEndNanos =
          endNanos
              + activityNanos
              - ACTIVITY_THRESHOLD_NANOS
              + Math.min(MAX_EXPECTED_WRITE_NANOS, 2 * writeNanos);
      throttle.recordLogWrite(startNanos, endNanos);
    }
  }

  /** Records the time from a log's packet to its ack, at the head of its chain. */
  public synchronized void recordFlush(long latencyNanos, long nowNanos) {
    if (isLogBusy(nowNanos)) {
      throttle.recordFlush(latencyNanos);
    }
  }

  /** See {@link BackgroundThrottle}. */
  public double getBackgroundShare() {
    return schedule.getShare();
  }

  /** Returns whether a log on this device receives frequent flushes. */
  public boolean isLogBusy(long nowNanos) {
    return logBusyEndNanos - nowNanos > 0;
  }

  /**
   * Returns whether the class's latest task starts only because its wait is bounded, and so exceeds
   * both the share and the floor.
   */
  public synchronized boolean isOverAllocation(WorkClass workClass) {
    return Objects.requireNonNull(flows.get(workClass)).slotWaitNanos
        >= DeviceSchedule.MAX_WAIT_NANOS;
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

  /** Returns whether hung reads occupy all read threads of the volume. */
  public synchronized boolean areReadsBlocked(Volume volume) {
    return runningReads.stream().filter(read -> read.hung && read.volume == volume).count()
        >= threadCount;
  }

  /** Returns the age of the volume's oldest running read, or 0. */
  public synchronized long getRunningReadNanos(Volume volume, long nowNanos) {
    return runningReads.stream()
        .filter(read -> read.volume == volume)
        .mapToLong(read -> nowNanos - read.dispatchNanos)
        .max()
        .orElse(0);
  }

  /** Stops counting the reads that hang, so that other volumes of the device get their share. */
  public void detectHungReads(EventLoop loop) {
    synchronized (this) {
      for (Request read : runningReads) {
        if (!read.hung && loop.nanoTime() - read.dispatchNanos > READ_TIMEOUT_NANOS) {
          read.hung = true;
          read.flow.addRunningTasks(-1);
        }
      }
    }
    dispatchRequests(loop);
  }

  /** Stops counting the writes of failed volumes, which may never return. */
  private void releaseFailedWrites() {
    for (int index = countedWrites.size() - 1; index >= 0; index--) {
      Request write = countedWrites.get(index);
      if (write.volume.isFailed()) {
        countedWrites.remove(index);
        write.hung = true;
        write.flow.addRunningTasks(-1);
      }
    }
  }

  /** Starts the requests that may run. Must be called on {@code currentLoop}. */
  void dispatchRequests(EventLoop currentLoop) {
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
    long nowNanos = loop.nanoTime();
    advanceVirtualTime(nowNanos);
    releaseFailedWrites();
    boolean logBusy = isLogBusy(nowNanos);
    Flow next = null;
    long minDelayNanos = Long.MAX_VALUE;
    for (Flow flow : flows.values()) {
      if (flow.canStart()) {
        long delayNanos = logBusy ? flow.reserveStart(nowNanos) : 0;
        if (delayNanos > 0) {
          minDelayNanos = Math.min(minDelayNanos, delayNanos);
        } else if (next == null || flow.virtualNanos < next.virtualNanos) {
          next = flow;
        }
      }
    }
    if (next == null) {
      scheduleWakeUp(loop, nowNanos, minDelayNanos);
      return null;
    }
    virtualNanos = Math.max(virtualNanos, next.virtualNanos);
    // The wait for a slot counts toward the class's own delay, instead of adding to it.
    long creditNanos = MAX_CREDIT_NANOS + (next.hasSlot ? next.slotWaitNanos : 0);
    next.virtualNanos = Math.max(next.virtualNanos, virtualNanos - creditNanos);
    Request request = next.requests.remove();
    request.beyondFloor = next.hasSlot && !next.hasFloorSlot;
    next.hasSlot = false;
    // The estimate keeps a class from starting several tasks before the first is charged.
    request.estimatedCharge = next.lastCharge;
    next.virtualNanos += next.lastCharge;
    next.addRunningTasks(1);
    if (next.queue == Disk.Queue.READ) {
      request.dispatchNanos = nowNanos;
      runningReads.add(request);
    } else {
      countedWrites.add(request);
    }
    return request;
  }

  private void scheduleWakeUp(EventLoop loop, long nowNanos, long delayNanos) {
    if (delayNanos != Long.MAX_VALUE
        && (wakeUpNanos - nowNanos <= 0 || wakeUpNanos - nowNanos > delayNanos)) {
      wakeUpNanos = nowNanos + delayNanos;
      loop.schedule(Duration.ofNanos(delayNanos), () -> onTimer(loop));
    }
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
    if (request.task != null) {
      flow.meanDurationNanos +=
          (Math.min(durationNanos, MAX_CHARGE_NANOS) - flow.meanDurationNanos) / 4;
    }
    boolean throttled = flow.workClass.isBackground() && isLogBusy(request.loop.nanoTime());
    double scaledNanos = durationNanos / (throttled ? flow.getShare() : 1);
    flow.lastCharge = Math.min((long) scaledNanos, MAX_CHARGE_NANOS) * 100 / flow.workClass.weight;
    if (throttled && flow.floorShare > 0) {
      flow.lastCharge = Math.min(flow.lastCharge, (long) (durationNanos / flow.floorShare));
    }
    if (request.beyondFloor) {
      throttle.recordWorkBeyondFloor(durationNanos);
    }
    flow.virtualNanos += flow.lastCharge - request.estimatedCharge;
    flow.addRunningTasks(request.hung ? 0 : -1);
    runningReads.remove(request);
    countedWrites.remove(request);
  }

  /** The state of one work class. */
  private final class Flow {
    private final Disk.Queue queue;
    private final WorkClass workClass;
    private final DeviceSchedule.Resource resource;
    private final int floorIndex;
    private final double floorShare;
    private final int maxRunningCount;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long virtualNanos;
    private long lastCharge;
    private int runningCount;
    private long meanDurationNanos;
    private boolean hasSlot;
    private boolean hasFloorSlot;
    private long slotStartNanos;
    private long slotWaitNanos;

    Flow(WorkClass workClass, int floorIndex) {
      this.workClass = workClass;
      this.floorIndex = floorIndex;
      floorShare = workClass.floorPercent / 100.0;
      queue = workClass.queue;
      resource =
          workClass == WorkClass.CACHED_READ
              ? DeviceSchedule.Resource.PROCESSOR
              : DeviceSchedule.Resource.DEVICE;
      maxRunningCount = (threadCount * workClass.threadPercent + 99) / 100;
    }

    double getShare() {
      return Math.max(
          schedule.getShare(),
          resource == DeviceSchedule.Resource.DEVICE ? 0 : MIN_PROCESSOR_SHARE);
    }

    boolean canStart() {
      return !requests.isEmpty()
          && runningCount < maxRunningCount
          && runningCounts.getOrDefault(queue, 0) < threadCount;
    }

    /** Returns for how long the class must wait beside a busy log, or a value of at most 0. */
    long reserveStart(long nowNanos) {
      long delayNanos = virtualNanos - FairQueue.this.virtualNanos;
      if (!workClass.isBackground()) {
        return delayNanos;
      }
      long pauseNanos = throttle.getPauseNanos(nowNanos);
      // The tasks whose slots fall into a pause would otherwise start together at its end.
      hasSlot &= pauseNanos == 0 || slotStartNanos - nowNanos >= pauseNanos;
      delayNanos = Math.max(delayNanos, pauseNanos);
      if (delayNanos > 0) {
        return delayNanos;
      }
      if (!hasSlot) {
        reserveSlot(nowNanos);
      }
      return slotStartNanos - nowNanos;
    }

    /** Work within a floor also uses up the share, and work within the share uses up the floor. */
    private void reserveSlot(long nowNanos) {
      long shareWaitNanos =
          schedule.reserveSlot(resource, nowNanos, (long) (meanDurationNanos / getShare()))
              - nowNanos;
      long floorWaitNanos =
          floorShare == 0
              ? Long.MAX_VALUE
              : schedule.reserveFloorSlot(
                      floorIndex, nowNanos, (long) (meanDurationNanos / floorShare))
                  - nowNanos;
      hasSlot = true;
      hasFloorSlot = floorWaitNanos <= shareWaitNanos;
      slotWaitNanos = Math.min(shareWaitNanos, floorWaitNanos);
      slotStartNanos = nowNanos + slotWaitNanos;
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
    private long dispatchNanos;
    private boolean hung;
    private boolean beyondFloor;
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
