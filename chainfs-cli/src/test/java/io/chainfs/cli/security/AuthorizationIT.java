package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an authenticated peer may do: roles, file permissions and block tokens. */
class AuthorizationIT extends SecureClusterTestBase {
  private static final byte[] CONTENT = createContent(10_000);

  @Test
  void adminCallsRequireAdminCertificate() throws IOException {
    ChainFsClient user = connectClient(Role.USER, "admin", "admin");

    for (RpcMethod<?, ?> method :
        List.of(
            AdminMethods.LIST_NODES,
            AdminMethods.LIST_OPEN_FILES,
            AdminMethods.DECOMMISSION_NODE,
            GroupMethods.REPLACE_MEMBER,
            GroupMethods.CREATE_BACKUP,
            GroupMethods.READ_BACKUP,
            GroupMethods.RELEASE_BACKUP)) {
      assertRequiresRole(Role.ADMIN, user, getLeader().getAddress(), method.id());
    }
    assertThat(connectClient(Role.ADMIN, "operator").getAdmin().listNodes()).hasSize(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"USER", "ADMIN"})
  void registrationRaftAndReplicaCommandsRequireNodeCertificate(Role role) throws IOException {
    ChainFsClient client = connectClient(role, "storage-0");
    LocalNode leader = getLeader();
    String storageAddress = CLUSTER.getCluster().getNode("storage-0").getAddress();

    for (RpcMethod<?, ?> method :
        List.of(MembershipMethods.REGISTER_NODE, MembershipMethods.HEARTBEAT)) {
      assertRequiresRole(Role.NODE, client, leader.getAddress(), method.id());
    }
    // RequestVote to CheckHistory, whose declarations are private to the metadata service.
    for (int methodId = 450; methodId <= 457; methodId++) {
      assertRequiresRole(Role.NODE, client, getRaftAddress(leader), methodId);
    }
    for (RpcMethod<?, ?> method :
        List.of(
            StorageMethods.FENCE_REPLICA,
            StorageMethods.COPY_REPLICA,
            StorageMethods.UPDATE_REPLICAS,
            StorageMethods.LIST_REPLICAS)) {
      assertRequiresRole(Role.NODE, client, storageAddress, method.id());
    }
  }

  @Test
  void statusPageRequiresAdminCertificateAndMetricsDoNot() throws Exception {
    String address = getLeader().getHttpAddress();
    TlsClients user = new TlsClients(issueCertificate(Role.USER, "prometheus"));
    TlsClients admin = new TlsClients(issueCertificate(Role.ADMIN, "operator"));

    assertThat(user.fetchPage(address, "/metrics").body())
        .contains("chainfs_certificate_expiry_seconds");
    assertThat(user.fetchPage(address, "/").statusCode()).isEqualTo(403);
    assertThat(admin.fetchPage(address, "/").body()).contains("Storage nodes");
  }

  @Test
  void modeDistinguishesOwnerGroupAndOthers() throws IOException {
    String path = createDirectory(0755) + "/file";
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient groupMember = connectClient(Role.USER, "analyst", "staff", "logs");
    ChainFsClient other = connectClient(Role.USER, "guest", "staff");
    writeFile(owner, path, 0640, CONTENT);

    assertContent(groupMember, path, CONTENT);
    assertDenied("needs read access", () -> other.open(path));
    assertDenied("needs read access", () -> other.getBlockLocations(path));
    assertDenied("needs write access", () -> groupMember.append(path));
    assertDenied("needs write access", () -> groupMember.create(path + "2"));
    assertDenied("needs write access", () -> groupMember.rename(path, path + "2"));
    assertDenied("needs write access", () -> groupMember.delete(path));
    assertDenied("is not the owner", () -> groupMember.setMode(path, 0666));
    assertDenied("needs role=ADMIN", () -> owner.setOwner(path, "guest", null));
    assertDenied("is not a member", () -> owner.setOwner(path, null, "staff"));
    try (OutputStream unused = owner.append(path)) {
      assertDenied("needs write access", () -> groupMember.recoverLease(path));
    }

    owner.setMode(path, 0004);
    assertContent(other, path, CONTENT);
    assertDenied("needs read access", () -> owner.open(path));
    owner.setMode(path, 0);
    assertContent(connectClient(Role.ADMIN, "operator"), path, CONTENT);
  }

