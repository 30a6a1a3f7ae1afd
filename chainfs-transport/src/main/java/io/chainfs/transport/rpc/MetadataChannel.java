package io.chainfs.transport.rpc;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MutationSequencer.Mutation;
import io.chainfs.transport.rpc.MutationSequencer.Outcome;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the metadata leader, wherever it is. Confined to one event loop.
 *
 * <p>A slow call is not repeated, because the leader may be busy or may hold a long poll. Instead
 * the channel pings the member, and moves its calls only if that is silent. The next member relays
 * them, and holds them during an election, until the channel has reached the leader again.
 */
public final class MetadataChannel {
  private static final Duration MAX_ATTEMPT_TIMEOUT =
      Duration.ofMillis(Limits.MAX_WAIT_MILLIS).plusSeconds(5);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(400);
  private static final long MAX_PING_TIMEOUT_FACTOR = 5;

  /** Between the pings for a long poll, and between the attempts to leave a relay. */
  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_RELAY_TIME = Duration.ofSeconds(5);
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

  /** Half of the retry cache's retention. */
  private static final Duration MAX_RESEND_AGE = Duration.ofMinutes(30);

  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(5).toNanos();
  private static final long ELECTION_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_OUTAGE_BACKOFF_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop eventLoop;
  private final RpcClient rpcClient;
  private final MemberSelector members;
  private final @Nullable PinnedNetwork pinnedNetwork;
  private final Set<Call<?, ?>> calls = new LinkedHashSet<>();
  private final MutationSequencer sequencer;
  private EventLoop.@Nullable Timer refreshTimer;
  private boolean membersRequested;
  private boolean contacted;
  private boolean checkScheduled;
  private boolean pingPending;
  private String responseAddress = "";
  private long responseNanos;

  /** When a relayed response next starts a search for the leader. */
  private OptionalLong leaderSearchNanos = OptionalLong.empty();

  private boolean closed;

  /**
   * Creates the channel of a server, whose requests carry its cluster's identity. Any one member in
   * {@code addresses} suffices to discover the others.
   */
  public MetadataChannel(EventLoop eventLoop, RpcClient rpcClient, List<String> addresses) {
    this(eventLoop, rpcClient, addresses, null);
  }

  /**
   * Creates the channel of a client, which sends no request before it has identified the cluster.
   * {@code rpcClient} must use {@code network}.
   */
  public MetadataChannel(PinnedNetwork network, RpcClient rpcClient) {
    this(network.getEventLoop(), rpcClient, network.getLocator().listSeedAddresses(), network);
  }

  private MetadataChannel(
      EventLoop eventLoop,
      RpcClient rpcClient,
      List<String> addresses,
      @Nullable PinnedNetwork pinnedNetwork) {
    this.pinnedNetwork = pinnedNetwork;
    this.eventLoop = eventLoop;
    this.rpcClient = rpcClient;
    sequencer = new MutationSequencer(eventLoop, pinnedNetwork);
    this.members = new MemberSelector(eventLoop, rpcClient.getHostCache(), addresses);
    // Another channel of the same client has reached the cluster, so the addresses are right.
    contacted = pinnedNetwork != null && pinnedNetwork.isPinned();
  }

  /** Returns the random identity in this channel's call IDs. */
  public String getClientId() {
    return sequencer.getClientId();
  }

