package io.chainfs.storage.chain;

import io.chainfs.protocol.Limits;

/** One stream's credit at one member, as the block offset up to which its writer may send. */
final class CreditWindow {
  private enum State {
    /** Has the small window of a stream without a backlog. */
    IDLE,
    /** Has a share of the budget, which moves with its acks. */
    ADMITTED,
    /** Still counts as admitted, but its limit stays until its bytes are acked. */
    YIELDING,
    /** Is not admitted, and its limit stays until its bytes are acked. */
    DRAINING,
    /** Has used all of its credit, and waits for admission. */
    WAITING
  }

  /** A stream that takes this many times the budget's delay is stalled, and gives up its share. */
  private static final int STALL_FACTOR = 8;

  private final CreditAllocator allocator;
  private final long clientId;
  private final Runnable admissionListener;
  private State state = State.IDLE;
  private long ackedLength;
  private long receivedLength;
  private long sendLimit;
  private long backlogThresholdBytes = Limits.INITIAL_CREDIT_BYTES / 2;

  /** The writer's largest report since one of 0, which is about the size of its pending flush. */
  private int backlogBytes;

  // The current or last admission: as how many streams it counts, and where it may first yield.
  private int shareCount;
  private long turnEndLength;

  private boolean usedSinceTick;
  private int stalledTickCount;

  /** {@code admissionListener} runs when the limit grows without an ack. */
  CreditWindow(
      CreditAllocator allocator, long clientId, long startLength, Runnable admissionListener) {
    this.allocator = allocator;
    this.clientId = clientId;
    this.admissionListener = admissionListener;
    ackedLength = startLength;
    receivedLength = startLength;
    sendLimit = startLength + Limits.INITIAL_CREDIT_BYTES;
    allocator.addWindowCount(1);
  }

  long getClientId() {
    return clientId;
  }

  /** Returns the last result of {@link #grantCredit}, or the limit of a new admission. */
  long getSendLimit() {
    return sendLimit;
  }

  boolean isAdmitted() {
    return state == State.ADMITTED || state == State.YIELDING;
  }

  boolean isWaiting() {
    return state == State.WAITING;
  }

  int getBacklogBytes() {
    return backlogBytes;
  }

  /** {@code unsentBytes} is what the writer has reported with its latest packet. */
  void recordBacklog(int unsentBytes) {
    if (unsentBytes == 0 ? backlogBytes > 0 : unsentBytes > backlogBytes) {
      allocator.replaceBacklog(backlogBytes, unsentBytes);
      backlogBytes = unsentBytes;
    }
  }

  void recordReceipt(long length) {
    allocator.getBudget().addUnackedBytes(length - receivedLength);
    receivedLength = length;
    if (getUnackedBytes() < backlogThresholdBytes && length < sendLimit) {
      return;
    }
    usedSinceTick = true;
    if (state == State.IDLE && getUnackedBytes() > 0) {
      if (allocator.tryAdmit(clientId)) {
        onAdmitted(/* newShareCount= */ 1, /* turnBytes= */ 0);
      } else {
        state = State.DRAINING;
      }
    }
  }

  void recordAck(long length) {
    if (length <= ackedLength) {
      return;
    }
    allocator.getBudget().recordAck(length - ackedLength);
    ackedLength = length;
    stalledTickCount = 0;
    boolean drained = length == receivedLength;
    if (state == State.ADMITTED
        && (backlogBytes == 0 || receivedLength >= turnEndLength)
        && (allocator.mustYield(clientId)
            || (drained && length < sendLimit && !allocator.hasSpareQuanta()))) {
      state = State.YIELDING;
    }
    if (drained && (state == State.YIELDING || state == State.DRAINING)) {
      changeState(length >= sendLimit ? State.WAITING : State.IDLE);
    }
  }

  /** Returns the limit for the next ack. */
  long grantCredit() {
    long idleWindowBytes = allocator.getIdleWindowBytes(clientId);
    backlogThresholdBytes = idleWindowBytes / 2;
    if (state == State.IDLE) {
      sendLimit = ackedLength + idleWindowBytes;
    } else if (state == State.ADMITTED) {
      sendLimit = ackedLength + allocator.getShareBytes(clientId, shareCount);
    }
    sendLimit = Math.max(sendLimit, ackedLength + allocator.getMinWindowBytes(backlogBytes));
    return sendLimit;
  }

  /** Ends an admission that is unused or stalled. Returns whether the limit has shrunk. */
  boolean expireAdmission(long tickNanos) {
    boolean unused = !usedSinceTick && getUnackedBytes() < backlogThresholdBytes;
    usedSinceTick = false;
    if (!isAdmitted()) {
      return false;
    }
    if (unused) {
      changeState(State.IDLE);
    } else if (++stalledTickCount * tickNanos > STALL_FACTOR * allocator.getBudget().getDelayNanos()
        && getUnackedBytes() > 0
        && allocator.mustYield(clientId)) {
      changeState(State.DRAINING);
    }
    return unused;
  }

  /** Gives up the share of a stream whose chain has a silent member, and so cannot use it. */
  void suspendAdmission() {
    if (isAdmitted() && getUnackedBytes() > 0) {
      changeState(State.DRAINING);
    }
  }

  /** Must be the last call that changes the window. */
  void release() {
    allocator.addWindowCount(-1);
    recordBacklog(0);
    discountUnackedBytes();
  }

  /** Removes the received bytes from the budget, without a sample of the rate or the latency. */
  void discountUnackedBytes() {
    allocator.getBudget().addUnackedBytes(-getUnackedBytes());
    ackedLength = receivedLength;
    changeState(State.IDLE);
  }

  void onAdmitted(int newShareCount, long turnBytes) {
    shareCount = newShareCount;
    turnEndLength = ackedLength + turnBytes;
    state = State.ADMITTED;
    usedSinceTick = true;
    stalledTickCount = 0;
    grantCredit();
    admissionListener.run();
  }

  /** The allocator may admit this window again inside the call. */
  private void changeState(State newState) {
    boolean wasAdmitted = isAdmitted();
    boolean wasWaiting = state == State.WAITING;
    int previousShareCount = shareCount;
    state = newState;
    if (newState == State.WAITING) {
      allocator.addWaiting(this);
    }
    if (wasAdmitted) {
      allocator.removeAdmitted(clientId, previousShareCount);
    } else if (wasWaiting) {
      allocator.removeWaiting(this);
    }
  }

  private long getUnackedBytes() {
    return receivedLength - ackedLength;
  }
}
