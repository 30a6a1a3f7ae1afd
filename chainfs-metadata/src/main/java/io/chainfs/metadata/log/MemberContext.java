package io.chainfs.metadata.log;

import io.chainfs.config.Settings;
import io.chainfs.protocol.message.GroupPeer;
import io.chainfs.transport.TransportSettings;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The dependencies that all incarnations of a member share. */
record MemberContext(
    Settings settings,
    MemberDirectory directory,
    PeerClient peerClient,
    RatisLog log,
    LogDirectorySyncer.SyncFunction syncFunction,
    Consumer<Throwable> fatalErrorHandler) {
  String getOwnAddress() {
    return TransportSettings.getAdvertisedAddress(settings);
  }

  /** Returns the configured peers and the given voters, without this member. */
  Set<String> getPeerAddresses(List<GroupPeer> voters) {
    Set<String> addresses = new TreeSet<>(GroupSettings.getPeerAddresses(settings));
    addresses.addAll(GroupPeers.getAddresses(voters));
    addresses.remove(getOwnAddress());
    return addresses;
  }
}
