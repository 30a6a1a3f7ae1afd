package io.chainfs.metadata.log.peer;

import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.HostCache;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Conversions and look-ups for member IDs and addresses. */
public final class GroupPeers {
  private static final Pattern ADDRESS_PATTERN = Pattern.compile("(\\S+):(\\d{1,5})");
  private static final int MAX_PORT = 65534;

  private GroupPeers() {}

  public static GroupPeer create(String memberId, String address) {
    return GroupPeer.newBuilder().setMemberId(memberId).setAddress(address).build();
  }

  public static boolean containsId(List<GroupPeer> peers, String memberId) {
    return peers.stream().anyMatch(peer -> peer.getMemberId().equals(memberId));
  }

  /** During a membership change, requires a majority of the old voters and one of the new. */
  public static boolean hasMajority(PeerState state, Predicate<String> countedId) {
    return Stream.of(state.getJoiningIdsList(), state.getLeavingIdsList())
        .allMatch(
            excludedIds -> {
              List<String> ids =
                  state.getVotersList().stream()
                      .map(GroupPeer::getMemberId)
                      .filter(id -> !excludedIds.contains(id))
                      .toList();
              return ids.stream().filter(countedId).count() > ids.size() / 2;
            });
  }

  public static List<String> getAddresses(List<GroupPeer> peers) {
    return peers.stream().map(GroupPeer::getAddress).distinct().toList();
  }

  /** Raft listens one port above the client RPC address. */
  public static String toRaftAddress(String address) throws ChainFsException {
    Matcher matcher = ADDRESS_PATTERN.matcher(address);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "member address '" + address + "' is not host:port with a port from 1 to " + MAX_PORT);
    }
    return matcher.group(1) + ":" + (port + 1);
  }

  /** A follower may first call a member that joined after it in an election. Never blocks. */
  public static void resolveRaftHosts(List<String> memberAddresses, HostCache hostCache) {
    for (String address : memberAddresses) {
      try {
        hostCache.findIpAddress(toRaftAddress(address));
      } catch (ChainFsException expected) {
        // Each call to an invalid address fails with the cause.
      }
    }
  }

  /** An empty ID or UUID is not known yet, and matches any other. */
  public static boolean isForeign(PeerState peer, String clusterId, String clusterUuid) {
    return isMismatch(peer.getClusterId(), clusterId)
        || isMismatch(peer.getClusterUuid(), clusterUuid);
  }

  public static ChainFsException createWrongClusterError(
      PeerState peer, String clusterId, String clusterUuid) {
    return new ChainFsException(
        ErrorCode.WRONG_CLUSTER,
        isMismatch(peer.getClusterId(), clusterId)
            ? "%s has cluster.id=%s, but this member has cluster.id=%s"
                .formatted(peer.getAddress(), peer.getClusterId(), clusterId)
            : "%s has clusterUuid=%s, but this member has clusterUuid=%s; their directories come from different formats of cluster.id=%s"
                .formatted(peer.getAddress(), peer.getClusterUuid(), clusterUuid, clusterId));
  }

  private static boolean isMismatch(String first, String second) {
    return !first.isEmpty() && !second.isEmpty() && !first.equals(second);
  }
}
