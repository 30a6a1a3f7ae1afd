package io.chainfs.metadata.service.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.metadata.message.RelayedCall;
import io.chainfs.metadata.message.RelayedResponse;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls to the leader for clients that do not reach it. During an election it holds them, so
 * that thousands of clients need not poll the members for its outcome.
 */
public final class CallRelay {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** After this long without a working leader, the client should try another member. */
  private static final Duration HOLD_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration CALL_TIMEOUT =
      Duration.ofMillis(Limits.MAX_WAIT_MILLIS).plusSeconds(5);
  private static final int MAX_CALL_COUNT = 32_768;
  private static final long MAX_REQUEST_BYTES = 64 << 20;

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    CompletableFuture<RelayedResponse> handleCall(PeerIdentity caller, ByteString request) {
      try {
        return handler
            .handle(caller, parseMessage(method.requestParser(), request))
            .handle(
                (response, error) ->
                    error == null
                        ? RelayedResponse.newBuilder().setResponse(response.toByteString()).build()
                        : describeError(error));
      } catch (ChainFsException | RuntimeException e) {
        return CompletableFuture.completedFuture(describeError(e));
      }
    }

    private static RelayedResponse describeError(Throwable error) {
      return RelayedResponse.newBuilder()
          .setError(ChainFsException.from(error).toResponse())
          .build();
    }
  }

  private final class Call {
    final CompletableFuture<ByteString> future = new CompletableFuture<>();
    final long startNanos = loop.nanoTime();
    final RelayedCall message;

    /** Null while the call is held. */
    @Nullable CompletableFuture<RelayedResponse> attempt;

    Call(RelayedCall message) {
      this.message = message;
    }
  }

  private final ServiceDependencies dependencies;
  private final EventLoop loop;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final BooleanSupplier leading;
  private final Supplier<String> clusterUuid;
  private final Map<Integer, Registration<?, ?>> registrations = new HashMap<>();
  private final Set<Call> calls = new LinkedHashSet<>();
  private long requestBytes;
  private boolean pollScheduled;
  private String leaderAddress = "";

  /** While the leader fails calls, one call at a time tests it. */
  private boolean leaderFailing;

  private long retryNanos;

  public CallRelay(
      ServiceDependencies dependencies,
      RpcServer rpcServer,
      RpcClient rpcClient,
      BooleanSupplier leading,
      Supplier<String> clusterUuid) {
    this.dependencies = dependencies;
    this.rpcServer = rpcServer;
    this.rpcClient = rpcClient;
    this.leading = leading;
    this.clusterUuid = clusterUuid;
    loop = dependencies.network().getEventLoop();
    rpcServer.register(ServiceMethods.RELAY_CALL, (peer, call) -> executeCall(call));
  }

  /** {@code handler} serves the method on this member, or fails with {@code NOT_LEADER}. */
  public <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    registrations.put(method.id(), new Registration<>(method, handler));
    rpcServer.register(
        method.withRelayFlag(),
        (peer, request) ->
            relayCall(method, peer, request)
                .thenCompose(
                    response -> {
                      try {
                        return CompletableFuture.completedFuture(
                            parseMessage(method.responseParser(), response));
                      } catch (ChainFsException e) {
                        return CompletableFuture.failedFuture(e);
                      }
                    }));
  }

  private CompletableFuture<ByteString> relayCall(
      RpcMethod<?, ?> method, PeerIdentity caller, MessageLite request) throws ChainFsException {
    if (calls.size() >= MAX_CALL_COUNT || requestBytes >= MAX_REQUEST_BYTES) {
      throw new ChainFsException(
          ErrorCode.OVERLOADED, calls.size() + " calls wait to be relayed to the leader");
    }
    Call call =
        new Call(
            RelayedCall.newBuilder()
                .setClusterUuid(clusterUuid.get())
                .setMethodId(method.id())
                .setRequest(request.toByteString())
                .setUser(caller.name())
                .addAllGroups(caller.groups())
                .setRole(caller.role().name())
                .setAuthenticated(caller.authenticated())
                .setAddress(caller.address())
                .build());
    updateLeader();
    calls.add(call);
    requestBytes += call.message.getRequest().size();
    sendIfPossible(call);
    schedulePoll();
    return call.future;
  }

  /** The member that accepted the call has checked the caller's role. */
  private CompletableFuture<RelayedResponse> executeCall(RelayedCall call) {
    if (!leading.getAsBoolean()
        || !(call.getClusterUuid().isEmpty() || call.getClusterUuid().equals(clusterUuid.get()))) {
      return dependencies.createNotLeaderFuture();
    }
    Registration<?, ?> registration = registrations.get(call.getMethodId());
    if (registration == null) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.UNSUPPORTED_VERSION,
              "methodId=" + call.getMethodId() + " is unknown to the leader"));
    }
    PeerIdentity caller =
        new PeerIdentity(
                call.getUser(),
                call.getGroupsList(),
                Role.valueOf(call.getRole()),
                call.getAuthenticated())
            .withAddress(call.getAddress());
    return registration.handleCall(caller, call.getRequest());
  }

  private void schedulePoll() {
    if (!pollScheduled && !calls.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL, this::pollCalls);
    }
  }

  private void pollCalls() {
    pollScheduled = false;
    updateLeader();
    for (Call call : calls.stream().filter(call -> call.attempt == null).toList()) {
      long ageNanos = loop.nanoTime() - call.startNanos;
      // A member that resumes from a long pause must not send a call whose result has expired.
      boolean sent = ageNanos < CALL_TIMEOUT.toNanos() && sendIfPossible(call);
      if (!sent && ageNanos >= HOLD_TIMEOUT.toNanos()) {
        removeCall(call);
        call.future.completeExceptionally(
            new ChainFsException(
                ErrorResponse.newBuilder()
                    .setCode(ErrorCode.NOT_LEADER)
                    .setMessage("this metadata member reaches no leader")
                    .addAllMemberAddresses(dependencies.log().getMemberAddresses())
                    .build()));
      }
    }
    schedulePoll();
  }

  /** A frozen leader fails no call, so its calls are taken back when it is deposed. */
  private void updateLeader() {
    String address = dependencies.log().getLeaderAddress();
    if (!address.equals(leaderAddress)) {
      leaderAddress = address;
      leaderFailing = false;
      calls.forEach(call -> call.attempt = null);
    }
  }

  private boolean sendIfPossible(Call call) {
    if (leaderAddress.isEmpty() || (leaderFailing && loop.nanoTime() - retryNanos < 0)) {
      return false;
    }
    retryNanos = loop.nanoTime() + RETRY_DELAY.toNanos();
    CompletableFuture<RelayedResponse> attempt =
        leading.getAsBoolean()
            ? executeCall(call.message)
            : rpcClient.call(leaderAddress, ServiceMethods.RELAY_CALL, call.message, CALL_TIMEOUT);
    call.attempt = attempt;
    attempt.whenComplete(
        loop.guardCallback(
            (response, error) -> {
              if (attempt == call.attempt) {
                finishAttempt(call, response, error == null ? null : ChainFsException.from(error));
              }
            }));
    return true;
  }

  private void finishAttempt(
      Call call, RelayedResponse response, @Nullable ChainFsException error) {
    call.attempt = null;
    leaderFailing =
        error == null
            ? response.getError().getCode() == ErrorCode.NOT_LEADER
            : error.getCode() == ErrorCode.NOT_LEADER || error.getCode() == ErrorCode.UNAVAILABLE;
    if (leaderFailing) {
      return;
    }
    removeCall(call);
    if (error != null) {
      call.future.completeExceptionally(error);
    } else if (response.hasError()) {
      call.future.completeExceptionally(new ChainFsException(response.getError()));
    } else {
      call.future.complete(response.getResponse());
    }
  }

  private void removeCall(Call call) {
    calls.remove(call);
    requestBytes -= call.message.getRequest().size();
  }

  static <M> M parseMessage(Parser<M> parser, ByteString bytes) throws ChainFsException {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "malformed relayed message", e);
    }
  }
}
