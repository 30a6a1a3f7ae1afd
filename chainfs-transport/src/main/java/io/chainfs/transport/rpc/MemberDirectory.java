package io.chainfs.transport.rpc;

import io.chainfs.config.ConfigurationException;
import java.util.List;
import java.util.stream.Stream;

/** The known addresses of the metadata members, and the one that is presumed to be the leader. */
final class MemberDirectory {
  private static final int MAX_ADDRESSES = 32;

  private List<String> addresses;
  private String presumedLeader;

  MemberDirectory(List<String> seedAddresses) {
    if (seedAddresses.isEmpty()) {
      throw new ConfigurationException(
          "metadata.addresses is empty; expected at least one host:port");
    }
    addresses = seedAddresses.stream().distinct().toList();
    presumedLeader = addresses.get(0);
  }

  List<String> getAddresses() {
    return addresses;
  }

  String getPresumedLeader() {
    return presumedLeader;
  }

  String getSuccessor(String address) {
    return addresses.get((addresses.indexOf(address) + 1) % addresses.size());
  }

  /** Keeps the earlier addresses, because the reporting member may have an outdated view. */
  void update(List<String> memberAddresses, String leaderAddress) {
    if (!addresses.containsAll(memberAddresses)) {
      addresses =
          Stream.concat(memberAddresses.stream(), addresses.stream())
              .distinct()
              .limit(MAX_ADDRESSES)
              .toList();
    }
    if (!leaderAddress.isEmpty()) {
      presumedLeader = leaderAddress;
    }
  }

  void reportFailure(String address) {
    if (address.equals(presumedLeader)) {
      presumedLeader = getSuccessor(address);
    }
  }
}
