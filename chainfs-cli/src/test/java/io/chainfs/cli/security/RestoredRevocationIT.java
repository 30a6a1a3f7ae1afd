package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.faults.ClusterRestore;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.protocol.Role;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The only member is restored from an older backup, and has lost its {@code crl.pem}. */
@Timeout(300)
class RestoredRevocationIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of(), /* tls= */ true);

  private final LocalCluster cluster = CLUSTER.getCluster();
  private final LocalNode member = cluster.getNode("metadata-0");
  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  @TempDir Path temporaryDirectory;

  @Test
  void restoreKeepsTheRevocationsThatOnlyStorageNodesKnow() throws IOException {
    Path backupDirectory = temporaryDirectory.resolve("backup");
    Path operator = issueAdmin("operator");
    runner.expectSuccess("admin", "backup", backupDirectory, selectIdentity(operator));
    Path revoked = issueAdmin("former-operator");
    openAuthority().revokeCertificate(revoked.resolve(TlsContext.CERTIFICATE_FILE));
    // A client does not start with a list that revokes its own certificate.
    Files.deleteIfExists(revoked.resolve(TlsContext.REVOCATION_FILE));
    cluster.kill();
    assertRestoreKeepsRevocation(backupDirectory, operator, revoked);
  }

  @Test
  void restoreKeepsARevocationThatOnlyTheListOfTheMemberHad() throws Exception {
    Path backupDirectory = temporaryDirectory.resolve("backup");
    Path operator = issueAdmin("first-operator");
    runner.expectSuccess("admin", "backup", backupDirectory, selectIdentity(operator));
    Path revoked = issueAdmin("second-operator");
    Files.deleteIfExists(revoked.resolve(TlsContext.REVOCATION_FILE));
    // The CA installs its list in every directory that it has issued, so a copy of it revokes.
    Path authorityDirectory = temporaryDirectory.resolve("ca");
    Path originalDirectory = cluster.getDirectory().resolve("tls");
    Files.createDirectory(authorityDirectory);
    try (Stream<Path> paths = Files.list(originalDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.copy(file, authorityDirectory.resolve(file.getFileName()));
      }
    }
    Path certificateFile = revoked.resolve(TlsContext.CERTIFICATE_FILE);
    String serialNumber;
    try (InputStream input = Files.newInputStream(certificateFile)) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      serialNumber = certificate.getSerialNumber().toString(16);
    }
    Files.copy(
        CertificateAuthority.open(authorityDirectory).revokeCertificate(certificateFile),
        getTlsDirectory(member).resolve(TlsContext.REVOCATION_FILE),
        StandardCopyOption.REPLACE_EXISTING);
    for (LocalNode server : cluster.getNodes()) {
      Path knownFile = getTlsDirectory(server).resolve(TlsContext.KNOWN_REVOCATIONS_FILE);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> Files.readString(knownFile).contains(serialNumber));
    }
    cluster.kill();
    assertRestoreKeepsRevocation(backupDirectory, operator, revoked);
  }

  private void assertRestoreKeepsRevocation(Path backupDirectory, Path operator, Path revoked)
      throws IOException {
    Directories.deleteRecursively(member.getDataDirectory());
    Files.delete(getTlsDirectory(member).resolve(TlsContext.REVOCATION_FILE));
    Files.deleteIfExists(getTlsDirectory(member).resolve(TlsContext.KNOWN_REVOCATIONS_FILE));

    ClusterRestore.restoreFirstMember(cluster, backupDirectory);
    cluster.start();

    runner.expectSuccess("ls", "/", selectIdentity(operator));
    assertThat(
            runner
                .runCommand("ls", "/", selectIdentity(revoked), "--set=client.metadata.timeout=5s")
                .exitCode())
        .as("the exit status of a revoked user")
        .isOne();
  }

  private CertificateAuthority openAuthority() throws IOException {
    return CertificateAuthority.open(cluster.getDirectory().resolve("tls"));
  }

  private Path issueAdmin(String name) throws IOException {
    return openAuthority()
        .issueCertificate(
            new CertificateRequest(Role.ADMIN, name, List.of(), List.of(), Duration.ofDays(1)));
  }

  private static String selectIdentity(Path tlsDirectory) {
    return "--set=tls.directory=" + tlsDirectory;
  }

  private static Path getTlsDirectory(LocalNode server) throws IOException {
    return Path.of(server.getSettings().get(TransportSettings.TLS_DIRECTORY));
  }
}
