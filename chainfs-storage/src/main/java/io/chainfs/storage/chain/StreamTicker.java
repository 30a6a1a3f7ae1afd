package io.chainfs.storage.chain;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs {@link ChainStream#onTick} for the streams that have work, so idle streams cost nothing. */
final class StreamTicker {
  static final Duration INTERVAL = Duration.ofMillis(50);

  private final EventLoop loop;
  private List<ChainStream> streams = new ArrayList<>();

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
    // One stream's tick can admit another, which then adds itself.
    List<ChainStream> dueStreams = streams;
    streams = new ArrayList<>(dueStreams.size());
    for (ChainStream stream : dueStreams) {
      if (stream.onTick()) {
        addStream(stream);
      }
    }
  }
}
