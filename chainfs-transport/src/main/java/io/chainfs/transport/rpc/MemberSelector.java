package io.chainfs.transport.rpc;

import io.chainfs.config.ConfigurationException;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.HostCache;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Selects the member that receives a channel's calls: the presumed leader, or after a failure
 * another member, which relays them.
 */
final class MemberSelector {
  private static final int MAX_ADDRESSES = 32;

  /** Longer than an election. */
  private static final Duration EXCLUSION_TIME = Duration.ofSeconds(5);

  private final EventLoop eventLoop;
  private final HostCache hostCache;
  private List<String> addresses;
  private List<String> leaderMembers = List.of();
  private String target;

  /** 1 or -1, so that two members share the handshakes of a failed leader's clients. */
  private int direction;

  private boolean relaying;
  private String unreachableAddress = "";
  private long unreachableNanos;

  MemberSelector(EventLoop eventLoop, HostCache hostCache, List<String> seedAddresses) {
    if (seedAddresses.isEmpty()) {
      throw new ConfigurationException(
          "metadata.addresses is empty; expected at least one host:port");
    }
    this.eventLoop = eventLoop;
    addresses = seedAddresses.stream().distinct().toList();
    target = addresses.get(0);
    this.hostCache = hostCache;
    resolveMembers();
  }

  List<String> getAddresses() {
    return addresses;
  }

  String getTarget() {
    return target;
  }

  boolean isRelaying() {
    return relaying;
  }

  /** Keeps the earlier addresses, because the reporting member may have an outdated view. */
  void addMembers(List<String> memberAddresses) {
    if (!addresses.containsAll(memberAddresses)) {
      addresses =
          Stream.concat(memberAddresses.stream(), addresses.stream())
              .distinct()
              .limit(MAX_ADDRESSES)
              .toList();
      resolveMembers();
    }
  }

  /** A change of the leader must need no lookup. */
  private void resolveMembers() {
    addresses.forEach(hostCache::findIpAddress);
  }

  /** Forgets the removed members, whose addresses may serve another group later. */
  void applyLeaderMembers(List<String> memberAddresses) {
    addresses =
        addresses.stream()
            .filter(
                address -> memberAddresses.contains(address) || !leaderMembers.contains(address))
            .toList();
    leaderMembers = List.copyOf(memberAddresses);
  }

  void selectLeader(String address) {
    target = address;
    relaying = false;
  }

  void reportUnreachable(String address) {
    selectRelay(address);
    unreachableAddress = address;
    unreachableNanos = eventLoop.nanoTime();
  }

  /** Moves on to the next member, unless another call's failure has already done so. */
  void selectRelay(String failedAddress) {
    if (!failedAddress.equals(target)) {
      return;
    }
    relaying = true;
    target = getSuccessor(target);
    if (isExcluded(target) && addresses.size() > 2) {
      target = getSuccessor(target);
    }
  }

  /** Returns whether the member has recently failed to answer. */
  boolean isExcluded(String address) {
    return address.equals(unreachableAddress)
        && eventLoop.nanoTime() - unreachableNanos < EXCLUSION_TIME.toNanos();
  }

  private String getSuccessor(String address) {
    if (direction == 0) {
      direction = eventLoop.getRandom().nextBoolean() ? 1 : -1;
    }
    return addresses.get(Math.floorMod(addresses.indexOf(address) + direction, addresses.size()));
  }
}
