package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class SnapshotAuthorizationIT extends SecureClusterTestBase {
  @Test
  void usersReadSnapshotsButOnlyAdministratorsManageThem() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient other = connectClient(Role.USER, "other");
    byte[] content = createContent(1);
    String saved;
    try (ChainFsOutputStream log =
        owner.create(directory + "/log", CreateOptions.DEFAULT.withMode(0600))) {
      log.write(content);
      log.flush();
      saved =
          connectClient(Role.ADMIN, "operator").getSnapshots().create(directory, "first") + "/log";
      try (InputStream input = owner.open(saved)) {
        assertThat(input.readAllBytes()).isEqualTo(content);
      }
    }
    owner.setMode(directory + "/log", 0644);
    assertDenied("other", () -> other.open(saved));

    ChainFsSnapshots snapshots = owner.getSnapshots();
    assertThat(snapshots.list(directory)).hasSize(1);
    assertThatThrownBy(() -> snapshots.create(directory, "second"))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> snapshots.delete(directory, "first"))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> snapshots.setSchedule(directory, null))
        .isInstanceOf(PermissionDeniedException.class);
  }
}
