package io.chainfs.metadata.server;

import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.member.GroupMember;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.BackupManifest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadBackupRequest;
import io.chainfs.protocol.message.ReadBackupResponse;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Serves one backup at a time from a checkpoint. A single worker thread owns the state. */
final class BackupHandlers {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_QUEUED_REQUESTS = 16;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final EventLoop loop;
  private final GroupMember member;
  private final Path directory;
  private final Path checkpointDirectory;
  private final String clusterId;
  private final ExecutorService worker = Tasks.createWorker("backup", MAX_QUEUED_REQUESTS);
  private @Nullable BackupManifest manifest;
  private long lastRequestId;
  private boolean recentlyUsed;

  BackupHandlers(EventLoop loop, GroupMember member, Path directory, String clusterId) {
    this.loop = loop;
    this.member = member;
    this.directory = directory;
    checkpointDirectory = directory.resolve("checkpoint");
    this.clusterId = clusterId;
  }

  void start(RpcServer server, MetadataService service) {
    service.registerRelayedMethod(
        server,
        GroupMethods.CREATE_BACKUP,
        (peer, request) -> {
          long backupId = loop.getRandom().nextLong();
          return service
              .awaitHistoryConfirmation()
              .thenCompose(confirmed -> member.getLog().confirmLeadership())
              .thenCompose(
                  confirmed -> submit(() -> createBackup(backupId, request.getRequestId())));
        });
    service.registerRelayedMethod(
        server, GroupMethods.READ_BACKUP, (peer, request) -> submit(() -> readChunk(request)));
    service.registerRelayedMethod(
        server,
        GroupMethods.RELEASE_BACKUP,
        (peer, request) -> submit(() -> releaseBackup(request.getBackupId())));
    expireIdleBackup();
  }

  void close() {
    worker.shutdown();
  }

  private <T> CompletableFuture<T> submit(Callable<T> task) {
    return Tasks.completeOn(loop, Tasks.submit(worker, task));
  }

  /** An abandoned checkpoint would keep obsolete table files on the disk. */
  private void expireIdleBackup() {
    Tasks.submit(
        worker,
        () -> {
          if (!recentlyUsed) {
            deleteBackup();
          }
          recentlyUsed = false;
          return true;
        });
    loop.schedule(IDLE_TIMEOUT, this::expireIdleBackup);
  }

  private BackupManifest createBackup(long backupId, long requestId) throws IOException {
    if (manifest != null && requestId != 0 && requestId == lastRequestId) {
      return manifest;
    }
    deleteBackup();
    BackupManifest.Builder builder =
        BackupManifest.newBuilder()
            .setFormatVersion(MetadataBackup.FORMAT_VERSION)
            .setClusterId(clusterId)
            .setBackupId(backupId)
            .setMemberAddress(member.getStatus().getAddress())
            .setLogIndex(member.getStore().getAppliedIndex());
    DurableFiles.createPrivateDirectory(directory);
    builder.addAllFiles(member.getStore().createCheckpoint(checkpointDirectory));
    recentlyUsed = true;
    lastRequestId = requestId;
    manifest = builder.build();
    return manifest;
  }

  private ReadBackupResponse readChunk(ReadBackupRequest request) throws IOException {
    if (manifest == null || manifest.getBackupId() != request.getBackupId()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "backupId=" + request.getBackupId() + " has expired or was superseded by another backup");
    }
    int fileIndex = request.getFileIndex();
    long offset = request.getOffset();
    if (fileIndex < 0
        || fileIndex >= manifest.getFilesCount()
        || offset < 0
        || offset > manifest.getFiles(fileIndex).getLength()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "fileIndex=" + fileIndex + " and offset=" + offset + " are outside the backup");
    }
    recentlyUsed = true;
    byte[] data =
        DurableFiles.readRange(
            checkpointDirectory.resolve(manifest.getFiles(fileIndex).getName()),
            offset,
            CHUNK_BYTES);
    return ReadBackupResponse.newBuilder().setData(UnsafeByteOperations.unsafeWrap(data)).build();
  }

  private Empty releaseBackup(long backupId) throws IOException {
    if (manifest != null && manifest.getBackupId() == backupId) {
      deleteBackup();
    }
    return Empty.getDefaultInstance();
  }

  private void deleteBackup() throws IOException {
    manifest = null;
    DurableFiles.deleteTree(directory);
  }
}
