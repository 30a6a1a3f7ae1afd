package io.chainfs.metadata.service.group;

import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the connections of an {@link RpcClient} open, so that no call after an election waits for a
 * handshake. See journal/first-probes.md.
 */
public final class ConnectionKeeper {
  /** Bounds the time for which a broken connection stays unnoticed. */
  private static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  private final Network network;
  private final EventLoop loop;
  private final RpcMethod<Empty, ?> pingMethod;
  private final Supplier<List<String>> addresses;
  private RpcClient rpcClient;
  private boolean closed;

  /** The response to {@code pingMethod} is ignored, so a server need not know the method. */
  public ConnectionKeeper(
      Network network, RpcMethod<Empty, ?> pingMethod, Supplier<List<String>> addresses) {
    this.network = network;
    this.pingMethod = pingMethod;
    this.addresses = addresses;
    loop = network.getEventLoop();
    rpcClient = new RpcClient(network);
  }

  public RpcClient getRpcClient() {
    return rpcClient;
  }

  /** Fails the pending calls. Later pings use a new client. */
  public void replaceRpcClient() {
    rpcClient.close();
    rpcClient = new RpcClient(network);
  }

  /** Pings all addresses in each interval, evenly spaced, until {@link #close}. */
  public void schedulePings() {
    if (closed) {
      return;
    }
    List<String> targets = addresses.get();
    for (int index = 0; index < targets.size(); index++) {
      String address = targets.get(index);
      loop.schedule(
          PING_INTERVAL.multipliedBy(index).dividedBy(targets.size()), () -> sendPing(address));
    }
    loop.schedule(PING_INTERVAL, this::schedulePings);
  }

  public void close() {
    closed = true;
    rpcClient.close();
  }

  private void sendPing(String address) {
    if (!closed) {
      rpcClient.call(address, pingMethod, Empty.getDefaultInstance(), PING_TIMEOUT);
      // A new address shifts the ping of another by up to one interval.
      rpcClient.setIdleExtension(address, PING_INTERVAL.multipliedBy(2));
    }
  }
}