  @Test
  void flushedLengthNeedsNoReadAccessAndGivesNone() throws IOException {
    String directory = createDirectory(0755);
    String path = directory + "/log";
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient other = connectClient(Role.USER, "guest");
    try (OutputStream log = owner.create(path, CreateOptions.DEFAULT.withMode(0600))) {
      log.write(CONTENT);
      log.flush();

      assertThat(other.getStatus(path).length()).isEqualTo(CONTENT.length);
      assertThat(other.listDirectory(directory).get(0).length()).isEqualTo(CONTENT.length);
      LocateBlocksRequest request =
          LocateBlocksRequest.newBuilder()
              .setSupportsContinuations(true)
              .setPath(path)
              .setLengthOnly(true)
              .build();
      LocatedBlock block =
          other.getAdmin().callLeader(NamespaceMethods.LOCATE_BLOCKS, request).getBlocks(0);
      assertDenied("invalid block token", () -> readReplica(other, block.getReplicas(0), block));
    }
  }

  @Test
  void fileIdDoesNotBypassDirectoryPermissions() throws IOException {
    String directory = createDirectory(0700);
    String path = directory + "/confidential-name";
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient other = connectClient(Role.USER, "guest");
    writeFile(owner, path, 0644, CONTENT);
    LocateBlocksRequest request =
        LocateBlocksRequest.newBuilder()
            .setSupportsContinuations(true)
            .setFileId(owner.getStatus(path).fileId())
            .build();

    assertDenied("needs read access", () -> other.listDirectory(directory));
    assertDenied("needs execute access", () -> other.open(path));
    assertThatThrownBy(() -> other.getAdmin().callLeader(NamespaceMethods.LOCATE_BLOCKS, request))
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageNotContaining("confidential-name");
  }

  @Test
  void readRequiresTokenOfThatBlock() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient other = connectClient(Role.USER, "guest");
    LocatedBlock block = writeBlockOfFirstShard(owner, owner, directory, 0600);
    LocatedBlock publicBlock = writeBlockOfFirstShard(owner, other, directory, 0644);
    ReplicaLocation replica = block.getReplicas(0);

