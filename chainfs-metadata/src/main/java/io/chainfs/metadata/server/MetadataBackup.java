package io.chainfs.metadata.server;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CheckpointFiles;
import io.chainfs.metadata.kv.CheckpointWriter;
import io.chainfs.metadata.kv.ChecksumTrailer;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.RestoreSource;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.BackupManifest;
import io.chainfs.protocol.message.CheckpointFile;
import io.chainfs.protocol.message.CreateBackupRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadBackupRequest;
import io.chainfs.protocol.message.ReleaseBackupRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Downloads and restores backups: a directory with a RocksDB checkpoint and a manifest. */
public final class MetadataBackup {
  static final int FORMAT_VERSION = 2;

  private static final String MANIFEST_NAME = "chainfs-backup.manifest";

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private MetadataBackup() {}

  /**
   * Writes a backup that includes every mutation acknowledged before this call. The manifest is
   * written last, so an interrupted download cannot be restored. Blocks.
   */
  public static BackupManifest download(
      Network network, List<String> memberAddresses, Path outputDirectory) throws IOException {
    if (!DurableFiles.listDirectory(outputDirectory).isEmpty()) {
      throw new IOException("the backup directory " + outputDirectory + " is not empty");
    }
    DurableFiles.createPrivateDirectory(outputDirectory);
    EventLoop loop = network.getEventLoop();
    RpcClient client = new RpcClient(network);
    MetadataChannel channel = new MetadataChannel(loop, client, memberAddresses);
    CreateBackupRequest creation =
        CreateBackupRequest.newBuilder()
            .setRequestId(ThreadLocalRandom.current().nextLong())
            .build();
    try {
      BackupManifest manifest =
          callAndWait(loop, () -> channel.call(GroupMethods.CREATE_BACKUP, creation, CALL_TIMEOUT));
      CheckpointWriter writer = new CheckpointWriter(outputDirectory, manifest.getFilesList());
      while (!writer.isComplete()) {
        ReadBackupRequest request =
            ReadBackupRequest.newBuilder()
                .setBackupId(manifest.getBackupId())
                .setFileIndex(writer.getFileIndex())
                .setOffset(writer.getOffset())
                .build();
        // The channel may relay the call, but after an election it reaches another member.
        writer.writeChunk(
            callAndWait(
                    loop,
                    () ->
                        channel
                            .call(GroupMethods.READ_BACKUP, request, CALL_TIMEOUT)
                            .exceptionallyCompose(
                                error ->
                                    client.call(
                                        manifest.getMemberAddress(),
                                        GroupMethods.READ_BACKUP,
                                        request,
                                        CALL_TIMEOUT)))
                .getData());
      }
      DurableFiles.sync(outputDirectory);
      DurableFiles.replaceFile(
          outputDirectory.resolve(MANIFEST_NAME),
          ChecksumTrailer.appendChecksum(manifest.toByteArray()));
      ReleaseBackupRequest release =
          ReleaseBackupRequest.newBuilder().setBackupId(manifest.getBackupId()).build();
      // The backup is complete, and a checkpoint that is not released expires.
      callAndWait(
          loop,
          () ->
              channel
                  .call(GroupMethods.RELEASE_BACKUP, release, CALL_TIMEOUT)
                  .exceptionally(error -> Empty.getDefaultInstance()));
      return manifest;
    } catch (IOException e) {
      throw e instanceof ChainFsException
          ? e
          : FullDiskErrors.describeError(e, outputDirectory.toString()).orElse(e);
    } finally {
      Tasks.runAndWait(
          loop,
          () -> {
            channel.close();
            client.close();
          });
    }
  }

  static RestoreSource readBackup(Path backupDirectory) throws IOException {
    BackupManifest manifest = readManifest(backupDirectory);
    for (CheckpointFile file : manifest.getFilesList()) {
      CheckpointFiles.checkLength(backupDirectory, file);
    }
    List<CheckpointFile> files =
        manifest.getFormatVersion() == 1
            ? CheckpointFiles.describeCheckpoint(backupDirectory)
            : manifest.getFilesList();
    return new RestoreSource(manifest.getClusterId(), backupDirectory, files, Map.of());
  }

  private static BackupManifest readManifest(Path backupDirectory) throws IOException {
    Path file = backupDirectory.resolve(MANIFEST_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          backupDirectory + " is not a complete backup: " + MANIFEST_NAME + " is missing");
    }
    // The version is the first field, and version 1 has no checksum.
    ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
    if (content.startsWith(
        BackupManifest.newBuilder().setFormatVersion(1).build().toByteString())) {
      return BackupManifest.parseFrom(content);
    }
    BackupManifest manifest = BackupManifest.parseFrom(ChecksumTrailer.readFile(file));
    if (manifest.getFormatVersion() != FORMAT_VERSION) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          file + " has the unsupported format version " + manifest.getFormatVersion());
    }
    return manifest;
  }

  private static <T> T callAndWait(EventLoop loop, Callable<CompletableFuture<T>> call)
      throws IOException {
    return Tasks.await(Tasks.startCall(loop, call));
  }
}
