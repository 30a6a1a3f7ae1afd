package io.chainfs.storage.control;

import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.protocol.message.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines the loads of a node's shards. Counts add up, and the worst latency stands for all. */
final class NodeLoads {
  private NodeLoads() {}

  /** Takes the fields that describe the whole node from the first shard. */
  static NodeLoad mergeLoads(List<NodeLoad> loads) {
    NodeLoad.Builder total = loads.get(0).toBuilder();
    for (NodeLoad load : loads.subList(1, loads.size())) {
      total
          .setUsedBytes(total.getUsedBytes() + load.getUsedBytes())
          .setReplicaCount(total.getReplicaCount() + load.getReplicaCount())
          .setRestorationCount(total.getRestorationCount() + load.getRestorationCount())
          .setStreamCount(total.getStreamCount() + load.getStreamCount())
          .setFlushCount(total.getFlushCount() + load.getFlushCount())
          .setPacketCount(total.getPacketCount() + load.getPacketCount())
          .setWrittenBytes(total.getWrittenBytes() + load.getWrittenBytes())
          .setSyncCount(total.getSyncCount() + load.getSyncCount())
          .setSyncLatencyMicros(Math.max(total.getSyncLatencyMicros(), load.getSyncLatencyMicros()))
          .setBulkWriteMicros(Math.max(total.getBulkWriteMicros(), load.getBulkWriteMicros()))
          .setQueueMicros(Math.max(total.getQueueMicros(), load.getQueueMicros()))
          .setFlushP50Micros(Math.max(total.getFlushP50Micros(), load.getFlushP50Micros()))
          .setFlushP99Micros(Math.max(total.getFlushP99Micros(), load.getFlushP99Micros()))
          .setOpenReplicaLimitReached(
              total.getOpenReplicaLimitReached() || load.getOpenReplicaLimitReached())
          .addAllLinks(load.getLinksList());
    }
    Map<Long, LinkLatency> linksByPeer = new TreeMap<>();
    total
        .getLinksList()
        .forEach(link -> linksByPeer.merge(link.getPeerStorageId(), link, NodeLoads::mergeLinks));
    return total.clearLinks().addAllLinks(linksByPeer.values()).build();
  }

  private static LinkLatency mergeLinks(LinkLatency first, LinkLatency second) {
    return first.toBuilder()
        .setRoundTripMicros(Math.max(first.getRoundTripMicros(), second.getRoundTripMicros()))
        .setSampleCount(first.getSampleCount() + second.getSampleCount())
        .setSilentMillis(Math.max(first.getSilentMillis(), second.getSilentMillis()))
        .build();
  }
}
