package io.chainfs.cli.cluster;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.config.Settings;
import io.chainfs.protocol.Role;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The CA and the identities of a local cluster that uses TLS. */
record ClusterCertificates(Path clusterDirectory) {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

  Path getNodeDirectory(String nodeName) {
    return CertificateAuthority.getTlsDirectory(getAuthorityDirectory(), Role.NODE, nodeName);
  }

  Path getClientConfigurationFile() {
    return clusterDirectory.resolve("client.properties");
  }

  /** Creates the CA, an identity for each node, and an admin identity for clients. */
  void issueCertificates(List<LocalNode> nodes) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(getAuthorityDirectory(), VALIDITY);
    for (LocalNode node : nodes) {
      authority.issueCertificate(
          new CertificateRequest(Role.NODE, node.getName(), List.of(), HOSTS, VALIDITY));
    }
    Path adminDirectory =
        authority.issueCertificate(
            new CertificateRequest(Role.ADMIN, "admin", List.of(), List.of(), VALIDITY));
    Settings.of(Map.of(TransportSettings.TLS_DIRECTORY.key(), adminDirectory.toString()))
        .store(getClientConfigurationFile());
  }

  private Path getAuthorityDirectory() {
    return clusterDirectory.resolve("tls");
  }
}
