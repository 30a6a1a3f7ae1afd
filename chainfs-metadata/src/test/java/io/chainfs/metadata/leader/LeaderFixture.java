package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.log.SimulatedLogGroup;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.metadata.service.ServiceFactory;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.runtime.ServiceMetrics;
import io.chainfs.metadata.status.StatusMonitor;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.AcceptDirectoriesRequest;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RecoverLeaseResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three simulated metadata members with the production leader, fake storage nodes and a client. */
final class LeaderFixture {
  static final String CLUSTER_ID = "test-cluster";
  static final long BLOCK_SIZE = 8 << 20;
  static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);
  static final Duration REPAIR_DELAY = Duration.ofSeconds(30);

  private static final List<String> ADDRESSES =
      List.of("metadata-0:1", "metadata-1:1", "metadata-2:1");

  final Simulation simulation = new Simulation(1);
  final List<FakeStorageNode> nodes = new ArrayList<>();
  final List<SimulatedProcess> metadataProcesses = new ArrayList<>();
  final SimulatedProcess clientProcess = simulation.startProcess("client");
  final MetadataChannel channel = createChannel(clientProcess);
  final Settings settings;

  private final SimulatedLogGroup group = new SimulatedLogGroup(simulation, ADDRESSES);

  private final List<MeterRegistry> registries = new ArrayList<>();

  LeaderFixture(int nodeCount) {
    this(nodeCount, Map.of());
  }

  LeaderFixture(int nodeCount, Map<String, String> overrides) {
    this(nodeCount, overrides, VersionRange.FEATURE_LEVELS);
  }

  LeaderFixture(int nodeCount, Map<String, String> overrides, VersionRange featureLevels) {
    settings =
        Settings.of(
                Map.of(
                    "block.size",
                    Long.toString(BLOCK_SIZE),
                    "repair.delay",
                    REPAIR_DELAY.toSeconds() + "s"))
            .withOverrides(overrides);
    for (String address : ADDRESSES) {
      SimulatedProcess process = startProcess(address);
      MeterRegistry registry = new SimpleMeterRegistry();
      RpcServer server = startServer(process, address);
      server.register(
          GroupMethods.GET_MEMBER_STATUS,
          (peer, request) ->
              CompletableFuture.completedFuture(
                  MemberStatus.newBuilder()
                      .setAddress(address)
                      .setVoting(true)
                      .setLeader(address.equals(getLeaderAddress()))
                      .build()));
      MetadataService service =
          ServiceFactory.createService(
              new ServiceDependencies(
                  process,
                  process.startThread(),
                  group.startMember(address, process),
                  settings,
                  CLUSTER_ID,
                  registry,
                  new ServiceMetrics(registry),
                  simulation.getRandom(),
                  featureLevels),
              group.getStore(address),
              server,
              new LeaderServicesFactory(settings, registry));
      service.start();
      metadataProcesses.add(process);
      registries.add(registry);
    }
    addNodes(nodeCount, node -> {});
  }

  static MetadataChannel createChannel(SimulatedProcess process) {
    return new MetadataChannel(process.getEventLoop(), new RpcClient(process), ADDRESSES);
  }

  static RpcServer startServer(SimulatedProcess process, String address) {
    RpcServer server = new RpcServer(process.getEventLoop());
    process.listen(address, server::accept);
    return server;
  }

  SimulatedProcess startProcess(String address) {
    return simulation.startProcess(address.substring(0, address.indexOf(':')));
  }

  /** Starts nodes and waits for their first heartbeats. */
  void addNodes(int nodeCount, Consumer<FakeStorageNode> configuration) {
    List<FakeStorageNode> added = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      FakeStorageNode node = new FakeStorageNode(this, nodes.size() + 1L);
      configuration.accept(node);
      nodes.add(node);
      added.add(node);
      node.start();
    }
    for (FakeStorageNode node : added) {
      simulation.runUntil(
          () ->
              node.heartbeatsEnabled ? node.instructions.hasAuthority() : node.durableSequence > 0);
    }
  }

  FakeStorageNode getNode(ReplicaLocation location) {
    return nodes.get((int) location.getStorageId() - 1);
  }

  List<FakeStorageNode> getMembers(Pipeline pipeline) {
    return pipeline.getMembersList().stream().map(this::getNode).toList();
  }

  void runForSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  String getLeaderAddress() {
    return group.getLeaderAddress();
  }

  SimulatedProcess getLeaderProcess() {
    return metadataProcesses.get(ADDRESSES.indexOf(getLeaderAddress()));
  }

  MeterRegistry getLeaderRegistry() {
    return registries.get(ADDRESSES.indexOf(getLeaderAddress()));
  }

  void changeLeader() {
    String predecessor = getLeaderAddress();
    int attemptCount = 0;
    do {
      // A follower that lacks the last entry never wins, so both are tried.
      group.forceElection(
          ADDRESSES.get(
              (ADDRESSES.indexOf(predecessor) + 1 + attemptCount++ % 2) % ADDRESSES.size()));
      simulation.runFor(Duration.ofMillis(20));
    } while (getLeaderAddress().isEmpty() || getLeaderAddress().equals(predecessor));
  }

  String renderStatusPage(String filePath) {
    StatusMonitor monitor = new StatusMonitor(clientProcess, () -> ADDRESSES);
    runForSeconds(3);
    String page = simulation.await(monitor.renderPage(filePath));
    monitor.close();
    return page;
  }

  /** Returns the sum over all members. */
  long getEventCount(LeaderEvent event) {
    String tag = event.name().toLowerCase(Locale.ROOT);
    return registries.stream()
        .mapToLong(
            registry ->
                (long) registry.get("chainfs.leader.events").tag("event", tag).counter().count())
        .sum();
  }

  <Q extends MessageLite, R extends MessageLite> R call(RpcMethod<Q, R> method, Q request) {
    return simulation.await(channel.call(method, request, CALL_TIMEOUT));
  }

  <Q extends MessageLite> ChainFsException callExpectingError(RpcMethod<Q, ?> method, Q request) {
    return simulation.awaitFailure(
        new RpcClient(clientProcess).call(getLeaderAddress(), method, request, CALL_TIMEOUT));
  }

  NodeInfo getChangedNode(String address) {
    return call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance())
        .getNodesList()
        .stream()
        .filter(
            node -> node.getState() == NodeState.NODE_CHANGED && node.getAddress().equals(address))
        .findFirst()
        .orElseThrow();
  }

  /** Completes once the node has repeated its registration. */
  CompletableFuture<Empty> acceptDirectories(String address, boolean acceptDataLoss) {
    return channel.call(
        AdminMethods.ACCEPT_DIRECTORIES,
        AcceptDirectoriesRequest.newBuilder()
            .setChangeId(getChangedNode(address).getDirectoryChange().getChangeId())
            .setAcceptDataLoss(acceptDataLoss)
            .build(),
        CALL_TIMEOUT);
  }

  ClusterSummary getSummary() {
    return call(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance());
  }

  List<BlockProblem> listProblems(String path) {
    return call(AdminMethods.CHECK_FILE, CheckFileRequest.newBuilder().setPath(path).build())
        .getProblemsList();
  }

  static SetMaintenanceRequest createMaintenance(FakeStorageNode node) {
    return SetMaintenanceRequest.newBuilder()
        .setNode(node.address)
        .setDurationMillis(Duration.ofHours(1).toMillis())
        .build();
  }

  List<FakeStorageNode> listNodes(NodeState state) {
    return call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance())
        .getNodesList()
        .stream()
        .filter(node -> node.getState() == state)
        .map(node -> nodes.get((int) node.getStorageId() - 1))
        .toList();
  }

  OpenWriterResponse createFile(String path) {
    return simulation.await(startCreate(path));
  }

  /** Creates the files /0, /1 and so on concurrently. */
  List<OpenWriterResponse> createFiles(int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> startCreate("/" + index))
        .toList()
        .stream()
        .map(simulation::await)
        .toList();
  }

  CompletableFuture<Pipeline> allocatePipeline(
      WriterHandle handle, int blockIndex, long ackedLength, List<FakeStorageNode> suspects) {
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(handle)
            .setBlockIndex(blockIndex)
            .setAckedLength(ackedLength);
    suspects.forEach(
        node -> request.addSuspectStorageIds(node.storageId).setCause("reset by <" + node + ">"));
    return allocatePipeline(request);
  }

  /** Acts as a writer whose chain has ended, so the members need not store its acked length. */
  CompletableFuture<Pipeline> allocatePipeline(AllocatePipelineRequest.Builder request) {
    request.setChainEnded(true);
    return channel.mutate(
        NamespaceMethods.ALLOCATE_PIPELINE, call -> request.setCall(call).build(), CALL_TIMEOUT);
  }

  /** Commits the pipeline at length 0, and leaves its members with the given lengths. */
  void commitPipeline(
      WriterHandle handle, int blockIndex, Pipeline pipeline, long... memberLengths) {
    storeReplicas(pipeline, false, memberLengths);
    commit(
        CommitRequest.newBuilder()
            .setHandle(handle)
            .setConfirmMembers(false)
            .setBlock(
                BlockCommit.newBuilder().setBlockIndex(blockIndex).setStamp(pipeline.getStamp())));
  }

  OpenWriterResponse writeOpenFile(String path, long... memberLengths) {
    OpenWriterResponse writer = createFile(path);
    commitPipeline(writer.getHandle(), 0, writer.getPipeline(), memberLengths);
    return writer;
  }

  /** Writes a file of one full block. */
  Pipeline writeClosedFile(String path) {
    OpenWriterResponse writer = createFile(path);
    simulation.await(closeFile(writer.getHandle(), writer.getPipeline()));
    return writer.getPipeline();
  }

  /** Writes a file of one full block with the placement of a bulk stream. */
  CompletableFuture<Empty> writeBulkFile(String path) {
    return startCreate(path)
        .thenCompose(
            writer ->
                allocatePipeline(
                        AllocatePipelineRequest.newBuilder()
                            .setHandle(writer.getHandle())
                            .setBulk(true))
                    .thenCompose(pipeline -> closeFile(writer.getHandle(), pipeline)));
  }

  /** Writes the files /0, /1 and so on. */
  List<Pipeline> writeClosedFiles(int fileCount) {
    return IntStream.range(0, fileCount).mapToObj(index -> writeClosedFile("/" + index)).toList();
  }

  void deleteFile(String path) {
    deleteFile(path, CALL_TIMEOUT);
  }

  void deleteFile(String path, Duration timeout) {
    simulation.await(
        channel.mutate(
            NamespaceMethods.DELETE,
            call -> DeleteRequest.newBuilder().setCall(call).setPath(path).build(),
            timeout));
  }

  RecoverLeaseResponse recoverLease(String path, int waitMillis) {
    return simulation.await(
        channel.mutate(
            NamespaceMethods.RECOVER_LEASE,
            call ->
                RecoverLeaseRequest.newBuilder()
                    .setCall(call)
                    .setPath(path)
                    .setWaitMillis(waitMillis)
                    .build(),
            CALL_TIMEOUT));
  }

  LocateBlocksResponse locateBlocks(String path) {
    return call(
        NamespaceMethods.LOCATE_BLOCKS,
        LocateBlocksRequest.newBuilder().setSupportsContinuations(true).setPath(path).build());
  }

  List<FakeStorageNode> getHolders(String path) {
    return locateBlocks(path).getBlocks(0).getReplicasList().stream().map(this::getNode).toList();
  }

  int countStoredReplicas() {
    return nodes.stream()
        .filter(node -> node.process.isRunning())
        .mapToInt(node -> node.replicas.size())
        .sum();
  }

  /** Asserts that the file is closed, and that running nodes on three hosts hold each block. */
  void assertReplicated(String path, long expectedLength) {
    LocateBlocksResponse located = locateBlocks(path);
    assertThat(located.getFile().getOpen()).isFalse();
    assertThat(located.getFile().getSealedLength()).isEqualTo(expectedLength);
    for (LocatedBlock block : located.getBlocksList()) {
      assertThat(block.getReplicasList())
          .map(location -> getNode(location).host)
          .hasSize(3)
          .doesNotHaveDuplicates();
      for (ReplicaLocation location : block.getReplicasList()) {
        FakeStorageNode node = getNode(location);
        ReplicaReport replica = node.replicas.get(location.getReplicaId());
        assertThat(node.process.isRunning()).isTrue();
        assertThat(replica).isNotNull();
        assertThat(replica.getDamaged()).isFalse();
        assertThat(replica.getLength()).isEqualTo(block.getLength());
        assertThat(replica.getSealed() || replica.getStamp() == block.getStamp()).isTrue();
      }
    }
  }

  void assertFilesReplicated(int fileCount) {
    IntStream.range(0, fileCount).forEach(index -> assertReplicated("/" + index, BLOCK_SIZE));
  }

  private CompletableFuture<OpenWriterResponse> startCreate(String path) {
    return channel.mutate(
        NamespaceMethods.CREATE,
        call -> CreateRequest.newBuilder().setCall(call).setPath(path).build(),
        CALL_TIMEOUT);
  }

  private void storeReplicas(Pipeline pipeline, boolean sealed, long... memberLengths) {
    for (int index = 0; index < memberLengths.length; index++) {
      ReplicaLocation member = pipeline.getMembers(index);
      getNode(member)
          .storeReplica(
              member.getReplicaId(),
              pipeline.getBlockId(),
              pipeline.getStamp(),
              memberLengths[index],
              sealed);
    }
  }

  private CompletableFuture<Empty> closeFile(WriterHandle handle, Pipeline pipeline) {
    storeReplicas(pipeline, true, BLOCK_SIZE, BLOCK_SIZE, BLOCK_SIZE);
    return startCommit(
        CommitRequest.newBuilder()
            .setHandle(handle)
            .setConfirmMembers(false)
            .setCloseFile(true)
            .setFileLength(BLOCK_SIZE)
            .setBlock(
                BlockCommit.newBuilder()
                    .setStamp(pipeline.getStamp())
                    .setLength(BLOCK_SIZE)
                    .setSeal(true)));
  }

  private void commit(CommitRequest.Builder request) {
    simulation.await(startCommit(request));
  }

  private CompletableFuture<Empty> startCommit(CommitRequest.Builder request) {
    return channel.mutate(
        NamespaceMethods.COMMIT, call -> request.setCall(call).build(), CALL_TIMEOUT);
  }
}
