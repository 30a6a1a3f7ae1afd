package io.chainfs.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The relays of one event loop. It uses few threads, because busy ones need fewer wake-ups. */
final class SocketRelayPool {
  private static final int PREFERRED_CONNECTIONS_PER_THREAD = 256;

  private final List<SocketRelay> relays;

  SocketRelayPool(
      NettyEventLoop eventLoop, List<NettyEventLoop> socketLoops, ByteBufAllocator allocator) {
    relays = socketLoops.stream().map(loop -> new SocketRelay(eventLoop, loop, allocator)).toList();
  }

  /** Returns nothing if the transport has no socket threads. */
  Optional<SocketRelay> selectRelay() {
    return relays.stream()
        .filter(relay -> relay.getConnectionCount() < PREFERRED_CONNECTIONS_PER_THREAD)
        .findFirst()
        .or(() -> relays.stream().min(Comparator.comparingInt(SocketRelay::getConnectionCount)));
  }
}
