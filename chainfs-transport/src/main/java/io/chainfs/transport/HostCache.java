package io.chainfs.transport;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.List;

/**
 * The last known IP addresses of peers with host names, so that a connection does not depend on the
 * name service. Thread-safe, and no method waits for a lookup. Every {@code address} has the form
 * {@code host:port}. See journal/name-lookups.md.
 */
public interface HostCache {
  /** For a network without host names. */
  HostCache NONE = new HostCache() {};

  /**
   * Returns an empty string if the host has not been resolved, or is an IP address itself. Starts a
   * lookup if there has been no recent one.
   */
  default String findIpAddress(String address) {
    return "";
  }

  /** Starts a lookup, because the host's IP address may have changed. */
  default void refreshHost(String address) {}

  /** Keeps the {@code ip_address} of {@code location} for the time until a lookup succeeds. */
  default void recordHint(ReplicaLocation location) {}

  /** Sets the {@code ip_address} that the receiver of {@code location} records as its hint. */
  default ReplicaLocation addHint(ReplicaLocation location) {
    String ipAddress = findIpAddress(location.getAddress());
    return ipAddress.isEmpty() ? location : location.toBuilder().setIpAddress(ipAddress).build();
  }

  default Pipeline addHints(Pipeline pipeline) {
    return pipeline.toBuilder()
        .clearMembers()
        .addAllMembers(addHints(pipeline.getMembersList()))
        .clearSources()
        .addAllSources(addHints(pipeline.getSourcesList()))
        .clearSpares()
        .addAllSpares(addHints(pipeline.getSparesList()))
        .build();
  }

  default List<ReplicaLocation> addHints(List<ReplicaLocation> locations) {
    return locations.stream().map(this::addHint).toList();
  }
}
