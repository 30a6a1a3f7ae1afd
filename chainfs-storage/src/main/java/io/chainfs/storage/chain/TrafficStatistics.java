package io.chainfs.storage.chain;

import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.Stall;
import io.chainfs.storage.stall.StallHistory;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/** Counts a shard's packets and flush latencies, for heartbeats and metrics. */
public final class TrafficStatistics {
  private final Histogram flushLatencyMicros = new Histogram(2);
  private final StallHistory stalls;
  private final LongConsumer flushListener;
  private final Counter packets;
  private final Counter flushes;
  private final Counter receivedBytes;
  private final Counter corruptPackets;

  private long packetCount;
  private long byteCount;

  /** {@code flushListener} receives each sampled latency in nanoseconds. */
  public TrafficStatistics(MeterRegistry meters, StallHistory stalls, LongConsumer flushListener) {
    this.flushListener = flushListener;
    this.stalls = stalls;
    flushes = meters.counter("chainfs.storage.flushes");
    packets = meters.counter("chainfs.storage.packets");
    receivedBytes = meters.counter("chainfs.storage.received.bytes");
    corruptPackets = meters.counter("chainfs.storage.corrupt.packets");
  }

  void recordPacket(int payloadBytes) {
    packetCount++;
    byteCount += payloadBytes;
  }

  void recordCorruptPacket() {
    corruptPackets.increment();
  }

  void recordCreditWait(long blockId, long startNanos, long endNanos) {
    stalls.recordStall(Stall.Cause.CREDIT, blockId, startNanos, endNanos);
  }

  void recordFlushLatency(long nanos) {
    flushLatencyMicros.recordValue(nanos / 1000);
    flushListener.accept(nanos);
  }

  /** Sets the traffic fields and starts a new interval. */
  public void collectLoad(NodeLoad.Builder load) {
    load.setPacketCount(packetCount)
        .setWrittenBytes(byteCount)
        .setFlushCount((int) flushLatencyMicros.getTotalCount())
        .setFlushP50Micros(flushLatencyMicros.getValueAtPercentile(50))
        .setFlushP99Micros(flushLatencyMicros.getValueAtPercentile(99));
    flushes.increment(load.getFlushCount());
    packets.increment((double) packetCount);
    receivedBytes.increment((double) byteCount);
    packetCount = 0;
    byteCount = 0;
    flushLatencyMicros.reset();
  }
}
