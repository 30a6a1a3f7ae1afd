package io.chainfs.transport.netty;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to the first of a host's addresses that answers. As in RFC 8305, the next attempt starts
 * when the previous one fails or is slow. Closes the connection when a lookup no longer returns its
 * address. Confined to its loop.
 */
final class SocketConnector {
  private static final Logger LOG = LoggerFactory.getLogger(SocketConnector.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final Duration ATTEMPT_DELAY = Duration.ofMillis(100);

  /** Short, because the name service is most likely to be outdated just after a peer's restart. */
  private static final Duration FIRST_CHECK_DELAY = Duration.ofSeconds(1);

  private final NettyTransport transport;
  private final NettyEventLoop loop;
  private final CompletableFuture<Channel> result = new CompletableFuture<>();
  private final Queue<InetSocketAddress> remainingAddresses = new ArrayDeque<>(1);
  private final Set<InetSocketAddress> addedAddresses = new HashSet<>();
  private final Map<Channel, InetSocketAddress> addressesByChannel = new HashMap<>();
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

  /** Starts with the known addresses. Only a host without any waits for its lookup. */
  void connect(HostResolver.Resolution resolution) {
    if (resolution.hintDelay().isZero()) {
      useKnownAddresses(resolution);
    } else {
      loop.schedule(resolution.hintDelay(), () -> useKnownAddresses(resolution));
    }
    HostResolver.Refresher refresher = resolution.refresher();
    if (refresher == null) {
      return;
    }
    result.thenAccept(channel -> scheduleCheck(channel, refresher, FIRST_CHECK_DELAY));
    resolution
        .lookup()
        .whenComplete(
            (addresses, error) ->
                loop.tryExecute(
                    () -> {
                      if (error == null) {
                        applyLookup(addresses);
                      } else if (resolution.addresses().isEmpty()) {
                        result.completeExceptionally(error);
                      } else {
                        useKnownAddresses(resolution);
                      }
                    }));
  }

  /** Repeats the lookup while {@code channel} is open. One that fails or hangs closes nothing. */
  private void scheduleCheck(Channel channel, HostResolver.Refresher refresher, Duration delay) {
    loop.schedule(
        delay,
        () -> {
          if (channel.isOpen()) {
            refresher
                .startLookup(delay)
                .thenAccept(addresses -> loop.tryExecute(() -> applyLookup(addresses)));
            Duration nextDelay = delay.plus(delay.dividedBy(2));
            scheduleCheck(
                channel,
                refresher,
                Collections.min(List.of(nextDelay, HostResolver.REFRESH_INTERVAL)));
          }
        });
  }

  private void useKnownAddresses(HostResolver.Resolution resolution) {
    if (addedAddresses.isEmpty()) {
      addAddresses(resolution.addresses());
    }
  }

  /** Another node may have received an outdated address, and would keep the connection open. */
  private void applyLookup(List<InetSocketAddress> addresses) {
    remainingAddresses.retainAll(addresses);
    addAddresses(addresses);
    Map.copyOf(addressesByChannel)
        .forEach(
            (channel, address) -> {
              if (channel.isOpen() && !addresses.contains(address)) {
                LOG.info("Closing a connection to {}: the name resolves to {}", address, addresses);
                channel.close();
              }
            });
  }

  private void addAddresses(List<InetSocketAddress> addresses) {
    List<InetSocketAddress> newAddresses = addresses.stream().filter(addedAddresses::add).toList();
    if (remainingAddresses.addAll(newAddresses)) {
      startAttempt();
    }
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
    InetSocketAddress address = remainingAddresses.remove();
    addressesByChannel.put(channel, address);
    channel.connect(address).addListener(future -> finishAttempt(channel, future.cause()));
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
