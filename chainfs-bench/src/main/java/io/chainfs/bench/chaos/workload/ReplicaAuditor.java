package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.ReplicaObserved;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Observes individual replicas, which the client library hides by failing over. It locates the open
 * blocks of a sample of files repeatedly, and queries every replica that was ever a member.
 */
final class ReplicaAuditor {
  private static final int MAX_FILE_COUNT = 16;
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(200);

  private final FilePool files;
  private final Recorder recorder;
  private final ChainFsClient client;
  private final RecordingClient recordingClient;
  private final Queue<AuditedFile> auditedFiles = new ArrayDeque<>();

  private record AuditedFile(String path, Map<Long, Set<ReplicaLocation>> replicasByBlockId) {}

  ReplicaAuditor(WorkloadContext context, FilePool files) throws IOException {
    this.files = files;
    recorder = context.getRecorder();
    client = context.connectClient();
    recordingClient = new RecordingClient(client, new ClientAccess(client), recorder);
  }

  void auditNextFile() {
    if (auditedFiles.size() < MAX_FILE_COUNT) {
      files
          .selectOpenPath()
          .ifPresent(path -> auditedFiles.add(new AuditedFile(path, new HashMap<>())));
    }
    AuditedFile file = auditedFiles.poll();
    if (file != null) {
      recordingClient.recordAction(
          FileOperation.AUDIT_REPLICAS, file.path(), call -> auditFile(call, file));
    }
  }

  private void auditFile(FileCall call, AuditedFile file) throws IOException {
    LocateBlocksResponse response =
        client
            .getAdmin()
            .callLeader(
                NamespaceMethods.LOCATE_BLOCKS,
                LocateBlocksRequest.newBuilder()
                    .setSupportsContinuations(true)
                    .setPath(file.path())
                    .build());
    for (LocatedBlock block : response.getBlocksList()) {
      List<ReplicaLocation> members = block.getReplicasList();
      recorder.recordEvent(
          new BlockObserved(
              call.callId(),
              block.getBlockId(),
              block.getStamp(),
              block.getSealed(),
              members.stream().map(ReplicaLocation::getReplicaId).toList(),
              members.stream().map(ReplicaLocation::getAddress).toList()));
      if (!block.getSealed()) {
        Set<ReplicaLocation> replicas =
            file.replicasByBlockId().computeIfAbsent(block.getBlockId(), id -> new HashSet<>());
        replicas.addAll(members);
        replicas.forEach(replica -> queryReplica(call, block, block.getCapacity(), replica));
      }
    }
    if (response.getFile().getOpen()) {
      auditedFiles.add(file);
    }
  }

  private void queryReplica(
      FileCall call, LocatedBlock block, long blockCapacity, ReplicaLocation replica) {
    GetReplicaLengthRequest request =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .build();
    try {
      ReplicaLength answer =
          client
              .getAdmin()
              .callServer(
                  replica.getAddress(), StorageMethods.GET_REPLICA_LENGTH, request, QUERY_TIMEOUT);
      recorder.recordEvent(
          new ReplicaObserved(
              call.callId(),
              replica.getReplicaId(),
              replica.getAddress(),
              block.getFileOffset(),
              blockCapacity,
              block.getStamp(),
              answer.getStamp(),
              answer.getLength(),
              answer.getSealed(),
              answer.getRestarted()));
    } catch (IOException refused) {
      // Only an answer can violate a promise.
    }
  }
}
