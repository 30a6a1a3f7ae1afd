package io.chainfs.simulation;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;

/** Recognizes each {@link RecoveryPath} by its frames. */
record RecoveryPathCounter(Coverage coverage) implements HistoryListener {
  @Override
  public void onFrameSent(SimulatedFrame frame) {
    switch (frame.getType()) {
      case FrameType.OPEN_STREAM ->
          countOpenStream(Frames.parseControlMessage(frame, OpenStream.parser()));
      case FrameType.STREAM_ERROR ->
          countStreamError(
              Frames.parseControlMessage(frame, StreamError.parser()).getError().getCode());
      case FrameType.RESPONSE ->
          frame
              .getError()
              .ifPresentOrElse(
                  error -> countError(frame, error.getCode()), () -> countSuccess(frame));
      default -> {}
    }
  }

  /** Too rare for every range of seeds, so it is counted but is not a {@link RecoveryPath}. */
  @Override
  public void onCallFailed(FileRecord file, ChainFsException error) {
    if (error.getCode() == ErrorCode.STALE_STAMP) {
      coverage.count("reader: beyond the recovered length");
    }
  }

  private void countOpenStream(OpenStream request) {
    Pipeline pipeline = request.getPipeline();
    countIf(request.getResume(), RecoveryPath.STREAM_CHANGED_CLASS);
    if (!request.getResume() && request.getMemberIndex() == 0 && request.getStartLength() > 0) {
      long replacementCount =
          pipeline.getMembersList().stream()
              .filter(member -> !pipeline.getSourcesList().contains(member))
              .count();
      countIf(replacementCount == 0, RecoveryPath.PIPELINE_REBUILT_WITH_SAME_MEMBERS);
      countIf(replacementCount == 1, RecoveryPath.PIPELINE_REBUILT_WITH_ONE_REPLACEMENT);
      countIf(replacementCount == 2, RecoveryPath.PIPELINE_REBUILT_WITH_TWO_REPLACEMENTS);
      countIf(request.getBulk(), RecoveryPath.BULK_PIPELINE_REBUILT);
      countIf(request.getFanOut(), RecoveryPath.FAN_OUT_PIPELINE_REBUILT);
    }
  }

  private void countStreamError(ErrorCode code) {
    countIf(code == ErrorCode.BLOCK_UNAVAILABLE, RecoveryPath.PREFIX_COPY_FAILED);
    countIf(code == ErrorCode.CHECKSUM_MISMATCH, RecoveryPath.CORRUPT_PACKET_REFUSED);
  }

  private void countError(SimulatedFrame frame, ErrorCode code) {
    countIf(code == ErrorCode.NOT_LEADER, RecoveryPath.REDIRECTED_TO_LEADER);
    countIf(code == ErrorCode.LEASE_LOST, RecoveryPath.REVOKED_WRITER_REFUSED);
    countIf(code == ErrorCode.INSUFFICIENT_NODES, RecoveryPath.PIPELINE_WAITED_FOR_NODES);
    countIf(
        (code == ErrorCode.STALE_STAMP || code == ErrorCode.STALE_REPLICA)
            && frame.isResponse(NamespaceMethods.COMMIT),
        RecoveryPath.PIPELINE_COMMIT_REFUSED);
    countIf(
        code != ErrorCode.UNAVAILABLE && frame.isResponse(StorageMethods.FENCE_REPLICA),
        RecoveryPath.FENCE_REFUSED);
    countIf(
        code != ErrorCode.UNAVAILABLE && frame.isResponse(StorageMethods.READ_REPLICA),
        RecoveryPath.READ_REFUSED);
    countIf(frame.isResponse(StorageMethods.COPY_REPLICA), RecoveryPath.COPY_FAILED);
  }

  private void countSuccess(SimulatedFrame frame) {
    if (frame.isResponse(MembershipMethods.HEARTBEAT)) {
      countHeartbeat(
          frame.parseRequest(MembershipMethods.HEARTBEAT),
          frame.parseResponse(MembershipMethods.HEARTBEAT));
    } else if (frame.isResponse(MembershipMethods.REGISTER_NODE)) {
      countRegistration(
          frame.parseRequest(MembershipMethods.REGISTER_NODE),
          frame.parseResponse(MembershipMethods.REGISTER_NODE));
    } else if (frame.isResponse(NamespaceMethods.ALLOCATE_PIPELINE)) {
      countIf(
          !frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).getCause().isEmpty()
              && frame.parseResponse(NamespaceMethods.ALLOCATE_PIPELINE).getCommittedStamp() == 0,
          RecoveryPath.SETUP_RETRIED);
      AllocatePipelineRequest request = frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE);
      countIf(
          request.getCause().endsWith("no answer to a ping"),
          RecoveryPath.REPLACEMENT_PREPARED_FOR_SILENT_MEMBER);
      countIf(
          request.getPlanned()
              && frame.parseResponse(NamespaceMethods.ALLOCATE_PIPELINE).getStamp() != 0,
          RecoveryPath.PLANNED_MOVE);
    } else if (frame.isResponse(StorageMethods.FENCE_REPLICA)) {
      ReplicaLength answer = frame.parseResponse(StorageMethods.FENCE_REPLICA);
      countIf(!answer.getRestarted() && !answer.getSealed(), RecoveryPath.REPLICA_FENCED);
      countIf(answer.getRestarted(), RecoveryPath.RESTARTED_REPLICA_FENCED);
      countIf(answer.getSealed(), RecoveryPath.SEALED_REPLICA_FENCED);
    } else if (frame.isResponse(StorageMethods.COPY_REPLICA)) {
      boolean repair = frame.parseRequest(StorageMethods.COPY_REPLICA).getRepair();
      countIf(repair, RecoveryPath.REPAIR_COPY);
      countIf(!repair, RecoveryPath.LEASE_RECOVERY_COPY);
    } else if (frame.isResponse(StorageMethods.GET_REPLICA_LENGTH)) {
      countIf(
          frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).getRestarted(),
          RecoveryPath.LENGTH_FROM_RESTARTED_REPLICA);
    }
  }

  private void countHeartbeat(HeartbeatRequest request, HeartbeatResponse response) {
    countIf(request.getDamagedReplicaIdsCount() > 0, RecoveryPath.DAMAGE_REPORTED);
    countIf(
        response.getLeavePipelines() && request.getDraining(),
        RecoveryPath.DRAINING_NODE_ASKED_TO_LEAVE);
    countIf(
        response.getLeavePipelines() && !request.getDraining(),
        RecoveryPath.SLOW_NODE_ASKED_TO_LEAVE);
  }

  private void countRegistration(RegisterNodeRequest request, RegisterNodeResponse response) {
    countIf(request.getJournalLost(), RecoveryPath.REGISTERED_WITHOUT_JOURNAL);
    countIf(
        response.getObsoleteReplicaIdsCount() > 0, RecoveryPath.REGISTERED_WITH_OBSOLETE_REPLICA);
    countIf(response.getInvalidReplicaIdsCount() > 0, RecoveryPath.REGISTERED_WITH_INVALID_REPLICA);
    countIf(response.getSealsCount() > 0, RecoveryPath.REGISTERED_WITH_UNSEALED_REPLICA);
  }

  private void countIf(boolean reached, RecoveryPath path) {
    if (reached) {
      coverage.count(path.getEventName());
    }
  }
}
