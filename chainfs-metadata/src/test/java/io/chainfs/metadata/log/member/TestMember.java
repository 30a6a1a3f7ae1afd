package io.chainfs.metadata.log.member;

import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.RecordingService;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A restartable {@link GroupMember} on real sockets and files, with a {@link RecordingService}. */
final class TestMember {
  private final String address;
  private final Path directory;
  private final Supplier<Settings> groupSettings;
  private final List<String> storageAddresses;
  private final AtomicBoolean failNextSync = new AtomicBoolean();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private volatile PartitionedNetwork.Interceptor interceptor =
      (methodId, delivery) -> delivery.run();
  private volatile CompletableFuture<Void> diskRecovery = CompletableFuture.completedFuture(null);
  private volatile Duration syncDelay = Duration.ZERO;
  private Duration applyDelay = Duration.ZERO;
  private volatile long finalizationIndex = Long.MAX_VALUE;
  private String clusterUuid = "test-uuid";
  private volatile boolean historyForked;
  private NettyTransport transport;
  private PartitionedNetwork serviceNetwork;
  private PartitionedNetwork raftNetwork;
  private EventLoop managementLoop;
  private PeerClient peerClient;
  private GroupMember member;
  private RecordingService service;

  TestMember(
      String address,
      Path directory,
      Supplier<Settings> groupSettings,
      List<String> storageAddresses) {
    this.address = address;
    this.directory = directory;
    this.groupSettings = groupSettings;
    this.storageAddresses = storageAddresses;
  }

  Settings getSettings() {
    return groupSettings
        .get()
        .withOverrides(
            Map.of("listen.address", address, "metadata.directory", directory.toString()));
  }

  void start() throws IOException {
    failure.set(null);
    Consumer<Throwable> errorHandler = error -> failure.compareAndSet(null, error);
    transport = NettyTransport.create("member", 3, errorHandler);
    serviceNetwork = new PartitionedNetwork(transport.createNetwork(getSettings()));
    raftNetwork = new PartitionedNetwork(transport.createNetwork(getSettings()));
    managementLoop = transport.createNetwork(getSettings()).getEventLoop();
    peerClient = new PeerClient(serviceNetwork);
    raftNetwork.setInterceptor(
        (methodId, delivery) -> interceptor.interceptRequest(methodId, delivery));
    GroupMember.Service host =
        new GroupMember.Service() {
          @Override
          public void start(GroupMember startedMember, String clusterId) {
            startedMember.getLog().start(service);
          }

          @Override
          public List<String> getWitnessAddresses() {
            return storageAddresses;
          }

          @Override
          public String getClusterUuid() {
            return member.getStore().getAppliedIndex() == 0 ? "" : clusterUuid;
          }

          @Override
          public int getFeatureLevel() {
            return VersionRange.FEATURE_LEVELS.max();
          }

          @Override
          public int getAppliedFeatureLevel() {
            return member.getStore().getAppliedIndex() >= finalizationIndex ? getFeatureLevel() : 0;
          }

          @Override
          public boolean containsEntry(Authority history) {
            return !historyForked && history.getLogIndex() <= member.getStore().getAppliedIndex();
          }

          @Override
          public boolean isOwnNode(Authority history) {
            return true;
          }
        };
    member =
        new GroupMember(
            getSettings(),
            serviceNetwork,
            raftNetwork,
            managementLoop,
            host,
            errorHandler,
            this::sync);
    service = new RecordingService(member.getStore());
    service.setApplyDelay(applyDelay);
    member.start();
  }

  /** Stops without a leadership transfer or a snapshot. */
  void crash() throws IOException {
    if (isRunning()) {
      member.halt();
      stop();
    }
  }

  void stop() throws IOException {
    member.stop();
    transport.close();
    member.close();
    member = null;
  }

  CompletableFuture<Long> commit(String value) {
    return callOnLoop(() -> service.commit(member.getLog(), value));
  }

  CompletableFuture<Void> confirmLeadership() {
    return callOnLoop(member.getLog()::confirmLeadership);
  }

  CompletableFuture<Empty> replaceMember(String oldAddress, String newAddress) {
    return callOnLoop(
        () ->
            member.replaceMember(
                ReplaceMemberRequest.newBuilder()
                    .setOldAddress(oldAddress)
                    .setNewAddress(newAddress)
                    .build()));
  }

  void reportWitnessedIndex(long logIndex) throws IOException {
    Tasks.runAndWait(
        serviceNetwork.getEventLoop(),
        () -> member.getLog().reportWitnessedIndex(logIndex, "storage-0"));
  }

  List<String> readValues() {
    return Tasks.submit(serviceNetwork.getEventLoop(), service::readValues).join();
  }

  List<String> readValuesAfter(Tasks.Action action) {
    return Tasks.submit(
            serviceNetwork.getEventLoop(),
            () -> {
              action.run();
              return service.readValues();
            })
        .join();
  }

