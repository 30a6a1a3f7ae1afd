package io.chainfs.metadata.server;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.MemberFormatter;
import io.chainfs.metadata.log.RestoreSource;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.metadata.service.ServiceSettings;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.BackupFile;
import io.chainfs.protocol.message.BackupManifest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadBackupRequest;
import io.chainfs.protocol.message.ReleaseBackupRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Downloads and restores backups: a directory with a RocksDB checkpoint and a manifest. */
public final class MetadataBackup {
  static final int FORMAT_VERSION = 1;

  private static final String MANIFEST_NAME = "chainfs-backup.manifest";
  private static final Pattern FILE_NAME_PATTERN = Pattern.compile("\\w[\\w.-]*");
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final long MIN_COUNTER_INCREMENT = 1L << 32;
  private static final long COUNTER_VALUES_PER_MILLISECOND = 1024;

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
    DurableFiles.createDirectories(outputDirectory);
    EventLoop loop = network.getEventLoop();
    RpcClient client = new RpcClient(network);
    MetadataChannel channel = new MetadataChannel(loop, client, memberAddresses);
    try {
      BackupManifest manifest =
          callAndWait(
              loop,
              () ->
                  channel.call(
                      GroupMethods.CREATE_BACKUP, Empty.getDefaultInstance(), CALL_TIMEOUT));
      for (int fileIndex = 0; fileIndex < manifest.getFilesCount(); fileIndex++) {
        downloadFile(loop, client, manifest, fileIndex, outputDirectory);
      }
      DurableFiles.sync(outputDirectory);
      DurableFiles.replaceFile(outputDirectory.resolve(MANIFEST_NAME), manifest.toByteArray());
      ReleaseBackupRequest release =
          ReleaseBackupRequest.newBuilder().setBackupId(manifest.getBackupId()).build();
      // The backup is complete, and a checkpoint that is not released expires.
      callAndWait(
          loop,
          () ->
              client
                  .call(
                      manifest.getMemberAddress(),
                      GroupMethods.RELEASE_BACKUP,
                      release,
                      CALL_TIMEOUT)
                  .exceptionally(error -> Empty.getDefaultInstance()));
      return manifest;
    } finally {
      Tasks.runAndWait(
          loop,
          () -> {
            channel.close();
            client.close();
          });
    }
  }

  /**
   * Formats {@code metadata.directory} from a backup or from a stopped member's directory. The log
   * index and all identifier counters jump above every value that the lost history can have
   * reached. The new value follows the clock, so this also holds when one backup is restored twice.
   */
  public static void restore(Settings settings, Path sourceDirectory) throws IOException {
    RestoreSource source =
        RestoreSource.isMemberDirectory(sourceDirectory)
            ? RestoreSource.readMemberDirectory(sourceDirectory)
            : readBackup(sourceDirectory);
    String clusterId = settings.get(GroupSettings.CLUSTER_ID);
    if (!clusterId.isEmpty() && !clusterId.equals(source.clusterId())) {
      throw new ChainFsException(
          ErrorCode.WRONG_CLUSTER,
          sourceDirectory
              + " belongs to cluster "
              + source.clusterId()
              + ", but cluster.id="
              + clusterId);
    }
    MemberFormatter.restore(
        settings, source, store -> advanceState(store, source.entriesByIndex()));
  }

  private static void advanceState(KeyValueStore store, Map<Long, ByteString> entriesByIndex) {
    MetadataState state = new MetadataState(store, ServiceSettings.CACHE_RECORDS.defaultValue());
    entriesByIndex.forEach(
        (index, bytes) -> {
          if (index > store.getAppliedIndex()) {
            state.applyEntry(index, MetadataState.parseEntry(index, bytes), new StateListener() {});
          }
        });
    MetadataService.prepareRestore(
        store,
        Math.max(
            store.getAppliedIndex() + MIN_COUNTER_INCREMENT,
            System.currentTimeMillis() * COUNTER_VALUES_PER_MILLISECOND));
  }

  private static RestoreSource readBackup(Path backupDirectory) throws IOException {
    BackupManifest manifest = readManifest(backupDirectory);
    List<Path> files = new ArrayList<>();
    for (BackupFile expected : manifest.getFilesList()) {
      Path file = resolveFile(backupDirectory, expected);
      if (!Files.exists(file) || Files.size(file) != expected.getLength()) {
        throw new IOException(
            file + " is missing or does not have the expected length " + expected.getLength());
      }
      files.add(file);
    }
    return new RestoreSource(manifest.getClusterId(), files, Map.of());
  }

  private static BackupManifest readManifest(Path backupDirectory) throws IOException {
    Path file = backupDirectory.resolve(MANIFEST_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          backupDirectory + " is not a complete backup: " + MANIFEST_NAME + " is missing");
    }
    BackupManifest manifest = BackupManifest.parseFrom(Files.readAllBytes(file));
    if (manifest.getFormatVersion() != FORMAT_VERSION) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          file + " has the unsupported format version " + manifest.getFormatVersion());
    }
    return manifest;
  }

  private static void downloadFile(
      EventLoop loop,
      RpcClient client,
      BackupManifest manifest,
      int fileIndex,
      Path outputDirectory)
      throws IOException {
    BackupFile source = manifest.getFiles(fileIndex);
    Path file = resolveFile(outputDirectory, source);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
      for (long offset = 0; offset < source.getLength(); ) {
        ReadBackupRequest request =
            ReadBackupRequest.newBuilder()
                .setBackupId(manifest.getBackupId())
                .setFileIndex(fileIndex)
                .setOffset(offset)
                .build();
        ByteString data =
            callAndWait(
                    loop,
                    () ->
                        client.call(
                            manifest.getMemberAddress(),
                            GroupMethods.READ_BACKUP,
                            request,
                            CALL_TIMEOUT))
                .getData();
        if (data.isEmpty()) {
          throw new IOException(
              "backup file " + source.getName() + " ends early at offset " + offset);
        }
        data.writeTo(output);
        offset += data.size();
      }
    }
    DurableFiles.sync(file);
  }

  private static Path resolveFile(Path directory, BackupFile file) throws IOException {
    if (!FILE_NAME_PATTERN.matcher(file.getName()).matches()) {
      throw new IOException(
          "the backup manifest contains the invalid file name '" + file.getName() + "'");
    }
    return directory.resolve(file.getName());
  }

  private static <T> T callAndWait(EventLoop loop, Callable<CompletableFuture<T>> call)
      throws IOException {
    return Tasks.await(Tasks.startCall(loop, call));
  }
}
