package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/** Converts the peers and configurations of Ratis. */
final class RaftPeers {
  private RaftPeers() {}

  static List<GroupPeer> fromRaftPeers(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> GroupPeers.create(peer.getId().toString(), peer.getAddress()))
        .sorted(Comparator.comparing(GroupPeer::getAddress))
        .toList();
  }

  static List<RaftPeer> toRaftPeers(List<GroupPeer> peers, RaftPeerRole role) {
    return peers.stream()
        .map(
            peer ->
                RaftPeer.newBuilder()
                    .setId(peer.getMemberId())
                    .setAddress(peer.getAddress())
                    .setStartupRole(role)
                    .build())
        .toList();
  }

  /** Sets the fields of {@code state} that describe {@code configuration}. */
  static PeerState.Builder setConfiguration(
      PeerState.Builder state, RaftConfiguration configuration) {
    Collection<RaftPeer> previousPeers = configuration.getPreviousPeers();
    for (RaftPeer peer : configuration.getAllPeers()) {
      if (!configuration.getCurrentPeers().contains(peer)) {
        state.addLeavingIds(peer.getId().toString());
      } else if (!previousPeers.isEmpty() && !previousPeers.contains(peer)) {
        state.addJoiningIds(peer.getId().toString());
      }
    }
    return state
        .addAllVoters(fromRaftPeers(configuration.getAllPeers()))
        .setConfigurationIndex(configuration.getLogEntryIndex());
  }
}
