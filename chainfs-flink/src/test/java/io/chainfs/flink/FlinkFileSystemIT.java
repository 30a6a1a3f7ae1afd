package io.chainfs.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.Quota;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Paths;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.core.fs.AbstractRecoverableWriterTest;
import org.apache.flink.core.fs.FSDataOutputStream;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.FileSystemBehaviorTestSuite;
import org.apache.flink.core.fs.FileSystemFactory;
import org.apache.flink.core.fs.FileSystemKind;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.fs.RecoverableFsDataOutputStream;
import org.apache.flink.core.fs.RecoverableWriter;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.plugin.DefaultPluginManager;
import org.apache.flink.core.plugin.PluginDescriptor;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs Flink's contract tests, and the cases that they lack, on a cluster of real processes. */
class FlinkFileSystemIT {
  private static final LocalCluster CLUSTER = startCluster();
  private static final URI CLUSTER_URI = CLUSTER.getUri();

  private final Path directory = new Path(CLUSTER_URI + "/" + UUID.randomUUID());
  private final Path targetPath = new Path(directory + "/part 10:30 %20");

  @Nested
  class Behavior extends FileSystemBehaviorTestSuite {
    @Override
    protected FileSystem getFileSystem() throws IOException {
      return directory.getFileSystem();
    }

    @Override
    protected FileSystemKind getFileSystemKind() {
      return FileSystemKind.FILE_SYSTEM;
    }

    @Override
    protected Path getBasePath() {
      return directory;
    }
  }

  @Nested
  class Recovery extends AbstractRecoverableWriterTest {
    @Override
    public FileSystem initializeFileSystem() throws IOException {
      return directory.getFileSystem();
    }

    @Override
    public Path getBasePath() {
      return directory;
    }
  }

  @Test
  void overwriteFencesThePreviousWriter() throws IOException {
    FileSystem fileSystem = directory.getFileSystem();
    FSDataOutputStream previous = fileSystem.create(targetPath, FileSystem.WriteMode.NO_OVERWRITE);
    previous.write(new byte[10]);
    previous.sync();

    try (FSDataOutputStream output =
        fileSystem.create(targetPath, FileSystem.WriteMode.OVERWRITE)) {
      output.write(new byte[3]);
    }

    assertThatThrownBy(
            () -> {
              previous.write(1);
              previous.sync();
            })
        .isInstanceOf(IOException.class);
    assertThat(fileSystem.getFileStatus(targetPath).getLen()).isEqualTo(3);
  }

