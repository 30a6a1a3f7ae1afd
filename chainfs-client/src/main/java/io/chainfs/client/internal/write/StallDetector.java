package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ProbeStreamRequest;
import io.chainfs.protocol.message.ProbeStreamResponse;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a stream's acks. After an adaptive timeout it probes all members directly, and fails the
 * stream if {@link StallDiagnosis} finds a fault. A timeout alone blames nobody.
 */
final class StallDetector {
  /** Timeouts are this multiple of an observed latency. */
  private static final int LATENCY_FACTOR = 4;

  private static final int BULK_TIMEOUT_FACTOR = 2;
  private static final Duration MAX_ADAPTIVE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** A stall without a diagnosis ends in a rebuild, in which metadata drops unreachable nodes. */
  private static final Duration UNDIAGNOSED_STALL_TIMEOUT = Duration.ofSeconds(15);

  private final WriteContext context;
  private final EventLoop loop;
  private final PipelineStream stream;
  private List<ProbeStreamResponse> previousAnswers = List.of();
  private long meanLatencyNanos;
  private long waitStartNanos;
  private long undiagnosedStartNanos;
  private long progressCount;
  private boolean waiting;

  /** A timer or a probe round is running. */
  private boolean checking;

  private boolean stopped;

  StallDetector(WriteContext context, PipelineStream stream) {
    this.context = context;
    this.loop = context.loop();
    this.stream = stream;
  }

  void startWaiting() {
    if (!waiting) {
      waiting = true;
      waitStartNanos = loop.nanoTime();
      undiagnosedStartNanos = waitStartNanos;
    }
    if (!checking) {
      scheduleCheck(getTimeoutNanos());
    }
  }

  void recordProgress(boolean stillWaiting) {
    long nowNanos = loop.nanoTime();
    // The first ack includes the prefix copy, so it is not a latency sample.
    if (waiting && progressCount > 0) {
      meanLatencyNanos += (nowNanos - waitStartNanos - meanLatencyNanos) / 8;
    }
    progressCount++;
    waiting = stillWaiting;
    waitStartNanos = nowNanos;
    undiagnosedStartNanos = nowNanos;
  }

  long getWaitStartNanos() {
    return waiting ? waitStartNanos : loop.nanoTime();
  }

  void stop() {
    stopped = true;
  }

  private long getTimeoutNanos() {
    return Math.max(
        context.ackTimeout().toNanos() * (stream.isBulk() ? BULK_TIMEOUT_FACTOR : 1),
        Math.min(MAX_ADAPTIVE_TIMEOUT.toNanos(), LATENCY_FACTOR * meanLatencyNanos));
  }

  private void scheduleCheck(long delayNanos) {
    checking = true;
    long scheduledProgressCount = progressCount;
    loop.schedule(
        Duration.ofNanos(delayNanos),
        () -> {
          if (progressCount != scheduledProgressCount) {
            previousAnswers = List.of();
          }
          checkTimeout();
        });
  }

  private void checkTimeout() {
    checking = waiting && !stopped;
    if (!checking) {
      return;
    }
    long remainingNanos = waitStartNanos + getTimeoutNanos() - loop.nanoTime();
    if (remainingNanos > 0) {
      scheduleCheck(remainingNanos);
    } else {
      new ProbeRound().start();
    }
  }

  /** Probes all members. It ends when all have answered, or some time after the first answer. */
  private final class ProbeRound {
    private final Map<Integer, ProbeStreamResponse> answers = new TreeMap<>();
    private final long startNanos = loop.nanoTime();
    private final long startProgressCount = progressCount;
    private final long sentFrameCount = stream.getSentFrameCount();
    private int pendingCount = Limits.REPLICA_COUNT;
    private boolean finished;

    void start() {
      ProbeStreamRequest request =
          ProbeStreamRequest.newBuilder().setStamp(stream.getStamp()).build();
      for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
        int memberIndex = index;
        context
            .rpc()
            .call(
                stream.getPipeline().getMembers(index).getAddress(),
                StorageMethods.PROBE_STREAM,
                request,
                PROBE_TIMEOUT)
            .whenComplete(
                (answer, error) -> recordAnswer(memberIndex, error == null ? answer : null));
      }
    }

    private void recordAnswer(int memberIndex, @Nullable ProbeStreamResponse answer) {
      if (answer != null) {
        answers.put(memberIndex, answer);
        if (answers.size() == 1) {
          scheduleDeadline(getAnswerTimeout(answer));
        }
      }
      if (--pendingCount == 0) {
        finish();
      }
    }

    /** The other members get longer if the first one to answer is slow or overloaded too. */
    private Duration getAnswerTimeout(ProbeStreamResponse firstAnswer) {
      long delayNanos =
          Math.max(
              loop.nanoTime() - startNanos,
              Duration.ofMillis(firstAnswer.getRecentPauseMillis()).toNanos());
      return Duration.ofNanos(getTimeoutNanos() + LATENCY_FACTOR * delayNanos);
    }

    private void scheduleDeadline(Duration delay) {
      long dueNanos = loop.nanoTime() + delay.toNanos();
      loop.schedule(
          delay,
          () -> {
            // A late timer means that this process was paused, and answers may be unread.
            if (!finished && loop.nanoTime() - dueNanos > delay.toNanos() / LATENCY_FACTOR) {
              scheduleDeadline(delay);
            } else {
              finishAfterGracePeriod();
            }
          });
    }

    private void finishAfterGracePeriod() {
      Duration gracePeriod =
          IntStream.range(0, Limits.REPLICA_COUNT)
              .filter(index -> !answers.containsKey(index))
              .mapToObj(stream.getPipeline()::getMembers)
              .map(member -> StallDiagnosis.getGracePeriod(member, answers.values()))
              .min(Duration::compareTo)
              .orElse(Duration.ZERO);
      if (finished || gracePeriod.isZero()) {
        finish();
      } else {
        loop.schedule(gracePeriod, this::finish);
      }
    }

    private void finish() {
      if (finished) {
        return;
      }
      finished = true;
      if (stopped || progressCount != startProgressCount) {
        previousAnswers = List.of();
        checkTimeout();
        return;
      }
      if (answers.values().stream().anyMatch(ProbeStreamResponse::getCopying)) {
        undiagnosedStartNanos = loop.nanoTime();
      }
      ChainFault fault =
          new StallDiagnosis(
                  stream.getPipeline(),
                  sentFrameCount,
                  stream.getAckedLength(),
                  stream.isBulk(),
                  Duration.ofNanos(getTimeoutNanos()))
              .findFault(answers, previousAnswers);
      if (fault == null
          && loop.nanoTime() - undiagnosedStartNanos > UNDIAGNOSED_STALL_TIMEOUT.toNanos()) {
        fault =
            new ChainFault(
                List.of(),
                new ChainFsException(
                    ErrorCode.TIMEOUT,
                    "no ack for %d s; %d of 3 members answer probes"
                        .formatted(UNDIAGNOSED_STALL_TIMEOUT.toSeconds(), answers.size())));
      }
      if (fault != null) {
        stream.failStalled(fault);
      } else {
        previousAnswers = List.copyOf(answers.values());
        // Rounds become rarer as the stall grows, so that probes do not add to an overload.
        scheduleCheck(
            Math.max(
                getTimeoutNanos(), (loop.nanoTime() - undiagnosedStartNanos) / LATENCY_FACTOR));
      }
    }
  }
}
