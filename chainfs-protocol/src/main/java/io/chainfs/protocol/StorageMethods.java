package io.chainfs.protocol;

import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ChecksumReplicaResponse;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ListStallsRequest;
import io.chainfs.protocol.message.ListStallsResponse;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReadBatchResponse;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SurveyNodeRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.protocol.message.UpdateReplicasRequest;

/** Calls that storage nodes serve. */
public final class StorageMethods {
  /** Answered even before the node has registered. */
  public static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>(500, "Ping", Role.USER, Empty.parser(), Empty.parser());

  // The ID 501 is reserved: writers of 0.2.0 call it.

  public static final RpcMethod<ReadReplicaRequest, ReadReplicaResponse> READ_REPLICA =
      new RpcMethod<>(
          502, "ReadReplica", Role.USER, ReadReplicaRequest.parser(), ReadReplicaResponse.parser());
  public static final RpcMethod<GetReplicaLengthRequest, ReplicaLength> GET_REPLICA_LENGTH =
      new RpcMethod<>(
          503,
          "GetReplicaLength",
          Role.USER,
          GetReplicaLengthRequest.parser(),
          ReplicaLength.parser());
  public static final RpcMethod<FenceReplicaRequest, ReplicaLength> FENCE_REPLICA =
      new RpcMethod<>(
          504, "FenceReplica", Role.NODE, FenceReplicaRequest.parser(), ReplicaLength.parser());
  public static final RpcMethod<CopyReplicaRequest, CopyReplicaResponse> COPY_REPLICA =
      new RpcMethod<>(
          505, "CopyReplica", Role.NODE, CopyReplicaRequest.parser(), CopyReplicaResponse.parser());
  public static final RpcMethod<UpdateReplicasRequest, Empty> UPDATE_REPLICAS =
      new RpcMethod<>(
          506, "UpdateReplicas", Role.NODE, UpdateReplicasRequest.parser(), Empty.parser());
  public static final RpcMethod<ListReplicasRequest, ListReplicasResponse> LIST_REPLICAS =
      new RpcMethod<>(
          507,
          "ListReplicas",
          Role.NODE,
          ListReplicasRequest.parser(),
          ListReplicasResponse.parser());
  public static final RpcMethod<Empty, Authority> GET_WITNESSED_HISTORY =
      new RpcMethod<>(508, "GetWitnessedHistory", Role.NODE, Empty.parser(), Authority.parser());
  public static final RpcMethod<Authority, Empty> CHECK_READY =
      new RpcMethod<>(509, "CheckReady", Role.NODE, Authority.parser(), Empty.parser());
  public static final RpcMethod<ReadReplicaRequest, ChecksumReplicaResponse> CHECKSUM_REPLICA =
      new RpcMethod<>(
          520,
          "ChecksumReplica",
          Role.USER,
          ReadReplicaRequest.parser(),
          ChecksumReplicaResponse.parser());
  public static final RpcMethod<ListStallsRequest, ListStallsResponse> LIST_STALLS =
      new RpcMethod<>(
          530, "ListStalls", Role.ADMIN, ListStallsRequest.parser(), ListStallsResponse.parser());

  /** Reads any stored replica, up to its durable length. Ignores the stamp and the token. */
  public static final RpcMethod<ReadReplicaRequest, ReadReplicaResponse> EXPORT_REPLICA =
      new RpcMethod<>(
          545,
          "ExportReplica",
          Role.ADMIN,
          ReadReplicaRequest.parser(),
          ReadReplicaResponse.parser());

  /** Fails unless the node at the location answers this node's ping within a short timeout. */
  public static final RpcMethod<ReplicaLocation, Empty> PING_PEER =
      new RpcMethod<>(560, "PingPeer", Role.NODE, ReplicaLocation.parser(), Empty.parser());

  public static final RpcMethod<SurveyNodeRequest, SurveyNodeResponse> SURVEY_NODE =
      new RpcMethod<>(
          570, "SurveyNode", Role.NODE, SurveyNodeRequest.parser(), SurveyNodeResponse.parser());

  /** Completes when releases below the committed level refuse the node's directories. */
  public static final RpcMethod<Authority, Empty> RECORD_FEATURE_LEVEL =
      new RpcMethod<>(571, "RecordFeatureLevel", Role.NODE, Authority.parser(), Empty.parser());

  /** Fails with {@code CHECKSUM_MISMATCH} after it has found and repaired damage. */
  public static final RpcMethod<Empty, Empty> VERIFY_JOURNAL =
      new RpcMethod<>(572, "VerifyJournal", Role.ADMIN, Empty.parser(), Empty.parser());

  public static final RpcMethod<FollowReplicaRequest, FollowReplicaResponse> FOLLOW_REPLICA =
      new RpcMethod<>(
          580,
          "FollowReplica",
          Role.NODE,
          FollowReplicaRequest.parser(),
          FollowReplicaResponse.parser());

  public static final RpcMethod<ReadBatchRequest, ReadBatchResponse> READ_BATCH =
      new RpcMethod<>(
          581, "ReadBatch", Role.NODE, ReadBatchRequest.parser(), ReadBatchResponse.parser());

  private StorageMethods() {}
}
