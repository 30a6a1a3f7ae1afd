package io.chainfs.transport.simulation;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Virtual time for a set of simulated processes, all driven by the calling thread. A run is a
 * function of the seed. An exception in any task propagates to the caller of the run method.
 *
 * <p>Between runs a test may call loop-confined objects directly.
 */
public final class Simulation {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimulatedNetwork network;
  private long nowNanos;
  private long eventCount;

  private static final class Event implements Comparable<Event>, EventLoop.Timer {
    private final long timeNanos;
    private final long sequence;
    private Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  public long getSeed() {
    return seed;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the link faults and frame interceptors. */
  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the virtual time since the start. */
  public long nanoTime() {
    return nowNanos;
  }

  /**
   * Starts a process on the host {@code name}, whose addresses are by convention {@code name:port}.
   * Starting the name of a terminated process restarts that host.
   */
  public SimulatedProcess startProcess(String name) {
    network.setPowered(name, true);
    return new SimulatedProcess(this, name, random.split());
  }

  /** Schedules a task that belongs to no process, so no crash or pause affects it. */
  public EventLoop.Timer schedule(Duration delay, Runnable task) {
    return scheduleNanos(delay.toNanos(), task);
  }

  EventLoop.Timer scheduleNanos(long delayNanos, Runnable task) {
    Event event = new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task);
    events.add(event);
    return event;
  }

  /**
   * Runs a task of a thread that may call {@link #blockTask}, and returns its duration. The clock
   * then returns to the start, so the task must schedule nothing.
   */
  public Duration runBlockingTask(Runnable task) {
    long startNanos = nowNanos;
    try {
      task.run();
      return Duration.ofNanos(nowNanos - startNanos);
    } finally {
      nowNanos = startNanos;
    }
  }

  /** Advances the clock inside {@link #runBlockingTask}. */
  public void blockTask(long durationNanos) {
    nowNanos += durationNanos;
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT);
  }

  /** Throws an {@link AssertionError} unless {@code condition} holds within {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition not met within timeout=" + timeout + ", seed=" + seed);
    }
  }

  /** Evaluates {@code condition} after every event, and returns whether it held in time. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      Event event = events.remove();
      if (event.task != null) {
        nowNanos = event.timeNanos;
        event.task.run();
      }
    }
    return true;
  }

  /**
   * Runs until {@code future} is done. A failure is thrown as by {@link CompletableFuture#join}.
   */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  /** Runs until {@code future} is done, and returns the error with which it must have failed. */
  public ChainFsException awaitFailure(CompletableFuture<?> future) {
    Throwable error = await(future.handle((value, failure) -> failure));
    if (error == null) {
      throw new AssertionError(
          "expected a failure, but got value=" + future.join() + ", seed=" + seed);
    }
    return ChainFsException.from(error);
  }
}
