package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.Role;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster with mutual TLS for each test class, and identities under its CA. */
@Timeout(180)
abstract class SecureClusterTestBase {
  static final Duration VALIDITY = Duration.ofDays(1);
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(4, 3, Map.of(), /* tls= */ true);

  private final List<ChainFsClient> clients = new ArrayList<>();

  @AfterEach
  void closeClients() {
    clients.forEach(ChainFsClient::close);
  }

  static CertificateAuthority openAuthority() throws IOException {
    return CertificateAuthority.open(getAuthorityDirectory());
  }

  static Path getAuthorityDirectory() {
    return CLUSTER.getCluster().getDirectory().resolve("tls");
  }

  static Path issueCertificate(Role role, String name, String... groups) throws IOException {
    return openAuthority()
        .issueCertificate(new CertificateRequest(role, name, List.of(groups), List.of(), VALIDITY));
  }

  static LocalNode getLeader() throws IOException {
    return CLUSTER.getCluster().findLeader().orElseThrow();
  }

  static String getRaftAddress(LocalNode member) throws IOException {
    InetSocketAddress address = Addresses.parse(member.getAddress());
    return address.getHostString() + ":" + (address.getPort() + 1);
  }

  static void assertDenied(String expectedMessage, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedMessage)
        .isInstanceOf(PermissionDeniedException.class);
  }

  ChainFsClient connectClient(Role role, String name, String... groups) throws IOException {
    return connectClient(issueCertificate(role, name, groups).toString());
  }

  ChainFsClient connectClient(String tlsDirectory) throws IOException {
    ChainFsClient client =
        ChainFsClient.connect(CLUSTER.getUri(), Map.of("tls.directory", tlsDirectory));
    clients.add(client);
    return client;
  }

  /**
   * Creates a directory with a unique name, the owner {@code ingest} and the group {@code logs}.
   */
  String createDirectory(int mode) throws IOException {
    String path = "/" + UUID.randomUUID();
    ChainFsClient admin = connectClient(Role.ADMIN, "operator");
    admin.createDirectories(path, mode);
    admin.setOwner(path, "ingest", "logs");
    return path;
  }

  static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }

  static void writeFile(ChainFsClient client, String path, int mode, byte[] content)
      throws IOException {
    try (OutputStream output = client.create(path, CreateOptions.DEFAULT.withMode(mode))) {
      output.write(content);
    }
  }

  static void assertContent(ChainFsClient client, String path, byte[] expected) throws IOException {
    try (InputStream input = client.open(path)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected))
          .as("first differing offset in %s", path)
          .isEqualTo(-1);
    }
  }
}
