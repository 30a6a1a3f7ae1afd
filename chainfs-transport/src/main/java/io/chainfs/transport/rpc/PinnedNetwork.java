package io.chainfs.transport.rpc;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.HostCache;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A client's network, confined to one cluster. The first member that matches the locator determines
 * the cluster's UUID. From then on every connection starts with that UUID, and a server of another
 * cluster closes it before it handles a request or a packet.
 */
public final class PinnedNetwork implements Network {
  private static final String OTHER_CLUSTER_MESSAGE =
      "the server belongs to another cluster than the client, with clusterUuid=";

  private final Network network;
  private final ClusterLocator locator;
  private final List<Connection> unpinnedConnections = new ArrayList<>();

  /** The newest member addresses that this network or a sibling has learned. */
  private AtomicReference<List<String>> sharedMembers = new AtomicReference<>(List.of());

  private String clusterUuid = "";
  private long elapsedMillis;

  public PinnedNetwork(Network network, ClusterLocator locator) {
    this.network = network;
    this.locator = locator;
  }

  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public HostCache getHostCache() {
    return network.getHostCache();
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    Connection connection = network.connect(address, trafficClass, handler);
    if (isPinned()) {
      sendExpectedCluster(connection);
    } else {
      unpinnedConnections.removeIf(earlier -> !earlier.isOpen());
      unpinnedConnections.add(connection);
    }
    return connection;
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return network.listen(address, acceptors);
  }

  /**
   * Confines {@code otherNetwork} to the same cluster, or to the same locator if none is pinned.
   */
  public PinnedNetwork createSibling(Network otherNetwork, List<String> memberAddresses) {
    PinnedNetwork sibling =
        new PinnedNetwork(otherNetwork, isPinned() ? ClusterLocator.of(memberAddresses) : locator);
    sibling.clusterUuid = clusterUuid;
    sibling.elapsedMillis = elapsedMillis;
    sibling.sharedMembers = sharedMembers;
    return sibling;
  }

  ClusterLocator getLocator() {
    return locator;
  }

  /** Returns a past value of the retry cache's clock. */
  long getElapsedMillis() {
    return elapsedMillis;
  }

  void shareMembers(List<String> addresses) {
    if (!addresses.isEmpty()) {
      sharedMembers.set(List.copyOf(addresses));
    }
  }

  List<String> getSharedMembers() {
    return requireNonNull(sharedMembers.get());
  }

  void recordClock(MemberStatus status) {
    elapsedMillis = status.getElapsedMillis();
  }

  boolean isPinned() {
    return !clusterUuid.isEmpty();
  }

  /**
   * Checks that the member at {@code address} belongs to the cluster, and pins the first UUID. The
   * code {@code UNAVAILABLE} lets the caller try another member.
   */
  void verifyMember(String address, MemberStatus status) throws ChainFsException {
    if (isPinned()) {
      checkClusterUuid(clusterUuid, status.getClusterUuid());
      return;
    }
    if (status.getRemoved()) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "%s was removed from the metadata group; put a remaining member in the URI: %s"
              .formatted(address, String.join(", ", status.getContactAddressesList())));
    }
    if (!locator.addresses().contains(address)
        && Collections.disjoint(locator.addresses(), status.getMemberAddressesList())) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "the group of %s from metadata.addresses does not include %s"
              .formatted(address, String.join(", ", locator.addresses())));
    }
    if (!locator.clusterId().isEmpty() && !locator.clusterId().equals(status.getClusterId())) {
      throw new ChainFsException(
          ErrorCode.WRONG_CLUSTER,
          "the URI names cluster '%s', but %s from metadata.addresses has cluster.id=%s; declare the name with chainfs.clusters.%s.addresses"
              .formatted(locator.clusterId(), address, status.getClusterId(), locator.clusterId()));
    }
    clusterUuid = status.getClusterUuid();
    if (isPinned()) {
      unpinnedConnections.stream().filter(Connection::isOpen).forEach(this::sendExpectedCluster);
      unpinnedConnections.clear();
    }
  }

  /** This refusal has the code {@code UNAVAILABLE} in every release. */
  public static boolean isRefusalOfOtherCluster(IOException error) {
    return String.valueOf(error.getMessage()).contains(OTHER_CLUSTER_MESSAGE);
  }

  static void checkClusterUuid(String expectedUuid, String serverUuid) throws ChainFsException {
    if (!expectedUuid.equals(serverUuid)) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          serverUuid.isEmpty()
              ? "the server has not joined a cluster yet"
              : OTHER_CLUSTER_MESSAGE + serverUuid);
    }
  }

  private void sendExpectedCluster(Connection connection) {
    byte[] uuid = clusterUuid.getBytes(StandardCharsets.UTF_8);
    connection.appendFrame(1 + uuid.length).writeByte(FrameType.EXPECT_CLUSTER).writeBytes(uuid);
  }
}
