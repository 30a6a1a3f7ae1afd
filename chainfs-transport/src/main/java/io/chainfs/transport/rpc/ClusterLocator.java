package io.chainfs.transport.rpc;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a user has named a cluster, before its UUID is known.
 *
 * @param addresses members that the cluster consists of by definition
 * @param fallbackAddresses members that count only if their group includes one of {@code addresses}
 * @param clusterId the required {@code cluster.id}, or empty
 */
public record ClusterLocator(
    List<String> addresses, List<String> fallbackAddresses, String clusterId) {
  public static ClusterLocator of(List<String> addresses) {
    return new ClusterLocator(addresses, List.of(), "");
  }

  public List<String> listSeedAddresses() {
    return Stream.concat(addresses.stream(), fallbackAddresses.stream()).toList();
  }
}
