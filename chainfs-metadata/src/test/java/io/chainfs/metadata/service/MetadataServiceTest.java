package io.chainfs.metadata.service;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static io.chainfs.protocol.message.ErrorCode.NOT_LEADER;
import static io.chainfs.protocol.message.ErrorCode.OVERLOADED;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.SimulatedLogGroup;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.RelayedCall;
import io.chainfs.metadata.message.RelayedResponse;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataServiceTest {
  private static final List<String> ADDRESSES =
      List.of("metadata-0:1", "metadata-1:1", "metadata-2:1");
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedLogGroup group = new SimulatedLogGroup(simulation, ADDRESSES);
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();
  private final SimulatedProcess client = simulation.startProcess("client");
  private final RpcClient rpcClient = new RpcClient(client);
  private final MetadataChannel channel =
      new MetadataChannel(client.getEventLoop(), rpcClient, ADDRESSES);
  private FixedPlacementServices leader;
  private long lastSequence;

  @BeforeEach
  void startMembers() throws Exception {
    for (String address : ADDRESSES) {
      startMember(address);
    }
    simulation.runUntil(() -> !group.getLeaderAddress().isEmpty());
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void retryAfterFailoverReturnsTheOriginalResult() throws Exception {
    OpenWriterResponse writer =
        callAcrossFailover(
            NamespaceMethods.CREATE,
            CreateRequest.newBuilder().setCall(createCall()).setPath("/file").build(),
            OpenWriterResponse::getHandle);
    Pipeline pipeline =
        callAcrossFailover(
            NamespaceMethods.ALLOCATE_PIPELINE,
            AllocatePipelineRequest.newBuilder()
                .setCall(createCall())
                .setHandle(writer.getHandle())
                .build(),
            Pipeline::getStamp);
    callAcrossFailover(
        NamespaceMethods.COMMIT,
        createCommit(writer.getHandle(), pipeline, true).setCall(createCall()).build(),
        Function.identity());
    callAcrossFailover(
        NamespaceMethods.RENAME,
        RenameRequest.newBuilder()
            .setCall(createCall())
            .setSource("/file")
            .setDestination("/renamed")
            .build(),
        Function.identity());
    callAcrossFailover(
        NamespaceMethods.APPEND,
        AppendRequest.newBuilder().setCall(createCall()).setPath("/renamed").build(),
        OpenWriterResponse::getHandle);
    callAcrossFailover(
        NamespaceMethods.DELETE,
        DeleteRequest.newBuilder().setCall(createCall()).setPath("/renamed").build(),
        Function.identity());
    // Each leadership skips a multiple of 16 IDs, so the remainder counts the issued ones.
    assertThat(leader.context.getView().getSummary().getLastBlockId() % 16).isEqualTo(2);
  }

  @Test
  void identifiersAreNotReusedAfterPowerLoss() throws Exception {
    List<Pipeline> pipelines = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      pipelines.add(simulation.await(createFile("/" + index)).getPipeline());
      processes.values().forEach(SimulatedProcess::losePower);
      startMembers();
    }
    assertThat(pipelines).extracting(Pipeline::getBlockId).isSorted().doesNotHaveDuplicates();
    assertThat(pipelines).extracting(Pipeline::getStamp).isSorted().doesNotHaveDuplicates();
    assertThat(pipelines)
        .flatExtracting(Pipeline::getMembersList)
        .extracting(ReplicaLocation::getReplicaId)
        .doesNotHaveDuplicates();
  }

  @Test
  void memberThatAppliesLateWithAnotherClockReachesTheSameState() {
    String follower = findFollower();
    processes.get(follower).pause();
    simulation.await(createFile("/directory/file"));
    simulation.await(
        leader.context.propose(
            Command.newBuilder()
                .setStartRecovery(StartRecoveryCommand.newBuilder().setPath("/directory/file"))
                .build(),
            RequestClass.RECOVERY));
    simulation.runFor(Duration.ofMinutes(2));
    processes.get(follower).jumpClock(Duration.ofDays(30));
    processes.get(follower).resume();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(ADDRESSES)
        .allMatch(address -> group.getStore(address).hasSameEntries(group.getStore(follower)));
  }

  @Test
  void wallClockJumpDoesNotExpireTheRetryCache() {
    CreateRequest request =
        CreateRequest.newBuilder().setCall(createCall()).setPath("/file").build();
    WriterHandle handle = callLeader(NamespaceMethods.CREATE, request).getHandle();
    processes.values().forEach(process -> process.jumpClock(Duration.ofDays(30)));
    simulation.await(createFile("/other"));
    assertThat(callLeader(NamespaceMethods.CREATE, request).getHandle()).isEqualTo(handle);
  }

  @Test
  void followerNamesTheLeaderAndTheMembers() {
    ErrorResponse error =
        simulation
            .awaitFailure(
                rpcClient.call(
                    findFollower(),
                    NamespaceMethods.GET_STATUS,
                    PathRequest.newBuilder().setPath("/").build(),
                    TIMEOUT))
            .toResponse();
    assertThat(error.getCode()).isEqualTo(NOT_LEADER);
    assertThat(error.getLeaderAddress()).isEqualTo(group.getLeaderAddress());
    assertThat(error.getMemberAddressesList()).isEqualTo(ADDRESSES);
  }

  @Test
  void leaderWithoutQuorumAnswersNoReadOrMutation() {
    String address = group.getLeaderAddress();
    ADDRESSES.stream()
        .filter(other -> !other.equals(address))
        .forEach(other -> processes.get(other).pause());
    CompletableFuture<?> read =
        rpcClient.call(
            address,
            NamespaceMethods.GET_STATUS,
            PathRequest.newBuilder().setPath("/").build(),
            TIMEOUT);
    CompletableFuture<?> mutation =
        rpcClient.call(
            address,
            NamespaceMethods.DELETE,
            DeleteRequest.newBuilder().setCall(createCall()).setPath("/absent").build(),
            TIMEOUT);
    assertThat(simulation.awaitFailure(read).getCode()).isEqualTo(NOT_LEADER);
    assertThat(simulation.awaitFailure(mutation).getCode()).isEqualTo(NOT_LEADER);
  }

  @Test
  void lostLeaseIsReportedWithoutALogEntryButOnlyWithAQuorum() {
    OpenWriterResponse writer = simulation.await(createFile("/file"));
    commitBlock(writer, true);
    AllocatePipelineRequest request =
        AllocatePipelineRequest.newBuilder()
            .setCall(createCall())
            .setHandle(writer.getHandle())
            .build();
    String address = group.getLeaderAddress();
    long appliedIndex = leader.context.getView().getAppliedIndex();
    var withQuorum = rpcClient.call(address, NamespaceMethods.ALLOCATE_PIPELINE, request, TIMEOUT);
    assertThat(simulation.awaitFailure(withQuorum).getCode()).isEqualTo(LEASE_LOST);
    assertThat(leader.context.getView().getAppliedIndex()).isEqualTo(appliedIndex);

    ADDRESSES.stream()
        .filter(other -> !other.equals(address))
        .forEach(other -> processes.get(other).pause());
    var withoutQuorum =
        rpcClient.call(address, NamespaceMethods.ALLOCATE_PIPELINE, request, TIMEOUT);
    assertThat(simulation.awaitFailure(withoutQuorum).getCode()).isEqualTo(NOT_LEADER);
  }

  @Test
  void fullQueueRefusesOnlyItsClassAndDoesNotDelayRecovery() {
    long startIndex = leader.context.getView().getAppliedIndex();
    Command command = Command.newBuilder().setReclaim(Empty.getDefaultInstance()).build();
    List<CompletableFuture<CommandResult>> bulk =
        IntStream.range(0, RequestClass.BULK.queueCapacity)
            .mapToObj(index -> leader.context.propose(command, RequestClass.BULK))
            .toList();
    assertThat(
            simulation.awaitFailure(leader.context.propose(command, RequestClass.BULK)).getCode())
        .isEqualTo(OVERLOADED);

    simulation.await(leader.context.propose(command, RequestClass.RECOVERY));
    assertThat(bulk.get(bulk.size() / 10)).isNotDone();
    simulation.await(bulk.get(bulk.size() - 1));
    assertThat(leader.context.getView().getAppliedIndex() - startIndex)
        .isEqualTo(bulk.size() / RequestClass.BULK.commandQuota);
  }

  @Test
  void creationOvertakesABurstOfDeepPaths() {
    List<CompletableFuture<OpenWriterResponse>> deepFiles =
        IntStream.range(0, 16)
            .mapToObj(index -> createFile("/" + index + "/d".repeat(200)))
            .toList();

    simulation.await(createFile("/shallow"));

    assertThat(deepFiles.stream().filter(CompletableFuture::isDone).count()).isLessThanOrEqualTo(2);
    deepFiles.forEach(simulation::await);
  }

  @Test
  void pipelineCommitOvertakesABurstOfCloses() {
    List<OpenWriterResponse> writers =
        IntStream.range(0, 1000)
            .mapToObj(index -> simulation.await(createFile("/" + index)))
            .toList();
    List<CompletableFuture<Empty>> commits = new ArrayList<>();
    for (OpenWriterResponse writer : writers) {
      boolean close = commits.size() < writers.size() - 1;
      CommitRequest.Builder commit = createCommit(writer.getHandle(), writer.getPipeline(), close);
      commits.add(
          channel.mutate(NamespaceMethods.COMMIT, call -> commit.setCall(call).build(), TIMEOUT));
    }

    simulation.await(commits.get(writers.size() - 1));
    assertThat(commits.stream().filter(CompletableFuture::isDone).count())
        .isLessThan(writers.size() / 2);
  }

  @Test
  void recursiveDeleteIsAnsweredOnlyAfterEveryWriterIsFenced() {
    for (int index = 0; index < 300; index++) {
      commitBlock(simulation.await(createFile("/logs/" + index)), false);
    }
    CompletableFuture<Empty> delete =
        channel.mutate(
            NamespaceMethods.DELETE,
            call ->
                DeleteRequest.newBuilder()
                    .setCall(call)
                    .setPath("/logs")
                    .setRecursive(true)
                    .build(),
            TIMEOUT);
    simulation.runUntil(() -> leader.context.getView().getSummary().getFileCount() == 0);
    // There are two pages. The second fails once, so the client repeats the delete.
    for (int index = 0; index < 4; index++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(delete).isNotDone();
      assertThat(leader.fences).hasSize(index + 1);
      if (index == 1) {
        leader
            .fences
            .get(index)
            .completeExceptionally(
                new ChainFsException(ErrorCode.UNAVAILABLE, "no member answers"));
      } else {
        leader.fences.get(index).complete(null);
      }
    }
    simulation.await(delete);
  }

  @Test
  void deletedTreeIsFreedInStepsThatDelayNoChainChange() {
    for (int index = 0; index < 300; index++) {
      commitBlock(simulation.await(createFile("/shared/project/" + index)), true);
    }
    deleteSharedTree(channel);

    long[] blockCount = {300};
    simulation.runUntil(
        () -> {
          long remainingCount = leader.context.getView().getSummary().getBlockCount();
          assertThat(blockCount[0] - remainingCount).isLessThanOrEqualTo(16);
          blockCount[0] = remainingCount;
          return remainingCount == 0;
        });
  }

  @Test
  void recursiveDeleteNeedsAccessToEveryDescendantDirectory() {
    callLeader(
        NamespaceMethods.CREATE_DIRECTORIES,
        CreateDirectoriesRequest.newBuilder()
            .setCall(createCall())
            .setPath("/shared/project")
            .setMode(0777)
            .build());
    IntStream.range(0, Limits.MAX_PAGE_ENTRIES + 1)
        .forEach(index -> simulation.await(createFile("/shared/project/" + index)));
    simulation.await(createFile("/shared/project/protected/file"));
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("user", List.of(), Role.USER, true));
    MetadataChannel userChannel =
        new MetadataChannel(user.getEventLoop(), new RpcClient(user), ADDRESSES);
    Function<CallId, DeleteRequest> delete =
        call ->
            DeleteRequest.newBuilder()
                .setCall(call)
                .setPath("/shared/project")
                .setRecursive(true)
                .build();
    assertThat(
            simulation
                .awaitFailure(userChannel.mutate(NamespaceMethods.DELETE, delete, TIMEOUT))
                .getCode())
        .isEqualTo(PERMISSION_DENIED);

    callLeader(
        NamespaceMethods.SET_ATTRIBUTES,
        SetAttributesRequest.newBuilder()
            .setCall(createCall())
            .setPath("/shared/project/protected")
            .setMode(0777)
            .build());
    simulation.await(userChannel.mutate(NamespaceMethods.DELETE, delete, TIMEOUT));
    assertThat(leader.context.getView().getOpenFiles()).isEmpty();
  }

  @Test
  void recursiveDeleteSucceedsBesideItsUsersOwnRenames() {
    MetadataChannel userChannel = createSharedTree();
    CompletableFuture<Empty> delete = deleteSharedTree(userChannel);

    for (int index = 0; index < 3000 && !delete.isDone(); index++) {
      renamePath(userChannel, "/shared/file-" + index, "/shared/renamed-" + index);
      simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(delete).isCompleted();
  }

  @Test
  void ownRenameNeverHidesAProtectedDirectoryFromTheCheck() {
    MetadataChannel userChannel = createSharedTree();
    simulation.await(createFile("/shared/z/protected/file"));
    for (int delayMicros = 0; delayMicros < 5000; delayMicros += 100) {
      CompletableFuture<Empty> delete = deleteSharedTree(userChannel);
      simulation.runFor(Duration.ofNanos(1000L * delayMicros));
      simulation.await(renamePath(userChannel, "/shared/z", "/shared/a"));

      assertThat(simulation.awaitFailure(delete).getCode()).isEqualTo(PERMISSION_DENIED);
      simulation.await(renamePath(userChannel, "/shared/a", "/shared/z"));
    }
  }

  @Test
  void recursiveDeleteNeverRemovesAProtectedDirectoryThatArrivesDuringItsCheck() {
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("user", List.of(), Role.USER, true));
    MetadataChannel userChannel =
        new MetadataChannel(user.getEventLoop(), new RpcClient(user), ADDRESSES);
    for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 50) {
      String subtree = "/shared/" + delayMicros;
      String source = "/protected-" + delayMicros;
      callLeader(
          NamespaceMethods.CREATE_DIRECTORIES,
          CreateDirectoriesRequest.newBuilder()
              .setCall(createCall())
              .setPath(subtree)
              .setMode(0777)
              .build());
      simulation.await(createFile(source + "/file"));
      DeleteRequest.Builder deleteRequest =
          DeleteRequest.newBuilder().setPath(subtree).setRecursive(true);
      RenameRequest.Builder renameRequest =
          RenameRequest.newBuilder().setSource(source).setDestination("/" + subtree + "/moved");

      CompletableFuture<Empty> delete =
          user.getEventLoop()
              .sleep(Duration.ofMillis(5))
              .thenCompose(
                  elapsed ->
                      userChannel.mutate(
                          NamespaceMethods.DELETE,
                          call -> deleteRequest.setCall(call).build(),
                          TIMEOUT));
      simulation.runFor(Duration.ofNanos(1000L * delayMicros));
      CompletableFuture<Empty> rename =
          channel.mutate(
              NamespaceMethods.RENAME, call -> renameRequest.setCall(call).build(), TIMEOUT);
      simulation.runUntil(() -> delete.isDone() && rename.isDone());

      assertThat(delete.isCompletedExceptionally())
          .as("delete fails with delayMicros=%d", delayMicros)
          .isNotEqualTo(rename.isCompletedExceptionally());
    }
  }

  @Test
  void moveBelowARetentionRuleNeedsTheAccessToDeleteTheSubtree() {
    for (String path : List.of("/shared/deletable", "/expiring")) {
      callLeader(
          NamespaceMethods.CREATE_DIRECTORIES,
          CreateDirectoriesRequest.newBuilder()
              .setCall(createCall())
              .setPath(path)
              .setMode(0777)
              .build());
    }
    simulation.await(createFile("/shared/deletable/file"));
    simulation.await(createFile("/shared/protected/file"));
    callLeader(
        NamespaceMethods.SET_RETENTION,
        SetRetentionRequest.newBuilder()
            .setCall(createCall())
            .setPath("/expiring")
            .setRetention(RetentionRule.newBuilder().setMaxAgeMillis(1000).setSkipTrash(true))
            .build());
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("user", List.of(), Role.USER, true));
    MetadataChannel userChannel =
        new MetadataChannel(user.getEventLoop(), new RpcClient(user), ADDRESSES);
    BiFunction<String, String, CompletableFuture<Empty>> rename =
        (source, destination) ->
            userChannel.mutate(
                NamespaceMethods.RENAME,
                call ->
                    RenameRequest.newBuilder()
                        .setCall(call)
                        .setSource(source)
                        .setDestination(destination)
                        .build(),
                TIMEOUT);

    simulation.await(rename.apply("/shared/protected", "/shared/renamed"));
    assertThat(simulation.awaitFailure(rename.apply("/shared/renamed", "/expiring/a")))
        .hasMessageContaining("needs write access");
    simulation.await(rename.apply("/shared/deletable", "/expiring/b"));
  }

  @Test
  void responsesCarryValidTokensAndListDegradedReplicasLast() throws Exception {
    BlockTokens tokens =
        new BlockTokens(leader.context.getView().getSummary().getTokenKey())
            .bindToUser(client.getIdentity().name());
    restartLeader();
    OpenWriterResponse writer = simulation.await(createFile("/file"));
    tokens.verifyPipeline(writer.getPipeline(), client.getEventLoop().currentTimeMillis());
    commitBlock(writer, true);
    LocatedBlock block =
        callLeader(
                NamespaceMethods.LOCATE_BLOCKS,
                LocateBlocksRequest.newBuilder()
                    .setSupportsContinuations(true)
                    .setPath("/file")
                    .build())
            .getBlocks(0);
    tokens.verifyReadToken(
        block.getToken(), block.getBlockId(), client.getEventLoop().currentTimeMillis());
    assertThat(block.getReplicasList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L, 1L);
    assertThat(block.getDegradedReplicaIdsList())
        .containsExactly(block.getReplicas(2).getReplicaId());
  }

  @Test
  void queriesOnALargeStateAreAnsweredAcrossBatches() throws Exception {
    StateSummary summary =
        leader.context.getView().getSummary().toBuilder().setFileCount(50_000_000).build();
    for (String address : ADDRESSES) {
      InMemoryKeyValueStore store = group.getStore(address);
      store.write(
          List.of(new Mutation(new byte[] {'S'}, summary.toByteArray())), store.getAppliedIndex());
      store.sync();
      processes.get(address).crash();
    }
    startMembers();
    simulation.await(createFile("/0"));
    assertThat(leader.context.getView().getSummary().getFileCount()).isEqualTo(50_000_001);

    List<CompletableFuture<FileInfo>> calls = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      calls.add(
          channel.call(
              NamespaceMethods.GET_STATUS,
              PathRequest.newBuilder().setPath("/" + index % 2).build(),
              TIMEOUT));
    }

    for (int index = 0; index < calls.size(); index += 2) {
      assertThat(simulation.await(calls.get(index)).getPath()).isEqualTo("/0");
      assertThat(simulation.awaitFailure(calls.get(index + 1)).getCode()).isEqualTo(FILE_NOT_FOUND);
    }
  }

  @Test
  void followerReportsThatAnOlderLeaderLacksTheRelayedMethod() {
    var relay =
        new RpcMethod<>(
            470, "RelayCall", Role.NODE, RelayedCall.parser(), RelayedResponse.parser());
    PathRequest request = PathRequest.newBuilder().setPath("/").build();
    callLeader(NamespaceMethods.GET_STATUS, request);
    simulation
        .getNetwork()
        .addInterceptor(
            frame -> {
              if (frame.isRequest(relay)) {
                frame.replaceMessage(
                    frame.parseRequest(relay).toBuilder().setMethodId(9999).build());
              }
            });
    RpcClient user = new RpcClient(simulation.startProcess("user"));

    var error =
        simulation.awaitFailure(
            user.call(
                findFollower(),
                NamespaceMethods.GET_STATUS.withRelayFlag(),
                request,
                Duration.ofSeconds(5)));

    assertThat(error.getCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  @Test
  void followerRelaysUnderTheIdentityOfAClientThatDoesNotReachTheLeader() {
    callLeader(
        NamespaceMethods.CREATE_DIRECTORIES,
        CreateDirectoriesRequest.newBuilder()
            .setCall(createCall())
            .setPath("/shared")
            .setMode(0777)
            .build());
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("alice", List.of("staff"), Role.USER, true));
    String leaderAddress = group.getLeaderAddress();
    simulation.getNetwork().partition("user", processes.get(leaderAddress).getName());
    MetadataChannel userChannel =
        new MetadataChannel(
            user.getEventLoop(), new RpcClient(user), List.of(leaderAddress, findFollower()));
    Function<String, CompletableFuture<?>> create =
        path ->
            userChannel.mutate(
                NamespaceMethods.CREATE,
                call -> CreateRequest.newBuilder().setCall(call).setPath(path).build(),
                Duration.ofSeconds(2));

    simulation.await(create.apply("/shared/file"));
    assertThat(
            callLeader(
                    NamespaceMethods.GET_STATUS,
                    PathRequest.newBuilder().setPath("/shared/file").build())
                .getOwner())
        .isEqualTo("alice");
    assertThat(simulation.awaitFailure(create.apply("/denied")).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(group.getLeaderAddress()).isEqualTo(leaderAddress);

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(create.apply("/shared/healed"));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partition("user", processes.get(findFollower()).getName());
    CompletableFuture<?> direct = create.apply("/shared/direct");
    simulation.runFor(Duration.ofMillis(100));
    assertThat(direct).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerHoldsACallDuringAnElection(boolean frozen) {
    SimulatedProcess oldLeader = processes.get(group.getLeaderAddress());
    String follower = findFollower();
    if (frozen) {
      oldLeader.pause();
    } else {
      oldLeader.crash();
    }
    CreateRequest request =
        CreateRequest.newBuilder().setCall(createCall()).setPath("/file").build();
    assertThat(
            simulation
                .await(
                    rpcClient.call(
                        follower, NamespaceMethods.CREATE.withRelayFlag(), request, TIMEOUT))
                .hasHandle())
        .isTrue();
  }

  @Test
  void oversizedRequestDoesNotEnterTheLog() {
    long appliedIndex = leader.context.getView().getAppliedIndex();
    assertThat(simulation.awaitFailure(createFile("/a".repeat(100_000))).getCode())
        .isEqualTo(LIMIT_EXCEEDED);
    assertThat(
            callLeader(
                    NamespaceMethods.LIST_DIRECTORY,
                    ListDirectoryRequest.newBuilder().setPath("/").build())
                .getEntriesList())
        .isEmpty();
    assertThat(leader.context.getView().getAppliedIndex()).isEqualTo(appliedIndex);
  }

  /** Sends a request before and after a leader crash, and compares a part of the responses. */
  private <Q extends MessageLite, R extends MessageLite> R callAcrossFailover(
      RpcMethod<Q, R> method, Q request, Function<R, ?> extractor) throws Exception {
    R response = callLeader(method, request);
    restartLeader();
    Object retried = extractor.apply(callLeader(method, request));
    assertThat(retried).isEqualTo(extractor.apply(response));
    return response;
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) {
    return simulation.await(channel.call(method, request, TIMEOUT));
  }

  private CompletableFuture<OpenWriterResponse> createFile(String path) {
    return channel.mutate(
        NamespaceMethods.CREATE,
        call ->
            CreateRequest.newBuilder().setCall(call).setPath(path).setCreateParents(true).build(),
        TIMEOUT);
  }

  private void commitBlock(OpenWriterResponse writer, boolean close) {
    callLeader(
        NamespaceMethods.COMMIT,
        createCommit(writer.getHandle(), writer.getPipeline(), close)
            .setCall(createCall())
            .build());
  }

  private static CommitRequest.Builder createCommit(
      WriterHandle handle, Pipeline pipeline, boolean close) {
    return CommitRequest.newBuilder()
        .setHandle(handle)
        .setConfirmMembers(false)
        .setCloseFile(close)
        .setFileLength(10)
        .setBlock(
            BlockCommit.newBuilder().setStamp(pipeline.getStamp()).setLength(10).setSeal(close));
  }

  private CallId createCall() {
    lastSequence++;
    return CallId.newBuilder()
        .setStartElapsedMillis(0)
        .setClientId("test")
        .setSequence(lastSequence)
        .setLowestPendingSequence(lastSequence)
        .build();
  }

  private String findFollower() {
    return ADDRESSES.stream()
        .filter(address -> !address.equals(group.getLeaderAddress()))
        .findFirst()
        .orElseThrow();
  }

  /** Creates three pages of files that any user may delete, and returns a user's channel. */
  private MetadataChannel createSharedTree() {
    callLeader(
        NamespaceMethods.SET_ATTRIBUTES,
        SetAttributesRequest.newBuilder().setCall(createCall()).setPath("/").setMode(0777).build());
    callLeader(
        NamespaceMethods.CREATE_DIRECTORIES,
        CreateDirectoriesRequest.newBuilder()
            .setCall(createCall())
            .setPath("/shared")
            .setMode(0777)
            .build());
    IntStream.range(0, 3 * Limits.MAX_PAGE_ENTRIES)
        .forEach(index -> simulation.await(createFile("/shared/file-" + index)));
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("user", List.of(), Role.USER, true));
    return new MetadataChannel(user.getEventLoop(), new RpcClient(user), ADDRESSES);
  }

  private static CompletableFuture<Empty> deleteSharedTree(MetadataChannel userChannel) {
    return userChannel.mutate(
        NamespaceMethods.DELETE,
        call ->
            DeleteRequest.newBuilder().setCall(call).setPath("/shared").setRecursive(true).build(),
        TIMEOUT);
  }

  private static CompletableFuture<Empty> renamePath(
      MetadataChannel userChannel, String source, String destination) {
    return userChannel.mutate(
        NamespaceMethods.RENAME,
        call ->
            RenameRequest.newBuilder()
                .setCall(call)
                .setSource(source)
                .setDestination(destination)
                .build(),
        TIMEOUT);
  }

  private void restartLeader() throws Exception {
    String address = group.getLeaderAddress();
    processes.get(address).crash();
    startMember(address);
  }

  private void startMember(String address) throws Exception {
    SimulatedProcess process = simulation.startProcess(address.substring(0, address.indexOf(':')));
    processes.put(address, process);
    RpcServer server = new RpcServer(process.getEventLoop());
    ReplicatedLog log = group.startMember(address, process);
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            CompletableFuture.completedFuture(
                MemberStatus.newBuilder().setLeaderAddress(log.getLeaderAddress()).build()));
    LeaderServices.Factory factory =
        new LeaderServices.Factory() {

          @Override
          public LeaderServices startServices(LeaderContext context) {
            leader = new FixedPlacementServices(context);
            return leader;
          }
        };
    new MetadataService(
            process,
            process.startThread(),
            log,
            group.getStore(address),
            server,
            Settings.empty(),
            "cluster",
            new SimpleMeterRegistry(),
            factory,
            simulation.getRandom())
        .start();
    process.getNetwork().listen(address, server::accept);
  }
}
