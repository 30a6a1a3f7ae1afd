package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.FileStatus;
import io.chainfs.client.RetentionPolicy;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.Empty;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who reaches a file by its ID, below a directory that only its owner can list. */
class FileHandleIT extends SecureClusterTestBase {
  private static final byte[] CONTENT = createContent(1000);
  private static final String DENIAL = "cannot list a directory above the file";

  private ChainFsClient owner;
  private ChainFsClient other;
  private String directory;
  private String path;
  private long fileId;

  @BeforeEach
  void createFile() throws IOException {
    owner = connectClient(Role.USER, "ingest");
    other = connectClient(Role.USER, "guest");
    directory = createDirectory(0711);
    path = directory + "/secret";
    writeFile(owner, path, 0644, CONTENT);
    fileId = owner.getStatus(path).fileId();
  }

  @Test
  void idAloneReachesOnlyOwnFiles() throws IOException {
    connectClient(Role.ADMIN, "operator").getSnapshots().create(directory, "saved");
    long savedId = owner.getStatus(directory + "/.snapshot/saved/secret").fileId();
    owner.setMode(directory, 0311);

    for (long id : List.of(fileId, savedId)) {
      assertDenied(DENIAL, () -> other.open(id));
      assertDenied(DENIAL, () -> other.open(new FileHandle(id, directory + "/guess")));
      owner.open(id).close();
    }
    other.open(new FileHandle(fileId, path)).close();
    assertThat(other.getBlockLocations(List.of(other.getStatus(path))).get(0)).hasSize(1);
  }

  @Test
  void usageReportsTheRetentionRuleOfAnUnlistableAncestor() throws IOException {
    connectClient(Role.ADMIN, "operator")
        .setRetention(directory, new RetentionPolicy(Duration.ofDays(7), false));
    owner.createDirectories(directory + "/team/logs", 0755);
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

    assertThat(
            runner.expectSuccess(
                "retention",
                "get",
                directory + "/team/logs",
                "--set",
                "tls.directory=" + issueCertificate(Role.USER, "reader")))
        .contains("7d", directory + "\n");
  }

  @Test
  void knownAncestorReachesItsListableSubtree() throws IOException {
    owner.createDirectories(directory + "/public", 0755);
    try (OutputStream log = owner.create(directory + "/public/log")) {
      log.write(CONTENT);
      log.flush();
      FileStatus listed = other.listDirectory(directory + "/public").get(0);

      assertThat(listed.length()).isEqualTo(CONTENT.length);
      assertThat(other.getStatus(listed.path()).length()).isEqualTo(CONTENT.length);
      assertDenied(DENIAL, () -> other.open(listed.fileId()));
      try (ChainFsInputStream input =
          other.open(new FileHandle(listed.fileId(), directory + "/public"))) {
        assertThat(input.getPath()).isEqualTo(listed.path());
      }
    }
  }

  @Test
  void streamOutlastsRenameAndKeyRotationsButServesOnlyItsUser() throws IOException {
    ChainFsClient admin = connectClient(Role.ADMIN, "operator");
    try (ChainFsInputStream input = other.open(path)) {
      owner.rename(path, directory + "/renamed");
      for (int rotation = 0; rotation < 2; rotation++) {
        admin.getAdmin().callLeader(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance());
        assertThat(input.refreshLength()).isEqualTo(CONTENT.length);
      }

      assertThat(input.readAllBytes()).isEqualTo(CONTENT);
      assertDenied(DENIAL, () -> connectClient(Role.USER, "third").open(input.getHandle()));
    }
  }

  @Test
  void onlyAnEarlierStreamWithTrashAccessReadsTheTrash() throws IOException {
    FileHandle unsigned = new FileHandle(fileId, path).withTrashAccess();
    try (ChainFsInputStream input = other.open(unsigned);
        ChainFsInputStream follower = other.open(path)) {
      try (OutputStream log = owner.append(path)) {
        log.write(CONTENT);
      }
      owner.getTrash().delete(path, /* recursive= */ false);

      assertThat(input.refreshLength()).isEqualTo(2L * CONTENT.length);
      assertThat(input.readAllBytes()).hasSize(2 * CONTENT.length).endsWith(CONTENT);
      other.open(input.getHandle()).close();
      assertThatThrownBy(follower::refreshLength).isInstanceOf(PathNotFoundException.class);
      assertThatThrownBy(() -> owner.open(unsigned)).isInstanceOf(PathNotFoundException.class);
      assertThatThrownBy(() -> owner.open(input.getHandle()))
          .isInstanceOf(PathNotFoundException.class);
      owner.getTrash().purge(path);
      assertThatThrownBy(input::refreshLength).isInstanceOf(PathNotFoundException.class);
    }
  }
}