    assertThat(getReplicaLength(owner, replica, block).getLength()).isEqualTo(CONTENT.length);
    for (ByteString token : List.of(ByteString.EMPTY, publicBlock.getToken())) {
      LocatedBlock altered = block.toBuilder().setToken(token).build();
      assertDenied("invalid block token", () -> readReplica(other, replica, altered));
      assertDenied("invalid block token", () -> getReplicaLength(other, replica, altered));
    }
    assertThatThrownBy(() -> readReplica(other, replica, publicBlock))
        .hasMessageContaining("is not a replica of blockId");
  }

  @Test
  void tokensAreValidOnlyForTheirUser() throws IOException {
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    Path guest = issueCertificate(Role.USER, "guest");
    ChainFsClient other = connectClient(guest.toString());
    LocatedBlock block = writeBlockOfFirstShard(owner, owner, createDirectory(0755), 0600);
    Pipeline pipeline = createPipelineOfFirstShard(owner.getAdmin());

    assertDenied("invalid block token", () -> readReplica(other, block.getReplicas(0), block));
    assertDenied("invalid block token", () -> getReplicaLength(other, block.getReplicas(0), block));
    String headAddress = pipeline.getMembers(0).getAddress();
    try (FramePeer head = new FramePeer(new TlsClients(guest).openSocket(headAddress))) {
      head.sendOpenStream(OpenStream.newBuilder().setPipeline(pipeline).build());
      assertThat(head.receiveStreamError()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void writeRequiresTokenOfThatPipeline() throws IOException {
    Path identity = issueCertificate(Role.USER, "ingest");
    ChainFsAdmin client = connectClient(identity.toString()).getAdmin();
    Pipeline pipeline = createPipelineOfFirstShard(client);
    String headAddress = pipeline.getMembers(0).getAddress();

    try (FramePeer head = new FramePeer(new TlsClients(identity).openSocket(headAddress))) {
      for (Pipeline.Builder altered :
          List.of(
              pipeline.toBuilder().clearToken(),
              pipeline.toBuilder().setBlockId(pipeline.getBlockId() + 1),
              pipeline.toBuilder().setStamp(pipeline.getStamp() + 1),
              pipeline.toBuilder().setMembers(2, pipeline.getMembers(1)),
              pipeline.toBuilder().addSources(pipeline.getMembers(1)))) {
        head.sendOpenStream(OpenStream.newBuilder().setPipeline(altered).build());
        assertThat(head.receiveStreamError()).isEqualTo(ErrorCode.PERMISSION_DENIED);
      }
      head.sendOpenStream(OpenStream.newBuilder().setPipeline(pipeline).build());
      head.receiveFrame(FrameType.ACK);
    }
  }

  @Test
  void tokenEndsWithTheTruncatedFile() throws Exception {
    ChainFsClient client = connectClient(Role.USER, "ingest", "logs");
    String path = createDirectory(0777) + "/truncated";
    byte[] content = new byte[10_000];
    new Random(1).nextBytes(content);
    writeFile(client, path, 0644, content);
    client.truncate(path, 5_000);
    LocatedBlock block = locateFirstBlock(client, path);
    ReplicaLocation replica = block.getReplicas(0);
    ReadReplicaRequest.Builder request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setToken(block.getToken())
            .setOffset(4_999);
    String address = Shards.getShardAddress(replica, block.getBlockId());

    assertDenied(
        "exceeds the token's length=5000",
        () ->
            client
                .getAdmin()
                .callServer(
                    address,
                    StorageMethods.READ_REPLICA,
                    request.setLength(2).build(),
                    CALL_TIMEOUT));
    assertThat(
            client
                .getAdmin()
                .callServer(
                    address,
                    StorageMethods.READ_REPLICA,
                    request.setLength(1).build(),
                    CALL_TIMEOUT)
                .getChecksumsList())
        .as("the checksum of the chunk that the node has sent")
        .containsExactly(Checksums.compute(Unpooled.wrappedBuffer(content), 4_096, 904));
    try (InputStream input = client.open(path)) {
      assertThat(input).hasBinaryContent(Arrays.copyOf(content, 5_000));
    }
  }

  /** An empty message is a valid encoding of every request type. */
  private static void assertRequiresRole(
      Role role, ChainFsClient client, String address, int methodId) {
    RpcMethod<Empty, Empty> method =
        new RpcMethod<>(methodId, "Method" + methodId, Role.USER, Empty.parser(), Empty.parser());
    assertDenied(
        "requires role=" + role,
        () ->
            client
                .getAdmin()
                .callServer(address, method, Empty.getDefaultInstance(), CALL_TIMEOUT));
  }

  /** A connection to a node's plain address belongs to its first shard. */
  private Pipeline createPipelineOfFirstShard(ChainFsAdmin client) throws IOException {
    String directory = createDirectory(0755);
    for (int sequence = 1; ; sequence++) {
      CreateRequest create =
          CreateRequest.newBuilder()
              .setCall(
                  CallId.newBuilder()
                      .setStartElapsedMillis(0)
                      .setClientId("token-test" + directory.replace('/', '-'))
                      .setSequence(sequence))
              .setPath(directory + "/" + sequence)
              .build();
      Pipeline pipeline = client.callLeader(NamespaceMethods.CREATE, create).getPipeline();
      if (Shards.getShardIndex(pipeline.getBlockId(), pipeline.getMembers(0).getShardCount())
          == 0) {
        return pipeline;
      }
    }
  }

  private static LocatedBlock writeBlockOfFirstShard(
      ChainFsClient writer, ChainFsClient reader, String directory, int mode) throws IOException {
    while (true) {
      String path = directory + "/" + UUID.randomUUID();
      writeFile(writer, path, mode, CONTENT);
      LocatedBlock block = locateFirstBlock(reader, path);
      if (Shards.getShardIndex(block.getBlockId(), block.getReplicas(0).getShardCount()) == 0) {
        return block;
      }
    }
  }

  private static LocatedBlock locateFirstBlock(ChainFsClient client, String path)
      throws IOException {
    LocateBlocksRequest request =
        LocateBlocksRequest.newBuilder().setSupportsContinuations(true).setPath(path).build();
    return client.getAdmin().callLeader(NamespaceMethods.LOCATE_BLOCKS, request).getBlocks(0);
  }

  private static void readReplica(ChainFsClient client, ReplicaLocation replica, LocatedBlock block)
      throws IOException {
    ReadReplicaRequest request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setToken(block.getToken())
            .setLength(1)
            .build();
    client
        .getAdmin()
        .callServer(replica.getAddress(), StorageMethods.READ_REPLICA, request, CALL_TIMEOUT);
  }

  private static ReplicaLength getReplicaLength(
      ChainFsClient client, ReplicaLocation replica, LocatedBlock block) throws IOException {
    GetReplicaLengthRequest request =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setToken(block.getToken())
            .build();
    return client
        .getAdmin()
        .callServer(replica.getAddress(), StorageMethods.GET_REPLICA_LENGTH, request, CALL_TIMEOUT);
  }
}
