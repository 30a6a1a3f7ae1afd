package io.chainfs.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.Quota;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.HadoopIllegalArgumentException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.ClusterStorageCapacityExceededException;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileRange;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.fs.Trash;
import org.apache.hadoop.fs.contract.ContractTestUtils;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.functional.FutureIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what Hadoop's contract tests do not. */
class ChainFileSystemIT {
  private final Configuration configuration = SharedCluster.createConfiguration();
  private ChainFileSystem fileSystem;
  private Path path;

  @BeforeEach
  void openFileSystem(TestInfo test) throws IOException {
    fileSystem = (ChainFileSystem) FileSystem.newInstance(configuration);
    path = new Path("/" + test.getTestMethod().orElseThrow().getName() + "/file");
  }

  @AfterEach
  void closeFileSystem() throws IOException {
    fileSystem.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"channel.epoll.Epoll", "handler.ssl.OpenSsl"})
  @EnabledOnOs(OS.LINUX)
  void relocatedNativeLibraryLoads(String className) throws ReflectiveOperationException {
    Class.forName("io.chainfs.hadoop.internal.shaded.io.netty." + className)
        .getMethod("ensureAvailability")
        .invoke(null);
  }

  @Test
  void anotherInstanceTakesOverALog() throws IOException {
    try (FileSystem writer = FileSystem.newInstance(configuration)) {
      FSDataOutputStream log = writer.create(path);
      log.writeBytes("flushed");
      log.hflush();

      assertThat(fileSystem.getFileStatus(path).getLen()).isEqualTo(7);
      assertThat(fileSystem.isFileClosed(path)).isFalse();
      assertThatThrownBy(() -> fileSystem.append(path)).hasMessageContaining("LEASE_HELD");
      assertThatThrownBy(() -> fileSystem.create(path, true)).hasMessageContaining("LEASE_HELD");

      assertThat(fileSystem.recoverLease(path)).isTrue();
      assertThatThrownBy(
              () -> {
                log.writeBytes(" fenced");
                log.hsync();
              })
          .isInstanceOf(IOException.class);
      assertThatThrownBy(log::close).isInstanceOf(IOException.class);
    }
    try (FSDataOutputStream log = fileSystem.append(path)) {
      assertThat(log.getPos()).isEqualTo(7);
      log.writeBytes(" appended");
    }
    assertThat(readFile()).isEqualTo("flushed appended");
  }

  @Test
  void closedStreamRefusesFlushesAndIgnoresAnotherClose() throws IOException {
    FSDataOutputStream output = fileSystem.create(path);
    output.close();
    assertThatThrownBy(output::hflush).isInstanceOf(IOException.class);
    assertThatThrownBy(output::hsync).isInstanceOf(IOException.class);
    output.flush();

    FSDataOutputStream fenced = fileSystem.append(path);
    assertThat(fileSystem.recoverLease(path)).isTrue();
    assertThatThrownBy(fenced::close).isInstanceOf(IOException.class);
    fenced.close();
  }

  @Test
  void closeEndsTheStreamsBeforeItDeletesTheirFiles() throws IOException {
    try (FileSystem instance = FileSystem.newInstance(fileSystem.getUri(), fileSystem.getConf())) {
      FSDataOutputStream output = instance.create(path);
      output.write(1);
      output.hflush();
      output.write(2);
      instance.deleteOnExit(path);
    }

    assertThat(fileSystem.exists(path)).isFalse();
  }

  @Test
  void locationsFollowTheBlockSizeAndIncludeTheOpenBlock() throws IOException {
    try (FSDataOutputStream output = fileSystem.create(path, false, 4096, (short) 3, 8192)) {
      output.write(new byte[20_000]);
      output.hsync();

      BlockLocation[] locations = fileSystem.getFileBlockLocations(path, 0, Long.MAX_VALUE);

      assertThat(locations)
          .extracting(BlockLocation::getLength)
          .containsExactly(8192L, 8192L, 3616L);
      assertThat(locations[2].getHosts()).containsOnly("127.0.0.1");
      assertThat(locations[2].getNames())
          .hasSameElementsAs(
              SharedCluster.CLUSTER.getNodes(ServerRole.STORAGE).stream()
                  .map(LocalNode::getAddress)
                  .toList());
    }
  }

  @Test
  void createNonRecursiveRefusesAMissingParent() {
    assertThatThrownBy(
            () -> fileSystem.createNonRecursive(path, false, 4096, (short) 3, 8192, null))
        .isInstanceOf(FileNotFoundException.class);
  }

  @Test
  void closingTheFileSystemClosesItsStreams() throws IOException {
    try (FileSystem writer = FileSystem.newInstance(configuration)) {
      writer.create(path).writeBytes("unflushed");
    }

    assertThat(fileSystem.isFileClosed(path)).isTrue();
    assertThat(readFile()).isEqualTo("unflushed");
  }

  @Test
  void vectoredReadHandlesThousandsOfRanges() throws IOException {
    byte[] content = new byte[20_000];
    new Random(1).nextBytes(content);
    try (FSDataOutputStream output = fileSystem.create(path)) {
      output.write(content);
    }
    List<FileRange> ranges =
        IntStream.range(0, 2000)
            .mapToObj(index -> FileRange.createFileRange(10L * index, index % 10))
            .toList();

    try (FSDataInputStream input = fileSystem.open(path)) {
      input.readVectored(ranges, ByteBuffer::allocate);
      for (FileRange range : ranges) {
        assertThat(range.getData().join())
            .isEqualTo(ByteBuffer.wrap(content, (int) range.getOffset(), range.getLength()));
      }
    }
  }

  @Test
  void canceledVectoredReadWritesNoMore() throws IOException {
    byte[] content = new byte[64 << 20];
    Arrays.fill(content, (byte) 1);
    try (FSDataOutputStream output = fileSystem.create(path)) {
      output.write(content);
    }
    FileRange range = FileRange.createFileRange(0, content.length);
    ByteBuffer target = ByteBuffer.allocate(content.length);
    try (FSDataInputStream input = fileSystem.open(path)) {
      input.readVectored(List.of(range), length -> target);
      range.getData().cancel(true);
      Arrays.fill(target.array(), (byte) 0);
      input.readFully(0, content);
    }

    assertThat(Arrays.mismatch(target.array(), new byte[content.length])).isEqualTo(-1);
  }

  @Test
  void vectoredReadFailsLikeAPositionedRead() throws IOException {
    try (FileSystem reader = FileSystem.newInstance(configuration)) {
      ContractTestUtils.createFile(reader, path, false, new byte[1]);
      FSDataInputStream input = reader.open(path);
      fileSystem.delete(path, false);
      // Replicas are deleted in the background.
      Throwable expectedError =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> catchThrowable(() -> input.readFully(0, new byte[1])), Objects::nonNull);
      FileRange range = FileRange.createFileRange(0, 1);

      input.readVectored(List.of(range), ByteBuffer::allocate);

      assertThat(expectedError).isInstanceOf(FileNotFoundException.class);
      assertThatThrownBy(() -> FutureIO.awaitFuture(range.getData()))
          .isInstanceOf(FileNotFoundException.class)
          .hasMessage(expectedError.getMessage());
    }
  }

  @Test
  void streamReportsTheFailureThatItsFileSystemsCloseSawFirst() throws IOException {
    FileSystem writer = FileSystem.newInstance(configuration);
    FSDataOutputStream output = writer.create(path);
    output.write(1);
    assertThat(fileSystem.recoverLease(path)).isTrue();

    assertThatThrownBy(writer::close).isInstanceOf(IOException.class);

    assertThatThrownBy(output::close).isInstanceOf(IOException.class);
  }

  @Test
  void closeThatIsRepeatedAfterAnInterruptIsDurable() throws IOException {
    try (FileSystem writer = FileSystem.newInstance(configuration)) {
      FSDataOutputStream output = writer.create(path);
      output.write(new byte[400_000]);
      LocalNode node = SharedCluster.CLUSTER.getNode("metadata-0");
      node.pause();
      try {
        Thread.currentThread().interrupt();
        assertThatThrownBy(output::close).isInstanceOf(InterruptedIOException.class);
        assertThatThrownBy(output::close).isInstanceOf(InterruptedIOException.class);
      } finally {
        Thread.interrupted();
        node.resume();
      }
      output.close();
    }

    assertThat(fileSystem.getFileStatus(path).getLen()).isEqualTo(400_000);
  }

  @Test
  void locationsEndAtTheLengthOfTheStatus() throws IOException {
    try (FSDataOutputStream log = fileSystem.create(path)) {
      log.write(1);
      log.hflush();
      var status = fileSystem.getFileStatus(path);
      log.write(2);
      log.hflush();

      assertThat(fileSystem.getFileBlockLocations(status, 0, 1)[0].getLength()).isOne();
    }
  }

  @Test
  void blockSizeAboveTheLimitIsLowered() throws IOException {
    fileSystem.create(path, false, 4096, (short) 3, 2L << 30).close();

    assertThat(fileSystem.getFileStatus(path).getBlockSize()).isEqualTo(1L << 30);
  }

  @Test
  void nameThatStartsLikeTheTrashRootMovesToTheTrash() throws IOException {
    Path directory = new Path("/.chainfs-trash-old");
    fileSystem.mkdirs(directory);

    assertThat(Trash.moveToAppropriateTrash(fileSystem, directory, configuration)).isTrue();
  }

  @Test
  void fileContextsShareTheirConnections() throws IOException {
    File descriptors = new File("/proc/self/fd");
    int initialCount = descriptors.list().length;
    for (int index = 0; index < 200; index++) {
      FileContext.getFileContext(configuration).getFileStatus(new Path("/"));
    }

    assertThat(descriptors.list().length - initialCount).isLessThan(50);
  }

  @Test
  void fileContextAcceptsAListOfMembers() throws IOException {
    String address = fileSystem.getUri().getAuthority();
    Path source = new Path("chainfs://" + address + "," + address + path);
    FileContext context = FileContext.getFileContext(source.toUri(), configuration);
    fileSystem.create(path).close();

    context.rename(source, source.suffix("-renamed"));

    assertThat(context.getFileStatus(source.suffix("-renamed")).getPath())
        .isEqualTo(source.suffix("-renamed"));
  }

  @Test
  void declaredLogicalNameUsesItsMembers() throws IOException {
    configuration.set("chainfs.clusters.production.addresses", fileSystem.getUri().getAuthority());

    try (FileSystem named =
        FileSystem.newInstance(URI.create("chainfs://production"), configuration)) {
      named.mkdirs(path);
      assertThat(named.getFileStatus(path).getPath()).hasToString("chainfs://production" + path);
    }
  }

  @Test
  void undeclaredLogicalNameMustBeTheClusterId() throws IOException {
    configuration.set("chainfs.metadata.addresses", fileSystem.getUri().getAuthority());
    Path otherClusterPath = new Path("chainfs://backup" + path);
    fileSystem.mkdirs(path);

    try (FileSystem other = FileSystem.newInstance(otherClusterPath.toUri(), configuration)) {
      assertThatThrownBy(() -> other.delete(otherClusterPath, true))
          .hasMessageContaining("WRONG_CLUSTER");
    }
    assertThatThrownBy(
            () -> FileContext.getFileContext(configuration).delete(otherClusterPath, true))
        .hasMessageContaining("WRONG_CLUSTER");
    String clusterId =
        SharedCluster.CLUSTER.getNode("metadata-0").getSettings().asMap().get("cluster.id");
    try (FileSystem named =
        FileSystem.newInstance(URI.create("chainfs://" + clusterId), configuration)) {
      assertThatThrownBy(() -> named.delete(otherClusterPath, true))
          .hasMessageContaining("Wrong FS");
      assertThat(named.exists(path)).isTrue();
    }
  }

  @Test
  void serviceLoaderProvidesLeaseRecoverableWithoutDefaultResources() throws IOException {
    try (FileSystem loaded =
        FileSystem.newInstance(fileSystem.getUri(), new Configuration(false))) {
      assertThat(loaded).isInstanceOf(LeaseRecoverable.class);
    }
  }

  @Test
  void checksumIsTheCompositeCrcOfAPrefix() throws IOException {
    try (FSDataOutputStream output = fileSystem.create(path)) {
      output.writeBytes("123456789 and a suffix");
    }

    assertThat(fileSystem.getFileChecksum(path, 9))
        .hasToString("COMPOSITE-CRC32C:0xe3069283")
        .isNotEqualTo(fileSystem.getFileChecksum(path));
  }

  @Test
  void fileContextAppliesOnlyItsOwnUmaskToDirectories() throws IOException {
    FileContext context = FileContext.getFileContext(configuration);
    context.setUMask(new FsPermission("000"));

    assertThatThrownBy(() -> context.mkdir(path, new FsPermission("777"), false))
        .isInstanceOf(FileNotFoundException.class);
    context.mkdir(path, new FsPermission("777"), true);

    assertThat(context.getFileStatus(path).getPermission()).hasToString("rwxrwxrwx");
  }

  @Test
  void missingParentsOfAFileFollowTheUmask() throws IOException {
    FsPermission.setUMask(configuration, new FsPermission("077"));

    fileSystem.createNewFile(path);

    assertThat(fileSystem.getFileStatus(path.getParent()).getPermission()).hasToString("rwx------");
  }

  /** Follows the section on truncate in Hadoop's specification, which has no contract test. */
  @Test
  void truncateShortensOnlyAClosedFile() throws IOException {
    assertThatThrownBy(() -> fileSystem.truncate(path, 0))
        .isInstanceOf(FileNotFoundException.class);
    try (FSDataOutputStream output = fileSystem.create(path)) {
      output.writeBytes("12345 discarded");
      assertThatThrownBy(() -> fileSystem.truncate(path, 0)).hasMessageContaining("LEASE_HELD");
    }
    assertThatThrownBy(() -> fileSystem.truncate(path.getParent(), 0))
        .isInstanceOf(FileNotFoundException.class);
    assertThatThrownBy(() -> fileSystem.truncate(path, -1))
        .isInstanceOf(HadoopIllegalArgumentException.class);
    assertThatThrownBy(() -> fileSystem.truncate(path, 16))
        .isInstanceOf(HadoopIllegalArgumentException.class);

    assertThat(fileSystem.truncate(path, 5)).isTrue();
    try (FSDataOutputStream output = fileSystem.append(path)) {
      output.writeBytes("6789");
    }

    assertThat(readFile()).isEqualTo("123456789");
    assertThat(fileSystem.getFileChecksum(path)).hasToString("COMPOSITE-CRC32C:0xe3069283");
  }

  @Test
  void quotaIsReportedInTheUnitsOfHdfs() throws IOException {
    Path directory = path.getParent();
    ContractTestUtils.createFile(fileSystem, path, false, new byte[10]);
    try (ChainFsClient client = ChainFsClient.connect(fileSystem.getUri())) {
      client.setQuota(directory.toString(), new Quota(1000L, 1L));
    }

    for (QuotaUsage usage :
        List.of(fileSystem.getQuotaUsage(directory), fileSystem.getContentSummary(directory))) {
      assertThat(
              List.of(
                  usage.getFileAndDirectoryCount(),
                  usage.getQuota(),
                  usage.getSpaceConsumed(),
                  usage.getSpaceQuota()))
          .containsExactly(2L, 2L, 30L, 3000L);
    }
    assertThatThrownBy(() -> fileSystem.create(path.suffix("-2")))
        .isInstanceOf(ClusterStorageCapacityExceededException.class);
  }

  @Test
  void outputStreamThrowsTheQuotaExceptionOfHadoop() throws IOException {
    fileSystem.mkdirs(path.getParent());
    try (ChainFsClient client = ChainFsClient.connect(fileSystem.getUri())) {
      client.setQuota(path.getParent().toString(), new Quota(8192L, 10L));
    }
    FSDataOutputStream output = fileSystem.create(path, false, 4096, (short) 3, 4096);

    assertThatThrownBy(
            () -> {
              output.write(new byte[1 << 16]);
              output.hsync();
            })
        .isInstanceOf(ClusterStorageCapacityExceededException.class);
    assertThatThrownBy(() -> output.write(1))
        .isInstanceOf(ClusterStorageCapacityExceededException.class);
    assertThatThrownBy(() -> output.write(new byte[1]))
        .isInstanceOf(ClusterStorageCapacityExceededException.class);
    assertThatThrownBy(output::close).isInstanceOf(ClusterStorageCapacityExceededException.class);
  }

  @Test
  void unknownKeyIsRefused() {
    configuration.set("chainfs.client.read.timeuot", "1s");

    assertThatThrownBy(() -> FileSystem.newInstance(configuration))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("client.read.timeuot");
  }

  @Test
  void fileContextCreatesAndReplacesFiles() throws IOException {
    FileContext context = FileContext.getFileContext(configuration);
    Path temporaryPath = path.suffix(".tmp");
    fileSystem.createNewFile(path);
    context.setUMask(new FsPermission((short) 0));
    try (FSDataOutputStream output = context.create(temporaryPath, EnumSet.of(CreateFlag.CREATE))) {
      output.writeBytes("replacement");
    }

    assertThatThrownBy(() -> context.rename(temporaryPath, path))
        .isInstanceOf(FileAlreadyExistsException.class);
    context.rename(temporaryPath, path, Options.Rename.OVERWRITE);

    assertThat(readFile()).isEqualTo("replacement");
    assertThat(context.getFileStatus(path).getPermission()).hasToString("rw-rw-rw-");
  }

  private String readFile() throws IOException {
    try (FSDataInputStream input = fileSystem.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