  /**
   * Sends an idempotent request until the leader answers it. Fails with the leader's error, with
   * {@code TIMEOUT} after {@code totalTimeout}, or with {@code UNAVAILABLE} if the channel is
   * closed or has never reached a member. After the last two, the request may have been executed.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration totalTimeout) {
    return call(method, request, totalTimeout, () -> false);
  }

  /** Makes no further attempt once {@code canceled} holds. See {@link #endCanceledCalls}. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration totalTimeout, BooleanSupplier canceled) {
    return startCall(new Call<>(method, () -> request, totalTimeout, canceled, null));
  }

  private <R extends MessageLite> CompletableFuture<R> startCall(Call<?, R> call) {
    if (closed) {
      call.abort();
    } else {
      calls.add(call);
      call.startAttempt();
    }
    return call.future;
  }

  /**
   * Like {@link #call}, for a mutation that the leader applies once. {@code requestFactory} may be
   * called later, and more than once.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> mutate(
      RpcMethod<Q, R> method, Function<CallId, Q> requestFactory, Duration totalTimeout) {
    return mutate(method, requestFactory, totalTimeout, () -> false);
  }

  /** Makes no further attempt once {@code canceled} holds. See {@link #endCanceledCalls}. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> mutate(
      RpcMethod<Q, R> method,
      Function<CallId, Q> requestFactory,
      Duration totalTimeout,
      BooleanSupplier canceled) {
    Mutation mutation = sequencer.startMutation();
    long startNanos = eventLoop.nanoTime();
    long startMillis = eventLoop.currentTimeMillis();
    CompletableFuture<R> future =
        startCall(
            new Call<>(
                method,
                () -> requestFactory.apply(mutation.createCallId()),
                totalTimeout,
                canceled,
                mutation));
    return future.exceptionallyCompose(
        error -> {
          if (ChainFsException.from(error).getCode() != ErrorCode.CALL_EXPIRED) {
            return CompletableFuture.failedFuture(error);
          }
          // The monotonic clock stops while a machine is suspended.
          Duration age =
              Duration.ofMillis(
                  Math.max(
                      (eventLoop.nanoTime() - startNanos) / 1_000_000,
                      eventLoop.currentTimeMillis() - startMillis));
          if (age.compareTo(totalTimeout) >= 0 || age.compareTo(MAX_RESEND_AGE) >= 0) {
            return CompletableFuture.failedFuture(
                new ChainFsException(
                    ErrorCode.TIMEOUT,
                    "the result of %s has expired after %d ms"
                        .formatted(method.name(), age.toMillis())));
          }
          // An attempt this recent would still have its result, so only the known clock was old.
          Duration remaining = totalTimeout.minus(age);
          return requestMembers(remaining)
              .thenCompose(status -> mutate(method, requestFactory, remaining, canceled));
        });
  }

  /**
   * Ensures that no canceled mutation takes effect after one that starts from now on. The future of
   * an attempt in flight still gets its response, so that the caller can release what it acquired.
   */
  public void endCanceledCalls() {
    for (Call<?, ?> call : calls) {
      if (call.canceled.getAsBoolean()) {
        call.endMutation(Outcome.UNKNOWN);
      }
    }
  }

  public List<String> listMemberAddresses() {
    return members.getAddresses();
  }

  /** Learns the members now and periodically, so that an idle client outlives those it knows. */
  public void refreshMembers() {
    refreshMembers(REFRESH_INTERVAL);
  }

  public void refreshMembers(Duration interval) {
    requestMembers(REFRESH_INTERVAL)
        .whenComplete(
            (status, error) -> {
              if (!closed) {
                refreshTimer =
                    eventLoop.schedule(
                        error == null ? interval : FIRST_CONTACT_TIMEOUT,
                        () -> refreshMembers(interval));
              }
            });
  }

  /** Sets how much longer than usual the current connection to the leader may stay idle. */
  public void setIdleExtension(Duration extension) {
    rpcClient.setIdleExtension(members.getTarget(), extension);
  }

  /** Fails all pending and later calls. The {@link RpcClient} stays open. */
  public void close() {
    closed = true;
    if (refreshTimer != null) {
      refreshTimer.cancel();
    }
    List.copyOf(calls).forEach(Call::abort);
  }