  void setBlockedPeers(List<TestMember> peers) throws IOException {
    if (!isRunning()) {
      return;
    }
    Set<String> addresses = new HashSet<>();
    for (TestMember peer : peers) {
      addresses.add(GroupPeers.toRaftAddress(peer.address));
    }
    serviceNetwork.setBlockedAddresses(addresses);
    raftNetwork.setBlockedAddresses(addresses);
  }

  /** Applies until the next start. */
  void setProxy(TestMember peer, String proxyAddress) throws IOException {
    raftNetwork.setProxy(GroupPeers.toRaftAddress(peer.address), proxyAddress);
  }

  Collection<Set<Integer>> getReceivedMethodIds() {
    return raftNetwork.getReceivedMethodIds();
  }

  void setApplyDelay(Duration delay) {
    applyDelay = delay;
    service.setApplyDelay(delay);
  }

  void setInterceptor(PartitionedNetwork.Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Applies until the next start. */
  void setMaxReceivedIndex(long logIndex) {
    raftNetwork.setMaxReceivedIndex(logIndex);
  }

  /** Waits until the log is open. */
  long getLastIndex() {
    return TestGroup.awaitCondition()
        .ignoreException(CompletionException.class)
        .until(() -> peerClient.queryPeer(address).join().getLastIndex(), index -> true);
  }

  /** The applied state has the highest feature level from {@code logIndex} on. */
  void setFinalizationIndex(long logIndex) {
    finalizationIndex = logIndex;
  }

  CompletableFuture<Void> awaitFollowers() {
    return callOnLoop(member.getLog()::awaitFollowers);
  }

  void setClusterUuid(String clusterUuid) {
    this.clusterUuid = clusterUuid;
  }

  /** Makes every witnessed entry one of another history. */
  void markHistoryForked() {
    historyForked = true;
  }

  void corruptNextWrite() {
    service.corruptNextWrite();
  }

  RaftNode getNode() {
    return ((RatisLog) member.getLog()).getNode();
  }

  Path getDirectory() {
    return directory;
  }

  void failNextSync() {
    failNextSync.set(true);
  }

  /** Blocks the syncs of the log directory, and the periodic work as if it wrote a snapshot. */
  void blockDisk(CompletableFuture<Void> recovery) {
    diskRecovery = recovery;
    RaftNode node = getNode();
    new Thread(
            () -> {
              synchronized (node) {
                recovery.join();
              }
            })
        .start();
  }

  void blockEventLoop(CompletableFuture<Void> recovery) {
    serviceNetwork.getEventLoop().execute(recovery::join);
  }

  void blockManagementLoop(CompletableFuture<Void> recovery) {
    managementLoop.execute(recovery::join);
  }

  void setSyncDelay(Duration syncDelay) {
    this.syncDelay = syncDelay;
  }

  /** Makes the next sync of the log include its directory, and therefore the sync delay. */
  void forceDirectorySync() {
    getNode().getDirectorySyncer().invalidateSegment();
  }

  void wipeDisk() throws IOException {
    FileUtils.deleteFully(directory);
  }

  void saveDiskImage() throws IOException {
    for (Path path : findFiles("")) {
      Files.copy(path, getImageDirectory().resolve(directory.relativize(path)));
    }
  }

  void restoreDiskImage() throws IOException {
    wipeDisk();
    Files.move(getImageDirectory(), directory);
  }

  /** Replaces the directory of the stopped member with a current copy. */
  void copyDisk() throws IOException {
    saveDiskImage();
    restoreDiskImage();
  }

  boolean isFromCopy() {
    return member.getLog().isFromCopy();
  }

  void confirmCopy() {
    member.getLog().confirmCopy();
  }

  List<Path> findFiles(String namePrefix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.getFileName().toString().startsWith(namePrefix)).toList();
    }
  }

  /** Returns and clears the error that halted the member, or returns null. */
  Throwable takeFailure() {
    return failure.getAndSet(null);
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  String getAddress() {
    return address;
  }

  MemberStatus getStatus() {
    return member.getStatus();
  }

  int getSnapshotCount() {
    return service.getSnapshotCount();
  }

  boolean isRunning() {
    return member != null;
  }

  boolean isLeader() {
    return isRunning() && service.isLeader();
  }

  /** Unlike {@link #isLeader}, does not require a commit in the new term. */
  boolean isRaftLeader() {
    RaftNode node = getNode();
    return node != null && node.isRaftLeader();
  }

  private <T> CompletableFuture<T> callOnLoop(Callable<CompletableFuture<T>> call) {
    return Tasks.startCall(serviceNetwork.getEventLoop(), call);
  }

  private Path getImageDirectory() {
    return directory.resolveSibling(directory.getFileName() + "-image");
  }

  private void sync(Path path) throws IOException {
    if (failNextSync.getAndSet(false)) {
      throw new IOException("injected sync failure");
    }
    diskRecovery.join();
    if (!syncDelay.isZero()) {
      new CompletableFuture<>()
          .completeOnTimeout(true, syncDelay.toNanos(), TimeUnit.NANOSECONDS)
          .join();
    }
    DurableFiles.sync(path);
  }
}
