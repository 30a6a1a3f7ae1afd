package io.chainfs.client;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AcceptDirectoriesRequest;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.DeclareLostRequest;
import io.chainfs.protocol.message.DeclareLostResponse;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListNodesResponse;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.ListOpenFilesResponse;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.QuarantinedReplica;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Operators' calls, which return protocol messages. Thread-safe, and valid while its client is. */
public final class ChainFsAdmin {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final AsyncClient client;

  ChainFsAdmin(EventLoop loop, AsyncClient client) {
    this.loop = loop;
    this.client = client;
  }

  /** Needs no admin identity. */
  public ClusterSummary getClusterSummary() throws IOException {
    return callLeader(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance());
  }

  public List<NodeInfo> listNodes() throws IOException {
    ListNodesRequest.Builder request = ListNodesRequest.newBuilder();
    List<NodeInfo> nodes = new ArrayList<>();
    while (true) {
      ListNodesResponse page = callLeader(AdminMethods.LIST_NODES, request.build());
      nodes.addAll(page.getNodesList());
      if (!page.getHasMore()) {
        return nodes;
      }
      request.setStartAfterStorageId(nodes.get(nodes.size() - 1).getStorageId());
    }
  }

  /** Describes a block that becomes unreadable if this node and all nodes in maintenance stop. */
  public Optional<String> findStopConflict(long storageId) throws IOException {
    ListNodesRequest request = ListNodesRequest.newBuilder().setCheckedStorageId(storageId).build();
    return Optional.of(callLeader(AdminMethods.LIST_NODES, request).getStopConflict())
        .filter(conflict -> !conflict.isEmpty());
  }

  public List<OpenFileInfo> listOpenFiles(boolean onlyRecovering) throws IOException {
    ListOpenFilesRequest.Builder request =
        ListOpenFilesRequest.newBuilder().setOnlyRecovering(onlyRecovering);
    List<OpenFileInfo> files = new ArrayList<>();
    while (true) {
      ListOpenFilesResponse page = callLeader(AdminMethods.LIST_OPEN_FILES, request.build());
      files.addAll(page.getFilesList());
      if (!page.getHasMore()) {
        return files;
      }
      request.setStartAfterFileId(page.getFiles(page.getFilesCount() - 1).getFileId());
    }
  }

