package io.chainfs.storage.chain;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs {@link ChainStream#onTick} for the streams that have work, so idle streams cost nothing. */
final class StreamTicker {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final EventLoop loop;
  private final List<ChainStream> streams = new ArrayList<>();

  StreamTicker(EventLoop loop) {
    this.loop = loop;
  }

  void addStream(ChainStream stream) {
    if (streams.isEmpty()) {
      loop.schedule(INTERVAL, this::runTick);
    }
    streams.add(stream);
  }

  private void runTick() {
    streams.removeIf(stream -> !stream.onTick());
    if (!streams.isEmpty()) {
      loop.schedule(INTERVAL, this::runTick);
    }
  }
}
