package io.chainfs.transport.simulation;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The event loop of a simulated process. */
final class SimulatedEventLoop implements EventLoop {
  private static final long EPOCH_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  /** Time advances between iterations, so a task that resubmits itself does not stop the clock. */
  private static final int MAX_TASKS_PER_ITERATION = 256;

  private static final long ITERATION_NANOS = 1_000;

  /** As in production, tasks and writes run after this many socket reads. */
  private static final int MAX_READS_PER_ITERATION = 16;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final long originNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> afterBatchTasks = new ArrayDeque<>();
  private final Queue<Runnable> socketWrites = new ArrayDeque<>();
  private final Queue<Runnable> socketReads = new ArrayDeque<>();
  private CpuCosts cpuCosts = CpuCosts.NONE;
  private long busyUntilNanos;
  private long clockOffsetMillis;
  private boolean iterationPending;
  private boolean paused;
  private boolean terminated;

  SimulatedEventLoop(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
    this.originNanos = random.nextLong(1L << 40, 1L << 50);
  }

  /** Creates another loop with the same clocks. */
  SimulatedEventLoop(SimulatedEventLoop sibling) {
    simulation = sibling.simulation;
    random = sibling.random;
    originNanos = sibling.originNanos;
    clockOffsetMillis = sibling.clockOffsetMillis;
    paused = sibling.paused;
    cpuCosts = sibling.cpuCosts;
  }

  @Override
  public long nanoTime() {
    return originNanos + simulation.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return EPOCH_MILLIS + clockOffsetMillis + simulation.nanoTime() / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean inEventLoop() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    enqueue(tasks, task, 0);
  }

  @Override
  public void executeAfterBatch(Runnable task) {
    enqueue(afterBatchTasks, task, 0);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return new ScheduledTask(delay, task);
  }

  void scheduleSocketWrite(Runnable write) {
    enqueue(socketWrites, write, 0);
  }

  /**
   * Runs {@code task} within {@code delayNanos}, in one batch with the input that arrives by then.
   */
  void dispatch(Runnable task, long delayNanos) {
    if (delayNanos > 0 || iterationPending || !isActive() || getBusyNanos() > 0) {
      enqueue(tasks, task, delayNanos);
    } else {
      tasks.add(task);
      runIteration();
    }
  }

  void setCpuCosts(CpuCosts costs) {
    cpuCosts = costs;
  }

  boolean hasCpuLimit() {
    return !cpuCosts.equals(CpuCosts.NONE);
  }

  /** Queues a read behind those of the other ready sockets. */
  void scheduleSocketRead(Runnable read) {
    enqueue(socketReads, read, 0);
  }

  /** Delays the next iteration by the cost of one read or write. */
  void chargeSystemCall(int frameCount, long byteCount) {
    busyUntilNanos =
        simulation.nanoTime() + getBusyNanos() + cpuCosts.computeNanos(frameCount, byteCount);
  }

  void jumpClock(Duration offset) {
    clockOffsetMillis += offset.toMillis();
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    requestIteration(0);
  }

  boolean isTerminated() {
    return terminated;
  }

  void terminate() {
    terminated = true;
    tasks.clear();
    afterBatchTasks.clear();
    socketWrites.clear();
    socketReads.clear();
  }

  private long getBusyNanos() {
    return Math.max(0, busyUntilNanos - simulation.nanoTime());
  }

  private boolean isActive() {
    return !paused && !terminated;
  }

  private void enqueue(Queue<Runnable> queue, Runnable task, long delayNanos) {
    if (!terminated) {
      queue.add(task);
      requestIteration(delayNanos);
    }
  }

  private void requestIteration(long delayNanos) {
    if (!iterationPending && isActive()) {
      iterationPending = true;
      simulation.scheduleNanos(Math.max(delayNanos, getBusyNanos()), this::runIteration);
    }
  }

  private void runIteration() {
    iterationPending = true;
    try {
      runTasks(tasks, MAX_TASKS_PER_ITERATION);
      runTasks(socketReads, MAX_READS_PER_ITERATION);
      runTasks(afterBatchTasks, MAX_TASKS_PER_ITERATION);
      runTasks(socketWrites, MAX_TASKS_PER_ITERATION);
    } finally {
      iterationPending = false;
      if (!tasks.isEmpty()
          || !afterBatchTasks.isEmpty()
          || !socketWrites.isEmpty()
          || !socketReads.isEmpty()) {
        requestIteration(ITERATION_NANOS);
      }
    }
  }

  private void runTasks(Queue<Runnable> queue, int maxCount) {
    for (int count = 0; count < maxCount && isActive() && !queue.isEmpty(); count++) {
      queue.remove().run();
    }
  }

  private final class ScheduledTask implements Timer, Runnable {
    private final Timer event;
    private Runnable task;

    ScheduledTask(Duration delay, Runnable task) {
      this.task = task;
      this.event = simulation.scheduleNanos(Math.max(1, delay.toNanos()), () -> dispatch(this, 0));
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      event.cancel();
    }
  }
}