  /**
   * Starts to move all replicas off a node, or with {@code cancel} returns it to service.
   *
   * @param node an address, a host with one node, or a decimal storage ID
   */
  public NodeInfo decommissionNode(String node, boolean cancel) throws IOException {
    return LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(
                AdminMethods.DECOMMISSION_NODE,
                call ->
                    DecommissionNodeRequest.newBuilder()
                        .setCall(call)
                        .setNode(node)
                        .setCancel(cancel)
                        .build()));
  }

  /**
   * Lets the recovery of a file that was open in a restore use its longest readable replica, if the
   * replicas decide no readable length. Needs only write access. A change of the leader cancels it.
   */
  public void acceptLongestReplica(String path) throws IOException {
    RecoverLeaseRequest.Builder request =
        RecoverLeaseRequest.newBuilder().setPath(path).setAcceptLongest(true);
    LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(NamespaceMethods.RECOVER_LEASE, call -> request.setCall(call).build()));
  }

  /**
   * Starts a node's maintenance, or ends it if {@code duration} is zero.
   *
   * @param node as in {@link #decommissionNode}
   */
  public NodeInfo setMaintenance(String node, Duration duration) throws IOException {
    SetMaintenanceRequest.Builder request =
        SetMaintenanceRequest.newBuilder().setNode(node).setDurationMillis(duration.toMillis());
    return LoopCalls.callCancelable(
        client,
        scope -> scope.mutate(AdminMethods.SET_MAINTENANCE, call -> request.setCall(call).build()));
  }

  /**
   * Lets a node serve from its changed directories. Fails if they have changed again since.
   *
   * @param node an element of {@link #listNodes} that has a directory change
   * @param acceptDataLoss whether to proceed although a block would have no confirmed replica
   */
  public void acceptDirectories(NodeInfo node, boolean acceptDataLoss) throws IOException {
    AcceptDirectoriesRequest request =
        AcceptDirectoriesRequest.newBuilder()
            .setChangeId(node.getDirectoryChange().getChangeId())
            .setAcceptDataLoss(acceptDataLoss)
            .build();
    // The leader first checks each block of the node.
    LoopCalls.callCancelable(
        client, scope -> scope.call(AdminMethods.ACCEPT_DIRECTORIES, request, Duration.ofHours(1)));
  }

  /**
   * Stops the lengths of open blocks from waiting for a node's unreachable or unavailable replicas.
   *
   * @param node as in {@link #decommissionNode}
   */
  public DeclareLostResponse declareLost(String node) throws IOException {
    return LoopCalls.callCancelable(
        client,
        scope ->
            scope.mutate(
                AdminMethods.DECLARE_LOST,
                call -> DeclareLostRequest.newBuilder().setCall(call).setNode(node).build()));
  }

  /** Returns the missing, corrupt and under-replicated blocks of a whole file. */
  public CheckFileResponse checkFile(String path) throws IOException {
    return checkFile(path, 0);
  }

  /**
   * Unless {@code trashId} is 0, checks the file that had {@code path} in that entry of the trash.
   */
  public CheckFileResponse checkFile(String path, long trashId) throws IOException {
    PathArguments.checkEncoding(path);
    CheckFileRequest.Builder request =
        CheckFileRequest.newBuilder().setPath(path).setTrashId(trashId);
    CheckFileResponse.Builder total = CheckFileResponse.newBuilder();
    CheckFileResponse page;
    do {
      page =
          callLeader(
              AdminMethods.CHECK_FILE,
              request.setStartBlockIndex(total.getCheckedBlockCount()).build());
      total
          .setCheckedBlockCount(total.getCheckedBlockCount() + page.getCheckedBlockCount())
          .addAllProblems(page.getProblemsList());
    } while (page.getHasMore());
    return total.build();
  }

  /** Copies the verified bytes of a replica from a listing of the quarantine. */
  public void readQuarantinedReplica(QuarantinedReplica replica, OutputStream output)
      throws IOException {
    int byteCount = Limits.MAX_READ_BYTES;
    for (long offset = 0; byteCount == Limits.MAX_READ_BYTES; offset += byteCount) {
      ReadReplicaRequest request =
          ReadReplicaRequest.newBuilder()
              .setBlockId(replica.getBlockId())
              .setReplicaId(replica.getReplicaId())
              .setOffset(offset)
              .setLength(Limits.MAX_READ_BYTES)
              .build();
      byte[] bytes =
          LoopCalls.call(loop, READ_TIMEOUT, () -> exportRange(replica.getAddress(), request));
      output.write(bytes);
      byteCount = bytes.length;
    }
  }

  /** Asks one metadata member, which answers with or without a quorum. */
  public MemberStatus getMemberStatus(String address, Duration timeout) throws IOException {
    return callServer(address, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), timeout);
  }

  /**
   * Changes the metadata group, and waits until the new member has caught up and votes. An empty
   * {@code oldAddress} adds a member, and an empty {@code newAddress} removes one.
   */
  public void replaceMember(String oldAddress, String newAddress, Duration timeout)
      throws IOException {
    ReplaceMemberRequest request =
        ReplaceMemberRequest.newBuilder()
            .setOldAddress(oldAddress)
            .setNewAddress(newAddress)
            .build();
    LoopCalls.callCancelable(
        client,
        scope -> scope.call(GroupMethods.REPLACE_MEMBER, request, LoopCalls.clampTimeout(timeout)));
  }

  /** Sends any idempotent request to the metadata leader, with retries across elections. */
  public <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) throws IOException {
    return LoopCalls.callCancelable(client, scope -> scope.call(method, request));
  }

  /** Sends any request to one server, once. */
  public <Q extends MessageLite, R extends MessageLite> R callServer(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) throws IOException {
    return LoopCalls.call(
        loop,
        LoopCalls.clampTimeout(timeout),
        () ->
            client.getRpcClient().call(address, method, request, LoopCalls.clampTimeout(timeout)));
  }

  private CompletableFuture<byte[]> exportRange(String address, ReadReplicaRequest request) {
    return client
        .getRpcClient()
        .callWithAttachment(
            address, TrafficClass.BULK, StorageMethods.EXPORT_REPLICA, request, READ_TIMEOUT)
        .thenCompose(
            reply -> {
              ByteBuf data = reply.attachment();
              try {
                if (data.isReadable()) {
                  Checksums.verifyRead(
                      request.toBuilder().setLength(data.readableBytes()).build(),
                      reply.message(),
                      data);
                }
                return CompletableFuture.completedFuture(ByteBufUtil.getBytes(data));
              } catch (ChainFsException e) {
                return CompletableFuture.failedFuture(e);
              } finally {
                data.release();
              }
            });
  }
}
