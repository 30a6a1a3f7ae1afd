package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StaleRevocationListIT extends SecureClusterTestBase {
  private final LocalCluster cluster = CLUSTER.getCluster();

  @Test
  void olderOrAbsentListUndoesNoRevocationEvenAfterARestart() throws Exception {
    ChainFsAdmin admin = connectClient(Role.ADMIN, "operator").getAdmin();
    String olderList =
        Files.readString(getAuthorityDirectory().resolve(TlsContext.REVOCATION_FILE));
    Path revoked = issueCertificate(Role.ADMIN, "former-operator");
    FileTime revocationTime = FileTime.from(Instant.now());
    openAuthority().revokeCertificate(revoked.resolve(TlsContext.CERTIFICATE_FILE));
    for (LocalNode server : cluster.getNodes()) {
      assertRevoked(admin, revoked, server);
    }

    for (LocalNode server : cluster.getNodes()) {
      Files.writeString(getListFile(server), olderList);
      assertRevoked(admin, revoked, server);
      Files.delete(getListFile(server));
      assertRevoked(admin, revoked, server);
    }

    // A member that restarts without the file can learn the revocation only from the log.
    LocalNode member =
        cluster.getNode(getLeader().getName().endsWith("0") ? "metadata-1" : "metadata-0");
    member.kill();
    deleteKnownRevocations(member);
    cluster.startNode(member);
    cluster.awaitReady(member);
    awaitRevocation(admin, revoked, member);
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> hasSnapshotSince(member, revocationTime));
    cluster.kill();
    deleteKnownRevocations(member);
    // Without a quorum, it replays no entry.
    cluster.startNode(member);
    awaitRevocation(admin, revoked, member);
    cluster.kill();
    for (LocalNode server : cluster.getNodes()) {
      deleteKnownRevocations(server);
    }
    cluster.start();
    for (LocalNode server : cluster.getNodes()) {
      awaitRevocation(admin, revoked, server);
    }
  }

  private static boolean hasSnapshotSince(LocalNode member, FileTime time) throws IOException {
    try (Stream<Path> snapshots =
        Files.find(
            member.getDataDirectory(),
            3,
            (path, attributes) ->
                path.toString().matches(".*/snapshots/\\d+_\\d+")
                    && attributes.lastModifiedTime().compareTo(time) > 0)) {
      return snapshots.findAny().isPresent();
    }
  }

  private static void deleteKnownRevocations(LocalNode server) throws IOException {
    Files.deleteIfExists(getListFile(server).resolveSibling(TlsContext.KNOWN_REVOCATIONS_FILE));
  }

  private static Path getListFile(LocalNode server) {
    return Path.of(server.getSettings().get(TransportSettings.TLS_DIRECTORY))
        .resolve(TlsContext.REVOCATION_FILE);
  }

  private static void awaitRevocation(ChainFsAdmin admin, Path revoked, LocalNode server) {
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .untilAsserted(() -> assertRevoked(admin, revoked, server));
  }

  private static void assertRevoked(ChainFsAdmin admin, Path revoked, LocalNode server)
      throws IOException {
    assertThat(
            admin
                .callServer(
                    server.getAddress(),
                    AdminMethods.RELOAD,
                    Empty.getDefaultInstance(),
                    CALL_TIMEOUT)
                .getRevokedCertificateCount())
        .as("the revocations of %s", server)
        .isOne();
    assertThatThrownBy(() -> new TlsClients(revoked).fetchPage(server.getHttpAddress(), "/health"))
        .isInstanceOf(IOException.class);
  }
}
