package io.chainfs.metadata.audit;

import com.google.protobuf.Message;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.rpc.MethodPolicies;
import io.chainfs.metadata.rpc.MethodPolicy;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The record of who changed what, and who was refused: one JSON line per event, through SLF4J. */
public final class AuditLog {
  public static final String LOGGER_NAME = "chainfs.audit";

  private static final Logger LOG = LoggerFactory.getLogger(LOGGER_NAME);

  private long logIndex;
  private long timeMillis;

  /** Records denials and administrators' actions, on the member that the client called. */
  public static RpcServer.CallObserver createCallObserver(EventLoop loop) {
    return (peer, method, request, error) -> {
      if (isRecorded(method, error)) {
        String result =
            error == null ? AuditRecord.SUCCESS : ChainFsException.from(error).getCode().name();
        recordCall(loop.currentTimeMillis(), peer, method.name(), result, (Message) request);
      }
    };
  }

  public static void recordPageDenial(PeerIdentity peer, String pagePath) {
    recordCall(
        System.currentTimeMillis(),
        peer,
        "GetPage",
        ErrorCode.PERMISSION_DENIED.name(),
        PathRequest.newBuilder().setPath(pagePath).build());
  }

  private static void recordCall(
      long timeMillis, PeerIdentity peer, String operation, String result, Message request) {
    // Formatted here, so that the logger's queue retains no request of unchecked size.
    String line =
        new AuditRecord(timeMillis, 0, peer.name(), peer.address(), operation, result, request)
            .toString();
    LOG.info("{}", line);
  }

  /** Selects the log entry to which the following mutations belong. */
  public void beginEntry(long logIndex, long timeMillis) {
    this.logIndex = logIndex;
    this.timeMillis = timeMillis;
  }

  public void recordMutation(Caller caller, String operation, String path) {
    recordMutation(caller, operation, PathRequest.newBuilder().setPath(path).build());
  }

  /** Every member records a mutation, so a leader's crash loses no record. */
  public void recordMutation(Caller caller, String operation, Message arguments) {
    LOG.info(
        "{}",
        new AuditRecord(
            timeMillis,
            logIndex,
            caller.getUser(),
            caller.getAddress(),
            operation,
            AuditRecord.SUCCESS,
            arguments));
  }

  private static boolean isRecorded(RpcMethod<?, ?> method, @Nullable Throwable error) {
    if (error == null) {
      return MethodPolicies.getPolicy(method).audit() == MethodPolicy.Audit.CALL;
    }
    ErrorCode code = ChainFsException.from(error).getCode();
    return (code == ErrorCode.PERMISSION_DENIED || code == ErrorCode.QUOTA_EXCEEDED)
        && MethodPolicies.getPolicy(method).audit() != MethodPolicy.Audit.NEVER;
  }
}
