package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes the same directory away from all three members of open files, and returns it intact. An
 * empty directory takes its place, as a mount point does.
 */
@Timeout(240)
class ReturningDiskIT {
  private static final Path DISKS =
      Path.of("target", "disks-" + UUID.randomUUID()).toAbsolutePath();

  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, createSettings());

  /** The open block has bytes in its file and in the journal. */
  private static final int BULK_LENGTH = 2 * TestFile.BLOCK_BYTES - 100_001;

  private static final int RECORD_BYTES = 300;
  private static final int RECORD_COUNT = 50;

  private final LocalCluster cluster = CLUSTER.getCluster();
  private final List<LocalNode> nodes = cluster.getNodes(ServerRole.STORAGE);
  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
  private ChainFsClient client;
  private ChainFsClient reader;
  private TestFile file;
  private ChainFsOutputStream output;

  private static Map<String, String> createSettings() {
    Map<String, String> settings = new HashMap<>();
    for (String name : List.of("storage-0", "storage-1", "storage-2")) {
      settings.put(name + ":storage.journal.directory", getDirectory(name, "journal").toString());
      settings.put(name + ":storage.data.directories", getDirectory(name, "data").toString());
    }
    return settings;
  }

  @BeforeEach
  void writeOpenFile() throws IOException {
    client = TestFile.connectClient(cluster, Map.of());
    reader = TestFile.connectClient(cluster, Map.of("client.read.timeout", "2s"));
    file = new TestFile(client);
    output = file.createAndFlush(BULK_LENGTH);
    for (int count = 0; count < RECORD_COUNT; count++) {
      file.writeBytes(output, RECORD_BYTES);
      output.flush();
    }
  }

  @AfterEach
  void closeClients() throws IOException {
    reader.close();
    client.close();
  }

  @AfterAll
  static void deleteDisks() throws IOException {
    CLUSTER.getCluster().kill();
    Directories.deleteRecursively(DISKS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "data"})
  void openFileReturnsAfterReadErrorsWithoutARestart(String disk) throws IOException {
    // Empties the caches.
    killNodes();
    cluster.start();
    unmountDisks(disk);
    assertThatThrownBy(() -> file.verifyContent(reader)).isInstanceOf(IOException.class);

    mountDisks(disk);
    assertFileContinues();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "data"})
  void flushWaitsForTheDiskAndWritesNothingIntoItsMountPoint(String disk) throws Exception {
    TestFile newFile = new TestFile(client);
    ChainFsOutputStream newOutput = newFile.createAndFlush(0);
    List<Path> mountPoints = unmountDisks(disk);
    FutureTask<Void> write =
        new FutureTask<>(
            () -> {
              newFile.writeBytes(newOutput, BULK_LENGTH);
              newOutput.close();
              return null;
            });
    new Thread(write).start();

    assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(mountPoints).allSatisfy(mountPoint -> assertThat(mountPoint).isEmptyDirectory());
    for (LocalNode node : nodes) {
      assertThat(node.isRunning()).as("%s is running", node).isTrue();
    }

    mountDisks(disk);
    write.get();
    killNodes();
    cluster.start();
    assertThat(newFile.verifyContent()).isEqualTo(BULK_LENGTH);
    assertFileContinues();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "data"})
  void openFileReturnsAfterAWrongAcceptance(String disk) throws IOException {
    killNodes();
    unmountDisks(disk);
    startAndAcceptNodes();
    assertThatThrownBy(() -> file.verifyContent(reader)).isInstanceOf(IOException.class);

    killNodes();
    mountDisks(disk);
    startAndAcceptNodes();
    assertFileContinues();
  }

  @Test
  void openFileReturnsAfterAStartWithoutAnyDisk() throws IOException {
    killNodes();
    unmountDisks("journal");
    unmountDisks("data");
    startAndAcceptNodes();
    assertThatThrownBy(() -> file.verifyContent(reader)).isInstanceOf(IOException.class);

    killNodes();
    mountDisks("journal");
    mountDisks("data");
    startAndAcceptNodes();
    assertFileContinues();
  }

  private void assertFileContinues() throws IOException {
    int flushedLength = BULK_LENGTH + RECORD_COUNT * RECORD_BYTES;
    assertThat(file.verifyContent()).isEqualTo(flushedLength);
    file.writeBytes(output, RECORD_BYTES);
    output.close();
    assertThat(file.verifyContent()).isEqualTo(flushedLength + RECORD_BYTES);
    file.awaitFullReplication();
  }

  /** The same change on all holders needs the flag, at least for the first of them. */
  private void startAndAcceptNodes() throws IOException {
    assertThatThrownBy(cluster::start).hasMessageContaining("Mount its disks");
    for (LocalNode node : nodes) {
      runner.expectSuccess("admin", "accept-directories", "--accept-data-loss", node.getAddress());
      cluster.awaitReady(node);
    }
  }

  private void killNodes() throws IOException {
    for (LocalNode node : nodes) {
      node.kill();
    }
  }

  private List<Path> unmountDisks(String disk) throws IOException {
    List<Path> mountPoints = new ArrayList<>();
    for (LocalNode node : nodes) {
      Path directory = getDirectory(node.getName(), disk);
      Files.move(directory, getDirectory(node.getName(), disk + "-unmounted"));
      mountPoints.add(Files.createDirectory(directory));
    }
    return mountPoints;
  }

  private void mountDisks(String disk) throws IOException {
    for (LocalNode node : nodes) {
      Path directory = getDirectory(node.getName(), disk);
      Directories.deleteRecursively(directory);
      Files.move(getDirectory(node.getName(), disk + "-unmounted"), directory);
    }
  }

  private static Path getDirectory(String nodeName, String disk) {
    return DISKS.resolve(nodeName).resolve(disk);
  }
}
