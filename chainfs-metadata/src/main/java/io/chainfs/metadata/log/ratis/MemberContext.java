package io.chainfs.metadata.log.ratis;

import io.chainfs.config.Settings;
import io.chainfs.metadata.log.ClusterView;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.LogDirectorySyncer;
import io.chainfs.metadata.log.directory.MemberDirectory;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** The dependencies that all incarnations of a member share. */
public record MemberContext(
    Settings settings,
    MemberDirectory directory,
    PeerClient peerClient,
    RatisLog log,
    EventLoop serviceLoop,
    EventLoop managementLoop,
    ClusterView clusterView,
    LogDirectorySyncer.SyncFunction syncFunction,
    Consumer<Throwable> fatalErrorHandler) {
  /** Blocks until the service's event loop has run {@code query}. */
  public <T> T queryState(Function<ClusterView, T> query) throws IOException {
    return Tasks.await(Tasks.submit(serviceLoop, () -> query.apply(clusterView)));
  }

  public String getOwnAddress() {
    return TransportSettings.getAdvertisedAddress(settings);
  }

  /** Returns the configured peers and the given voters, without this member. */
  public Set<String> getPeerAddresses(List<GroupPeer> voters) {
    Set<String> addresses = new TreeSet<>(GroupSettings.getPeerAddresses(settings));
    addresses.addAll(GroupPeers.getAddresses(voters));
    addresses.remove(getOwnAddress());
    return addresses;
  }
}
