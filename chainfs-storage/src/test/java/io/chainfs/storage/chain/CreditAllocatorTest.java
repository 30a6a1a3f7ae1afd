package io.chainfs.storage.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CreditAllocatorTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();

  private final Queue<CreditWindow> admittedWindows = new ArrayDeque<>();
  private CreditAllocator allocator = createAllocator(BUDGET_BYTES, /* head= */ true);

  @Test
  void clientGainsNothingByOpeningMoreStreams() {
    List<CreditWindow> greedy = Stream.generate(() -> createBackloggedWindow(1)).limit(64).toList();
    CreditWindow single = createBackloggedWindow(2);

    assertThat(single.grantCredit()).isEqualTo(BUDGET_BYTES / 2);
    assertThat(sumGrants(greedy)).isEqualTo(BUDGET_BYTES / 2);
  }

  @Test
  void shareOfAnIdleOrEndedStreamReturnsToTheOthers() {
    CreditWindow busy = createBackloggedWindow(1);
    CreditWindow idle = createBackloggedWindow(2);
    createBackloggedWindow(3).release();
    idle.recordAck(Limits.INITIAL_CREDIT_BYTES);

    assertThat(idle.expireAdmission(TICK_NANOS)).isFalse();
    assertThat(idle.expireAdmission(TICK_NANOS)).isTrue();
    assertThat(idle.grantCredit()).isEqualTo(Limits.INITIAL_CREDIT_BYTES + (64 << 10));
    assertThat(busy.grantCredit()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void creditOfManyIdleStreamsIsBounded() {
    assertThat(sumGrants(LongStream.range(0, 2000).mapToObj(this::createWindow).toList()))
        .isBetween(BUDGET_BYTES, 4 * BUDGET_BYTES);
  }

  @Test
  void idleWindowDoesNotExceedTheShareOfABackloggedClient() {
    int clientCount = 128;
    CreditWindow idle = createWindow(0);
    LongStream.rangeClosed(1, clientCount).forEach(this::createBackloggedWindow);

    assertThat(idle.grantCredit()).isEqualTo(BUDGET_BYTES / clientCount);
  }

  @Test
  void headAdmitsClientsInRoundRobinOrder() {
    allocator = createAllocator(8 << 10, /* head= */ true);
    Stream.of(1, 1, 1, 1, 1, 1, 2, 3).map(this::createBackloggedWindow).toList().stream()
        .filter(window -> !window.isAdmitted())
        .forEach(window -> window.recordAck(Limits.INITIAL_CREDIT_BYTES));
    List<Long> clientIds = new ArrayList<>();

    for (int count = 0; count < 302; count++) {
      assertThat(admittedWindows).hasSize(2);
      CreditWindow window = admittedWindows.remove();
      clientIds.add(window.getClientId());
      long length = Math.max(Limits.INITIAL_CREDIT_BYTES, window.grantCredit());
      window.recordReceipt(length);
      window.recordAck(length);
    }

    for (long clientId = 2; clientId <= 3; clientId++) {
      assertThat(clientIds).filteredOn(Long.valueOf(clientId)::equals).hasSizeGreaterThan(70);
    }
  }

  @Test
  void stalledStreamGivesUpItsAdmission() {
    allocator = createAllocator(4 << 10, /* head= */ true);
    CreditWindow stalled = createBackloggedWindow(1);
    CreditWindow waiting = createBackloggedWindow(2);
    waiting.recordAck(Limits.INITIAL_CREDIT_BYTES);
    assertThat(waiting.isWaiting()).isTrue();
    assertThat(allocator.getOverloadNanos()).isPositive();

    for (int count = 0; count < 9; count++) {
      stalled.expireAdmission(TICK_NANOS);
    }

    assertThat(stalled.isAdmitted()).isFalse();
    assertThat(waiting.grantCredit()).isGreaterThan(Limits.INITIAL_CREDIT_BYTES);
  }

  @Test
  void turnOfAStreamIsProportionalToItsBacklog() {
    allocator = createAllocator(512 << 10, /* head= */ true);
    List<CreditWindow> windows = createWindowsWithOneLargeBacklog();

    serveWindows(10 * windows.size());

    long ordinaryBytes = windows.get(1).getSendLimit();
    assertThat(windows.get(0).getSendLimit()).isBetween(6 * ordinaryBytes, 16 * ordinaryBytes);
  }

  /** A stream is admitted again, with another weight, before its earlier admission is removed. */
  @Test
  void changedWeightLeavesNoQuantumInUse() {
    allocator = createAllocator(512 << 10, /* head= */ true);
    List<CreditWindow> windows = createWindowsWithOneLargeBacklog();
    serveWindows(windows.size());
    windows.subList(1, windows.size()).forEach(CreditWindow::release);
    CreditWindow busy = windows.get(0);
    busy.recordReceipt(busy.getSendLimit());
    busy.recordAck(busy.getSendLimit());

    busy.release();

    assertThat(LongStream.range(0, 17).mapToObj(this::createBackloggedWindow))
        .filteredOn(CreditWindow::isAdmitted)
        .hasSize(16);
  }

  @Test
  void otherMembersDoNotSplitAWeightedTurn() {
    allocator = createAllocator(512 << 10, /* head= */ false);
    List<CreditWindow> windows = createWindowsWithOneLargeBacklog();

    assertThat(windows.get(0).grantCredit()).isEqualTo(10 * windows.get(1).grantCredit());
  }

  @Test
  void otherMembersAdmitEveryStream() {
    allocator = createAllocator(8 << 10, /* head= */ false);

    assertThat(LongStream.range(0, 100).mapToObj(this::createBackloggedWindow))
        .allMatch(CreditWindow::isAdmitted);
  }

  private static CreditAllocator createAllocator(long budgetBytes, boolean head) {
    Duration delay = Duration.ofNanos(TICK_NANOS);
    var policy = new CreditBudget.Policy(budgetBytes, budgetBytes, budgetBytes, delay, delay);
    return new CreditAllocator(new CreditBudget(() -> 0, policy), BUDGET_BYTES, head);
  }

  private CreditWindow createWindow(long clientId) {
    CreditWindow[] window = new CreditWindow[1];
    window[0] = new CreditWindow(allocator, clientId, 0, () -> admittedWindows.add(window[0]));
    return window[0];
  }

  private CreditWindow createBackloggedWindow(long clientId) {
    CreditWindow window = createWindow(clientId);
    window.recordReceipt(Limits.INITIAL_CREDIT_BYTES);
    return window;
  }

  /** The first backlog is ten times that of the others. Each stream has its own client. */
  private List<CreditWindow> createWindowsWithOneLargeBacklog() {
    List<CreditWindow> windows =
        LongStream.range(0, 50).mapToObj(this::createBackloggedWindow).toList();
    windows.forEach(window -> window.recordBacklog(100 << 10));
    windows.get(0).recordBacklog(1000 << 10);
    windows.stream()
        .filter(window -> !window.isAdmitted())
        .forEach(window -> window.recordAck(Limits.INITIAL_CREDIT_BYTES));
    return windows;
  }

  private void serveWindows(int windowCount) {
    for (int count = 0; count < windowCount; count++) {
      CreditWindow window = admittedWindows.remove();
      long length = Math.max(Limits.INITIAL_CREDIT_BYTES, window.grantCredit());
      window.recordReceipt(length);
      window.recordAck(length);
      if (window.isAdmitted() && !admittedWindows.contains(window)) {
        admittedWindows.add(window);
      }
    }
  }

  private static long sumGrants(List<CreditWindow> windows) {
    return windows.stream().mapToLong(CreditWindow::grantCredit).sum();
  }
}