  @Test
  void restoreFencesALiveWriterAndDiscardsItsLaterBytes() throws IOException {
    RecoverableWriter writer = createWriter();
    RecoverableFsDataOutputStream oldAttempt = createWriter().open(targetPath);
    oldAttempt.write(1);
    var serializer = writer.getResumeRecoverableSerializer();
    byte[] state = serializer.serialize(oldAttempt.persist());
    oldAttempt.write(2);
    oldAttempt.sync();

    RecoverableFsDataOutputStream newAttempt =
        writer.recover(serializer.deserialize(serializer.getVersion(), state));
    newAttempt.write(3);
    assertThatThrownBy(
            () -> {
              oldAttempt.write(4);
              oldAttempt.persist();
            })
        .isInstanceOf(IOException.class);
    assertThatThrownBy(oldAttempt::closeForCommit).isInstanceOf(IOException.class);
    newAttempt.closeForCommit().commit();

    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 3);
    }
    assertThat(directory.getFileSystem().listStatus(directory))
        .extracting(FileStatus::getPath)
        .containsExactly(targetPath);
  }

  @Test
  void lateRestoreOfAnEarlierAttemptDestroysNothing() throws IOException {
    RecoverableFsDataOutputStream first = createWriter().open(targetPath);
    first.write(1);
    var earlierState = first.persist();
    RecoverableFsDataOutputStream current = createWriter().recover(earlierState);
    current.write(2);
    current.persist();

    RecoverableFsDataOutputStream paused = createWriter().recover(earlierState);
    paused.write(9);
    paused.persist();

    current.write(3);
    var serializer = createWriter().getResumeRecoverableSerializer();
    byte[] state = serializer.serialize(current.persist());
    RecoverableFsDataOutputStream last =
        createWriter().recover(serializer.deserialize(serializer.getVersion(), state));
    last.write(4);
    assertThat(last.getPos()).isEqualTo(4);
    var committer = last.closeForCommit();
    committer.commit();
    committer.commitAfterRecovery();
    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 2, 3, 4);
    }
  }

  @Test
  void stateOfVersion1Restores() throws IOException {
    Path stagingPath = new Path(directory, ".part.inprogress.1");
    try (OutputStream output =
        directory.getFileSystem().create(stagingPath, FileSystem.WriteMode.NO_OVERWRITE)) {
      output.write(new byte[] {1, 2});
    }
    DataOutputSerializer state = new DataOutputSerializer(256);
    state.writeInt(0x43484653);
    state.writeUTF(targetPath.toUri().toString());
    state.writeUTF(stagingPath.toUri().toString());
    state.writeLong(1);
    RecoverableWriter writer = createWriter();

    var output =
        writer.recover(
            writer.getResumeRecoverableSerializer().deserialize(1, state.getCopyOfBuffer()));
    output.write(3);
    output.closeForCommit().commit();

    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 3);
    }
  }

  @Test
  @Timeout(90)
  void disposalDoesNotWaitForStalledWrites() throws IOException {
    RecoverableFsDataOutputStream output = createWriter().open(targetPath);
    output.write(1);
    try {
      CLUSTER.getNodes(ServerRole.STORAGE).get(0).kill();
      output.close();
    } finally {
      Thread.interrupted();
      CLUSTER.start();
    }

    assertThatThrownBy(() -> output.write(2)).isInstanceOf(IOException.class);
  }

  @Test
  void locationsEndAtTheLengthOfTheStatus() throws IOException {
    FileSystem fileSystem = directory.getFileSystem();
    try (OutputStream log = fileSystem.create(targetPath, FileSystem.WriteMode.NO_OVERWRITE)) {
      log.write(1);
      log.flush();
      FileStatus status = fileSystem.getFileStatus(targetPath);
      log.write(2);
      log.flush();

      assertThat(fileSystem.getFileBlockLocations(status, 0, 1)[0].getLength()).isOne();
    }
  }

  @Test
  void failedReadConsumesNoBytes() throws IOException {
    FlinkFileSystemFactory factory = new FlinkFileSystemFactory();
    factory.configure(Configuration.fromMap(Map.of("chainfs.client.read.timeout", "5s")));
    byte[] content = new byte[1 << 20];
    try (OutputStream output =
        directory.getFileSystem().create(targetPath, FileSystem.WriteMode.NO_OVERWRITE)) {
      output.write(content);
    }
    try (var input = factory.create(CLUSTER_URI).open(targetPath)) {
      AtomicLong returnedBytes = new AtomicLong(input.read(content, 0, 1));
      for (LocalNode node : CLUSTER.getNodes(ServerRole.STORAGE)) {
        node.kill();
      }

      assertThatThrownBy(
              () -> {
                while (returnedBytes.get() < content.length) {
                  returnedBytes.addAndGet(input.read(content));
                }
              })
          .isInstanceOf(IOException.class);

      assertThat(input.getPos()).isEqualTo(returnedBytes.get());
    } finally {
      CLUSTER.start();
    }
  }

  @Test
  void earlierPartStaysOpenSoThatRetentionSkipsIt() throws IOException {
    RecoverableFsDataOutputStream first = createWriter().open(targetPath);
    first.write(1);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI);
        RecoverableFsDataOutputStream second = createWriter().recover(first.persist())) {
      second.write(2);

      assertThat(client.listDirectory(directory.getPath()))
          .hasSize(2)
          .allMatch(entry -> entry.open());
    }
  }

  @Test
  void restoredFileCommitsWithAFullEntryQuota() throws IOException {
    var committer = writeTwoParts();
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI)) {
      client.setQuota(directory.getPath(), new Quota(null, 2L));
    }

    committer.commit();

    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void commitContinuesAfterTheRenameOfItsFirstPart() throws IOException {
    var committer = writeTwoParts();
    renameFirstPart((StagedFile) committer.getRecoverable());

    committer.commitAfterRecovery();

    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void commitContinuesAfterItsConcat() throws IOException {
    var committer = writeTwoParts();
    StagedFile file = (StagedFile) committer.getRecoverable();
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI)) {
      client.concat(renameFirstPart(file).getPath(), List.of(file.stagingPath().getPath()));
    }

    committer.commitAfterRecovery();

    try (InputStream input = directory.getFileSystem().open(targetPath)) {
      assertThat(input.readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void interruptedCommitWithoutItsLastPartFails() throws IOException {
    var committer = writeTwoParts();
    StagedFile file = (StagedFile) committer.getRecoverable();
    renameFirstPart(file);
    directory.getFileSystem().delete(file.stagingPath(), false);

    assertThatThrownBy(committer::commitAfterRecovery).hasMessageContaining("has length=1");
  }

  @Test
  void restoreFailsWithoutEvidenceOfTheCommit() throws IOException {
    var committer = createWriter().open(targetPath).closeForCommit();
    StagedFile file = (StagedFile) committer.getRecoverable();
    FlinkFileSystemFactory lenientFactory = new FlinkFileSystemFactory();
    lenientFactory.configure(
        Configuration.fromMap(Map.of("fs.chainfs.ignore-missing-files", "true")));
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI)) {
      client.getTrash().delete(file.stagingPath().getPath(), false);

      assertThatThrownBy(committer::commitAfterRecovery)
          .hasMessageContaining("neither stagingPath");
      lenientFactory
          .create(CLUSTER_URI)
          .createRecoverableWriter()
          .recoverForCommit(file)
          .commitAfterRecovery();
      client.getTrash().restore(file.stagingPath().getPath());
      committer.commitAfterRecovery();
      client.getTrash().delete(targetPath.getPath(), false);
      committer.commitAfterRecovery();
    }
  }

  @Test
  void restoreFindsItsTargetInADeletedDirectory() throws IOException {
    Path partition = new Path(directory, "day=1");
    var committed = createWriter().open(new Path(partition, "hour=1/first")).closeForCommit();
    var pending = createWriter().open(new Path(partition, "hour=1/second")).closeForCommit();
    committed.commit();
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI)) {
      client.getTrash().delete(partition.getPath(), true);
      client.createDirectories(partition.getPath() + "/hour=1");
      client.getTrash().delete(partition.getPath(), true);
    }

    committed.commitAfterRecovery();
    assertThatThrownBy(pending::commitAfterRecovery).hasMessageContaining("neither stagingPath");
  }

  @Test
  void overwriteAndDeletionMoveAnOpenFileToTheTrash() throws IOException {
    FileSystem fileSystem = directory.getFileSystem();
    for (int length = 1; length <= 2; length++) {
      FSDataOutputStream log = fileSystem.create(targetPath, FileSystem.WriteMode.OVERWRITE);
      log.write(new byte[length]);
      log.sync();
    }
    fileSystem.delete(targetPath, false);

    try (ChainFsClient client = ChainFsClient.connect(CLUSTER_URI)) {
      for (int length = 2; length >= 1; length--) {
        String path = directory.getPath() + "/restored-" + length;
        client.getTrash().restore(targetPath.getPath(), 0, path);
        assertThat(client.getStatus(path).length()).isEqualTo(length);
      }
    }
  }

  @Test
  void commitWithoutAnEarlierPartFails() throws IOException {
    RecoverableFsDataOutputStream first = createWriter().open(targetPath);
    first.write(1);
    StagedFile state = (StagedFile) first.persist();
    RecoverableFsDataOutputStream second = createWriter().recover(state);
    second.write(2);
    var committer = second.closeForCommit();

    directory.getFileSystem().delete(state.stagingPath(), false);

    assertThatThrownBy(committer::commitAfterRecovery)
        .hasMessageContaining(state.stagingPath().getName());
  }

  @Test
  void stagingFileThatIsShorterThanTheCheckpointIsRefused() throws IOException {
    RecoverableWriter writer = createWriter();
    RecoverableFsDataOutputStream output = writer.open(targetPath);
    var earlierState = output.persist();
    output.write(1);
    var laterState = output.persist();
    writer.recover(earlierState).close();

    assertThatThrownBy(() -> writer.recover(laterState)).hasMessageContaining("has length=0");
    assertThatThrownBy(writer.recoverForCommit(laterState)::commitAfterRecovery)
        .hasMessageContaining("has length=0");
  }

  @Test
  void listedLengthOfAnUnavailableFileThrowsUntilItsNodesReturn() throws IOException {
    FlinkFileSystemFactory factory = new FlinkFileSystemFactory();
    factory.configure(Configuration.fromMap(Map.of("chainfs.client.read.timeout", "2s")));
    FileSystem fileSystem = directory.getFileSystem();
    fileSystem.create(new Path(directory, "closed"), FileSystem.WriteMode.NO_OVERWRITE).close();
    try (OutputStream log = fileSystem.create(targetPath, FileSystem.WriteMode.NO_OVERWRITE)) {
      log.write(1);
      log.flush();
      FileStatus earlierEntry;
      try {
        for (LocalNode node : CLUSTER.getNodes(ServerRole.STORAGE)) {
          node.kill();
        }
        FileStatus[] entries = factory.create(CLUSTER_URI).listStatus(directory);
        assertThat(entries[0].getLen()).isZero();
        assertThatThrownBy(entries[1]::getLen).hasMessageContaining("cannot establish the length");
        earlierEntry = fileSystem.listStatus(directory)[1];
      } finally {
        CLUSTER.start();
      }
      assertThat(earlierEntry.getLen()).isEqualTo(1);
    }
  }

  @Test
  void logicalNameComesFromTheConfigurationAndReachesNoOtherCluster() throws IOException {
    FlinkFileSystemFactory factory = new FlinkFileSystemFactory();
    factory.configure(
        Configuration.fromMap(
            Map.of(
                "chainfs.clusters.production.addresses",
                CLUSTER_URI.getAuthority(),
                "parallelism.default",
                "2")));
    FileSystem production = factory.create(URI.create("chainfs://production"));
    String path = directory.getPath();
    production.mkdirs(new Path("chainfs://production" + path));

    assertThatThrownBy(() -> production.delete(new Path("chainfs://backup" + path), true))
        .hasMessageContaining("outside the file system");
    assertThat(directory.getFileSystem().exists(directory)).isTrue();
  }

  @Test
  void shadedJarWorksInAPluginClassLoader() throws Exception {
    URL jar = FlinkFileSystemFactory.class.getProtectionDomain().getCodeSource().getLocation();
    URL shadedJar = URI.create(jar.toString().replaceFirst("\\.jar$", "-shaded.jar")).toURL();
    FileSystemFactory factory =
        new DefaultPluginManager(
                List.of(new PluginDescriptor("chainfs", new URL[] {shadedJar}, new String[0])),
                CoreOptions.getPluginParentFirstLoaderPatterns(new Configuration()))
            .load(FileSystemFactory.class)
            .next();
    RecoverableFsDataOutputStream output =
        factory.create(CLUSTER_URI).createRecoverableWriter().open(targetPath);
    output.write(1);
    output.closeForCommit().commit();

    assertThat(factory)
        .as("a class of the plugin's own loader")
        .isNotInstanceOf(FlinkFileSystemFactory.class);
    assertThat(directory.getFileSystem().getFileStatus(targetPath).getLen()).isEqualTo(1);
  }

  private RecoverableFsDataOutputStream.Committer writeTwoParts() throws IOException {
    RecoverableFsDataOutputStream first = createWriter().open(targetPath);
    first.write(1);
    RecoverableFsDataOutputStream second = createWriter().recover(first.persist());
    second.write(2);
    return second.closeForCommit();
  }

  /** Performs the first step of a commit. */
  private Path renameFirstPart(StagedFile file) throws IOException {
    Path commitPath = new Path(file.stagingPath() + ".commit");
    assertThat(directory.getFileSystem().rename(file.earlierParts().get(0).path(), commitPath))
        .isTrue();
    return commitPath;
  }

  /** Each writer has its own client, as two task managers do. */
  private static RecoverableWriter createWriter() throws IOException {
    return new FlinkFileSystemFactory().create(CLUSTER_URI).createRecoverableWriter();
  }

  /** A shutdown hook deletes the cluster. */
  private static LocalCluster startCluster() {
    try {
      return TemporaryCluster.start(
              Paths.get("target"),
              new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, Map.of("storage.journal.size", "8MiB")))
          .getCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
