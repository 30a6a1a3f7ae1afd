package io.chainfs.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcServer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DuplicateCallsTest {
  private static final PeerIdentity ALICE = PeerIdentity.createUnauthenticated("alice");

  @Test
  void sharesOnlyThePendingAttemptOfTheSameCallAndUser() throws ChainFsException {
    var handler = createHandler(NamespaceMethods.COMMIT);
    var pending = handler.handle(ALICE, createCommit(1));

    assertThat(handler.handle(ALICE.withAddress("relay:1"), createCommit(1))).isSameAs(pending);
    assertThat(handler.handle(ALICE, createCommit(2))).isNotSameAs(pending);
    assertThat(handler.handle(PeerIdentity.createUnauthenticated("bob"), createCommit(1)))
        .isNotSameAs(pending);

    pending.completeExceptionally(new IllegalStateException("the leadership has ended"));
    assertThat(handler.handle(ALICE, createCommit(1))).isNotDone();
  }

  @Test
  void equalQueriesAreSeparateCalls() throws ChainFsException {
    var handler = createHandler(NamespaceMethods.GET_STATUS);
    PathRequest request = PathRequest.newBuilder().setPath("/file").build();

    assertThat(handler.handle(ALICE, request)).isNotSameAs(handler.handle(ALICE, request));
  }

  private static <Q extends MessageLite, R extends MessageLite>
      RpcServer.Handler<Q, R> createHandler(RpcMethod<Q, R> method) {
    return DuplicateCalls.wrapHandler(method, (peer, request) -> new CompletableFuture<>());
  }

  private static CommitRequest createCommit(long sequence) {
    return CommitRequest.newBuilder()
        .setCall(CallId.newBuilder().setClientId("client").setSequence(sequence))
        .build();
  }
}
