package io.chainfs.protocol;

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
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.ListQuarantineResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.ReloadResponse;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.protocol.message.StatusReport;

/** Operators' calls to the metadata leader. */
public final class AdminMethods {
  public static final RpcMethod<Empty, ClusterSummary> GET_CLUSTER_SUMMARY =
      new RpcMethod<>(300, "GetClusterSummary", Role.USER, Empty.parser(), ClusterSummary.parser());
  public static final RpcMethod<ListNodesRequest, ListNodesResponse> LIST_NODES =
      new RpcMethod<>(
          301, "ListNodes", Role.ADMIN, ListNodesRequest.parser(), ListNodesResponse.parser());
  public static final RpcMethod<ListOpenFilesRequest, ListOpenFilesResponse> LIST_OPEN_FILES =
      new RpcMethod<>(
          302,
          "ListOpenFiles",
          Role.ADMIN,
          ListOpenFilesRequest.parser(),
          ListOpenFilesResponse.parser());
  public static final RpcMethod<Empty, Empty> ROTATE_TOKEN_KEY =
      new RpcMethod<>(361, "RotateTokenKey", Role.ADMIN, Empty.parser(), Empty.parser());
  public static final RpcMethod<Empty, StatusReport> GET_STATUS_REPORT =
      new RpcMethod<>(362, "GetStatusReport", Role.ADMIN, Empty.parser(), StatusReport.parser());
  public static final RpcMethod<DecommissionNodeRequest, NodeInfo> DECOMMISSION_NODE =
      new RpcMethod<>(
          303, "DecommissionNode", Role.ADMIN, DecommissionNodeRequest.parser(), NodeInfo.parser());

  /** Served by every server, not only the leader. */
  public static final RpcMethod<Empty, ReloadResponse> RELOAD =
      new RpcMethod<>(360, "Reload", Role.ADMIN, Empty.parser(), ReloadResponse.parser());

  public static final RpcMethod<CheckFileRequest, CheckFileResponse> CHECK_FILE =
      new RpcMethod<>(
          304, "CheckFile", Role.USER, CheckFileRequest.parser(), CheckFileResponse.parser());

  public static final RpcMethod<SetMaintenanceRequest, NodeInfo> SET_MAINTENANCE =
      new RpcMethod<>(
          322, "SetMaintenance", Role.ADMIN, SetMaintenanceRequest.parser(), NodeInfo.parser());

  public static final RpcMethod<ListQuarantineRequest, ListQuarantineResponse> LIST_QUARANTINE =
      new RpcMethod<>(
          320,
          "ListQuarantine",
          Role.ADMIN,
          ListQuarantineRequest.parser(),
          ListQuarantineResponse.parser());

  public static final RpcMethod<PurgeQuarantineRequest, PurgeQuarantineResponse> PURGE_QUARANTINE =
      new RpcMethod<>(
          321,
          "PurgeQuarantine",
          Role.ADMIN,
          PurgeQuarantineRequest.parser(),
          PurgeQuarantineResponse.parser());

  public static final RpcMethod<DeclareLostRequest, DeclareLostResponse> DECLARE_LOST =
      new RpcMethod<>(
          330,
          "DeclareLost",
          Role.ADMIN,
          DeclareLostRequest.parser(),
          DeclareLostResponse.parser());

  public static final RpcMethod<AcceptDirectoriesRequest, Empty> ACCEPT_DIRECTORIES =
      new RpcMethod<>(
          335, "AcceptDirectories", Role.ADMIN, AcceptDirectoriesRequest.parser(), Empty.parser());

  private AdminMethods() {}
}
