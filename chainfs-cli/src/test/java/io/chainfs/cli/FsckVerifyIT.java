package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FsckVerifyIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER =
      new ClusterFixture(3, 1, Map.of("storage.rewrite.delay", "10ms"));

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  @ParameterizedTest
  @ValueSource(strings = {"file", "directory", "trash"})
  void verifyNamesACorruptReplicaThatAPlainCheckMisses(String scope) throws IOException {
    String directory = "/verified-" + scope;
    LocalNode holder;
    byte[] content = scope.repeat(10_000).getBytes(StandardCharsets.UTF_8);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      try (var output = client.create(directory + "/file")) {
        output.write(content);
      }
      holder = CLUSTER.getNodeByAddress(client.getAdmin().listNodes().get(0).getAddress());
    }
    if (scope.equals("trash")) {
      runner.expectSuccess("rm", directory + "/file");
    }
    String checkedPath = scope.equals("file") ? directory + "/file" : directory;
    Path replica =
        await().until(() -> findReplicaFile(holder, content), Optional::isPresent).orElseThrow();
    assertThat(runner.runCommand("fsck", "--verify", checkedPath).output())
        .isEqualTo("1 files, 1 blocks: 0 missing, 0 corrupt, 0 under-replicated, 0 unverified\n");
    try (FileChannel channel = FileChannel.open(replica, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1), 20_000);
    }

    CommandRunner.Result plain = runner.runCommand("fsck", checkedPath);
    assertThat(plain.exitCode()).isZero();
    assertThat(plain.output()).contains("No content was read");
    CommandRunner.Result verified = runner.runCommand("fsck", "--verify", checkedPath);
    assertThat(verified.exitCode()).isOne();
    assertThat(verified.output())
        .contains(directory + "/file", "on %s is corrupt".formatted(holder.getAddress()))
        .contains("1 files, 1 blocks: 0 missing, 1 corrupt");
    // The start of a command must not count against the timeout of the repair.
    await()
        .ignoreException(NoSuchFileException.class)
        .until(() -> findReplicaFile(holder, content), Optional::isPresent);
    await().until(() -> runner.runCommand("fsck", "--verify", checkedPath).exitCode() == 0);
  }

  private static Optional<Path> findReplicaFile(LocalNode node, byte[] content) throws IOException {
    try (var paths = Files.list(node.getDataDirectory())) {
      for (Path path : paths.filter(file -> file.toString().endsWith(".sealed")).toList()) {
        if (Arrays.mismatch(Files.readAllBytes(path), content) == content.length) {
          return Optional.of(path);
        }
      }
    }
    return Optional.empty();
  }
}
