package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    runner.expectSuccess(
        "admin", "backup", backupDirectory, selectIdentity(issueAdmin("operator")));
    Path revoked = issueAdmin("former-operator");
    openAuthority().revokeCertificate(revoked.resolve(TlsContext.CERTIFICATE_FILE));
    // A client does not start with a list that revokes its own certificate.
    Files.deleteIfExists(revoked.resolve(TlsContext.REVOCATION_FILE));
    cluster.kill();
    Directories.deleteRecursively(member.getDataDirectory());
    Files.delete(getTlsDirectory(member).resolve(TlsContext.REVOCATION_FILE));

    ClusterRestore.restoreFirstMember(cluster, backupDirectory);
    cluster.start();

    runner.expectSuccess("ls", "/", selectIdentity(issueAdmin("operator")));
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