  private CompletableFuture<MemberStatus> requestMembers(Duration totalTimeout) {
    return call(GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), totalTimeout);
  }

  private void discoverMembers(String address) {
    if (!membersRequested && pinnedNetwork == null) {
      membersRequested = true;
      requestStatus(address, MAX_ATTEMPT_TIMEOUT)
          .whenComplete((status, error) -> membersRequested = error == null);
    }
  }

  private CompletableFuture<MemberStatus> requestStatus(String address, Duration timeout) {
    return rpcClient
        .call(address, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), timeout)
        .thenApply(status -> acceptStatus(address, status));
  }

  private MemberStatus acceptStatus(String address, MemberStatus status) {
    if (pinnedNetwork != null) {
      try {
        pinnedNetwork.verifyMember(address, status);
      } catch (ChainFsException e) {
        throw new CompletionException(e);
      }
    }
    return recordStatus(status);
  }

  private MemberStatus recordStatus(MemberStatus status) {
    if (pinnedNetwork != null) {
      pinnedNetwork.recordClock(status);
      pinnedNetwork.shareMembers(status.getMemberAddressesList());
    }
    contacted = true;
    members.addMembers(status.getMemberAddressesList());
    if (status.getAddress().equals(status.getLeaderAddress())
        && status.getMemberAddressesList().contains(status.getAddress())) {
      members.applyLeaderMembers(status.getMemberAddressesList());
    }
    return status;
  }

  private void scheduleCheck() {
    if (!checkScheduled && !calls.isEmpty()) {
      checkScheduled = true;
      eventLoop.schedule(CHECK_INTERVAL, this::checkSlowCalls);
    }
  }

  private void checkSlowCalls() {
    checkScheduled = false;
    scheduleCheck();
    if (!pingPending && members.getAddresses().size() > 1) {
      calls.stream()
          .filter(Call::needsPing)
          .findFirst()
          .ifPresent(call -> pingMember(call.attemptAddress, call.getPingTimeout()));
    }
  }

  private void pingMember(String address, Duration timeout) {
    pingPending = true;
    long pingNanos = eventLoop.nanoTime();
    listCalls(address).forEach(call -> call.nextPingNanos = pingNanos + PING_INTERVAL.toNanos());
    requestStatus(address, timeout)
        .whenComplete(
            (status, error) -> {
              pingPending = false;
              // A busy member is still answering earlier calls.
              boolean responding = address.equals(responseAddress) && responseNanos - pingNanos > 0;
              if (error != null && !responding) {
                ChainFsException failure =
                    new ChainFsException(ErrorCode.TIMEOUT, address + " does not answer", error);
                listCalls(address).forEach(call -> call.handleFailure(failure));
              }
            });
  }

  private List<Call<?, ?>> listCalls(String address) {
    return calls.stream().filter(call -> call.attemptAddress.equals(address)).toList();
  }

  private void recordResponse(String address) {
    contacted = true;
    responseAddress = address;
    responseNanos = eventLoop.nanoTime();
    if (!members.isRelaying()) {
      leaderSearchNanos = OptionalLong.empty();
    } else if (leaderSearchNanos.isEmpty()) {
      // Thousands of handshakes would delay a new leader's answers to the relayed calls.
      long delayNanos =
          pinnedNetwork == null ? 0 : eventLoop.getRandom().nextLong(MAX_RELAY_TIME.toNanos());
      leaderSearchNanos = OptionalLong.of(responseNanos + delayNanos);
    } else if (responseNanos - leaderSearchNanos.getAsLong() >= 0) {
      leaderSearchNanos = OptionalLong.of(responseNanos + PING_INTERVAL.toNanos());
      requestStatus(address, PING_INTERVAL)
          .thenAccept(status -> selectLeaderIfReachable(status.getLeaderAddress()));
    }
  }

  private void selectLeaderIfReachable(String address) {
    if (!address.isEmpty()) {
      requestStatus(address, PING_INTERVAL).thenRun(() -> members.selectLeader(address));
    }
  }

  private final class Call<Q extends MessageLite, R extends MessageLite> {
    private final CompletableFuture<R> future = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final Supplier<Q> requestFactory;
    private final Duration totalTimeout;
    private final BooleanSupplier canceled;
    private final @Nullable Mutation mutation;
    private final long startNanos = eventLoop.nanoTime();
    private @Nullable Q request;
    private int attemptCount;
    private boolean redirected;
    private long nextPingNanos;

    /** A server's reason for the wait, which the timeout of the last attempt would hide. */
    private String lastRefusal = "";

    /** Empty between attempts. */
    private String attemptAddress = "";

    Call(
        RpcMethod<Q, R> method,
        Supplier<Q> requestFactory,
        Duration totalTimeout,
        BooleanSupplier canceled,
        @Nullable Mutation mutation) {
      this.canceled = canceled;
      this.mutation = mutation;
      this.method = method;
      this.requestFactory = requestFactory;
      this.totalTimeout = totalTimeout;
    }

    boolean needsPing() {
      return !attemptAddress.isEmpty() && eventLoop.nanoTime() - nextPingNanos >= 0;
    }

    /** Grows once every member has failed, because they may be distant, or busy after a restart. */
    Duration getPingTimeout() {
      return PING_TIMEOUT.multipliedBy(
          Math.min(
              MAX_PING_TIMEOUT_FACTOR, 1L + (attemptCount - 1) / members.getAddresses().size()));
    }

    void startAttempt() {
      if (future.isDone() || canceled.getAsBoolean()) {
        fail(new ChainFsException(ErrorCode.UNAVAILABLE, method.name() + " was canceled"));
        return;
      }
      int attempt = ++attemptCount;
      String address = members.getTarget();
      attemptAddress = address;
      long attemptStartNanos = eventLoop.nanoTime();
      nextPingNanos = attemptStartNanos + CHECK_INTERVAL.toNanos();
      long remainingNanos = totalTimeout.toNanos() - (attemptStartNanos - startNanos);
      Duration timeout =
          Duration.ofNanos(Math.max(0, Math.min(remainingNanos, MAX_ATTEMPT_TIMEOUT.toNanos())));
      scheduleCheck();
      if (pinnedNetwork != null && !pinnedNetwork.isPinned()) {
        identifyCluster(pinnedNetwork, attempt, timeout);
        return;
      }
      discoverMembers(attemptAddress);
      if (request == null) {
        request = requestFactory.get();
      }
      rpcClient
          .call(address, members.isRelaying() ? method.withRelayFlag() : method, request, timeout)
          .whenComplete(
              (response, error) -> {
                if (error == null) {
                  recordResponse(address);
                  calls.remove(this);
                  endMutation(Outcome.APPLIED);
                  if (response instanceof MemberStatus status) {
                    recordStatus(status);
                  }
                  future.complete(response);
                } else if (isCurrent(attempt)) {
                  handleFailure(ChainFsException.from(error));
                }
              });
    }

    void abort() {
      fail(
          new ChainFsException(
              ErrorCode.UNAVAILABLE, method.name() + " failed: the client is closed"));
    }

    private boolean isCurrent(int attempt) {
      return attempt == attemptCount && !attemptAddress.isEmpty();
    }

    private void identifyCluster(PinnedNetwork network, int attempt, Duration timeout) {
      requestStatus(attemptAddress, timeout)
          .whenComplete(
              (status, error) -> {
                if (!isCurrent(attempt)) {
                  return;
                }
                if (error != null) {
                  handleFailure(ChainFsException.from(error));
                } else if (network.isPinned()) {
                  retryOrTimeOut(
                      new ChainFsException(
                          ErrorCode.TIMEOUT, attemptAddress + " answered too late"));
                } else {
                  handleFailure(
                      new ChainFsException(ErrorCode.UNAVAILABLE, describeEmptyMember(status)));
                }
              });
    }

    /** A restart can erase a member's knowledge of its removal. */
    private String describeEmptyMember(MemberStatus status) {
      return status.getContactAddressesCount() == 0
          ? attemptAddress + " has no metadata yet"
          : "%s has no metadata yet, because it has not joined the group or was removed from it; put a member in the URI: %s"
              .formatted(attemptAddress, String.join(", ", status.getContactAddressesList()));
    }

    private void handleFailure(ChainFsException error) {
      String address = attemptAddress;
      attemptAddress = "";
      ErrorResponse response = error.toResponse();
      if (error.isFromResponse() && error.getCode() == ErrorCode.UNAVAILABLE) {
        lastRefusal = response.getMessage();
      }
      if (pinnedNetwork != null) {
        members.addMembers(pinnedNetwork.getSharedMembers());
      }
      switch (error.getCode()) {
        case NOT_LEADER -> {
          contacted = true;
          members.addMembers(response.getMemberAddressesList());
          if (response.getLeaderAddress().isEmpty()
              || members.isExcluded(response.getLeaderAddress())) {
            members.selectRelay(address);
          } else {
            members.selectLeader(response.getLeaderAddress());
          }
        }
        case UNAVAILABLE, TIMEOUT -> members.reportUnreachable(address);
        case OVERLOADED -> contacted = true;
        default -> {
          recordResponse(address);
          // The leader may have refused this attempt without logging it, with an earlier one in
          // flight.
          endMutation(attemptCount == 1 ? Outcome.REFUSED : Outcome.UNKNOWN);
          fail(error);
          return;
        }
      }
      // Two redirects in a row need a backoff, because members can name each other.
      redirected = !redirected && response.getLeaderAddress().equals(members.getTarget());
      scheduleRetry(error);
    }

    private void scheduleRetry(ChainFsException error) {
      long elapsedNanos = eventLoop.nanoTime() - startNanos;
      long remainingNanos = totalTimeout.toNanos() - elapsedNanos;
      long backoffNanos = redirected ? 0 : chooseBackoffNanos(error.getCode(), elapsedNanos);
      if (!contacted
          && error.getCode() == ErrorCode.UNAVAILABLE
          && attemptCount > members.getAddresses().size()
          && elapsedNanos >= FIRST_CONTACT_TIMEOUT.toNanos()) {
        fail(
            new ChainFsException(
                ErrorCode.UNAVAILABLE,
                "cannot reach the metadata service at %s: %s"
                    .formatted(String.join(", ", members.getAddresses()), error.getMessage()),
                error));
      } else {
        eventLoop.schedule(
            Duration.ofNanos(Math.max(0, Math.min(backoffNanos, remainingNanos))),
            () -> retryOrTimeOut(error));
      }
    }

    /** A client that resumes from a long pause must not resend a call whose result has expired. */
    void retryOrTimeOut(ChainFsException error) {
      if (eventLoop.nanoTime() - startNanos < totalTimeout.toNanos()) {
        startAttempt();
        return;
      }
      String message =
          "no metadata leader at %s answered %s within %d ms; last error: %s"
              .formatted(
                  String.join(", ", members.getAddresses()),
                  method.name(),
                  totalTimeout.toMillis(),
                  error.getMessage());
      if (!message.contains(lastRefusal)) {
        message += "; earlier error: " + lastRefusal;
      }
      fail(new ChainFsException(ErrorCode.TIMEOUT, message, error));
    }

    /** Stays short for the duration of an election, and grows in an overload or a long outage. */
    private long chooseBackoffNanos(ErrorCode code, long elapsedNanos) {
      // Storage nodes are few, and must register before a restarted group's clients can write.
      // Clients return no faster than the members complete handshakes.
      long outageBackoffNanos =
          pinnedNetwork == null ? 0 : Math.min(MAX_OUTAGE_BACKOFF_NANOS, elapsedNanos / 2);
      long limitNanos =
          code == ErrorCode.OVERLOADED
              ? MAX_BACKOFF_NANOS
              : Math.max(ELECTION_BACKOFF_NANOS, outageBackoffNanos);
      long backoffNanos = Math.min(limitNanos, MIN_BACKOFF_NANOS << Math.min(attemptCount, 10));
      return eventLoop.getRandom().nextLong(backoffNanos / 2, backoffNanos);
    }

    void endMutation(Outcome outcome) {
      if (mutation != null) {
        mutation.end(outcome);
      }
    }

    private void fail(ChainFsException error) {
      calls.remove(this);
      endMutation(Outcome.UNKNOWN);
      future.completeExceptionally(error);
    }
  }
}
