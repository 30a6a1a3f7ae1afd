package io.chainfs.transport.netty;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the first of a host's addresses that answers. As in RFC 8305, the next attempt starts
 * when the previous one fails or is slow. Confined to its loop.
 */
final class SocketConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final Duration ATTEMPT_DELAY = Duration.ofMillis(100);

  private final NettyTransport transport;
  private final NettyEventLoop loop;
  private final CompletableFuture<Channel> result = new CompletableFuture<>();
  private final Queue<InetSocketAddress> remainingAddresses = new ArrayDeque<>(1);
  private final List<Channel> pendingChannels = new ArrayList<>(1);

  SocketConnector(NettyTransport transport, NettyEventLoop loop) {
    this.transport = transport;
    this.loop = loop;
    result.whenComplete((channel, error) -> List.copyOf(pendingChannels).forEach(Channel::close));
  }

  /** Completes before the channel's {@code channelActive} event. May be canceled. */
  CompletableFuture<Channel> getResult() {
    return result;
  }

  void connect(InetSocketAddress address) {
    if (!address.isUnresolved()) {
      connectToAny(List.of(address));
      return;
    }
    transport
        .getResolverExecutor()
        .execute(
            () -> {
              try {
                List<InetSocketAddress> addresses = Addresses.resolve(address);
                loop.tryExecute(() -> connectToAny(addresses));
              } catch (ChainFsException e) {
                loop.tryExecute(() -> result.completeExceptionally(e));
              }
            });
  }

  void connectToAny(List<InetSocketAddress> addresses) {
    remainingAddresses.addAll(addresses);
    startAttempt();
  }

  private void startAttempt() {
    if (result.isDone() || remainingAddresses.isEmpty()) {
      return;
    }
    Channel channel;
    try {
      channel = transport.getBackend().socketFactory().get();
    } catch (ChannelException e) {
      result.completeExceptionally(
          new ChainFsException(
              ErrorCode.UNAVAILABLE, "cannot open a socket: " + e.getMessage(), e));
      return;
    }
    channel
        .config()
        .setAllocator(transport.getAllocator())
        .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    pendingChannels.add(channel);
    loop.register(channel);
    channel
        .connect(remainingAddresses.remove())
        .addListener(future -> finishAttempt(channel, future.cause()));
    if (!remainingAddresses.isEmpty()) {
      loop.schedule(ATTEMPT_DELAY, this::startAttempt);
    }
  }

  private void finishAttempt(Channel channel, @Nullable Throwable error) {
    pendingChannels.remove(channel);
    if (error == null) {
      result.complete(channel);
      return;
    }
    channel.close();
    startAttempt();
    if (pendingChannels.isEmpty()) {
      result.completeExceptionally(error);
    }
  }
}
