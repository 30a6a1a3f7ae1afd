package io.chainfs.metadata.service.context;

import io.chainfs.config.Settings;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.protocol.message.Authority;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import java.util.concurrent.CompletableFuture;

/** What a job of one leadership may use on its event loop. */
public interface JobContext {
  EventLoop getEventLoop();

  /** Returns a client that is closed when the leadership ends. */
  RpcClient getRpcClient();

  ReplicaView getView();

  Settings getSettings();

  /**
   * Completes once the command is committed and the view reflects it. Fails with the command's
   * error, or with {@code OVERLOADED} if the queue is full. Commands of one class are applied in
   * call order.
   */
  CompletableFuture<CommandResult> propose(Command command, RequestClass requestClass);

  /** Returns the authority for a message to the node, at the applied index. */
  Authority createAuthority(long storageId);
}
