package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.config.Settings;
import io.chainfs.protocol.Role;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.LoopbackFixture;
import io.chainfs.transport.netty.TlsContext;
import io.chainfs.transport.rpc.RpcServer;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who may connect, and that the data path works for those who may. */
class AuthenticationIT extends SecureClusterTestBase {
  @TempDir private static Path foreignAuthorityDirectory;
  private static Path foreignNodeDirectory;

  enum Listener {
    METADATA_RPC,
    RAFT,
    METADATA_HTTP,
    STORAGE,
    STORAGE_HTTP;

    String getAddress() throws IOException {
      LocalNode member = CLUSTER.getCluster().getNode("metadata-0");
      LocalNode storageNode = CLUSTER.getCluster().getNode("storage-0");
      return switch (this) {
        case METADATA_RPC -> member.getAddress();
        case RAFT -> getRaftAddress(member);
        case METADATA_HTTP -> member.getHttpAddress();
        case STORAGE -> storageNode.getAddress();
        case STORAGE_HTTP -> storageNode.getHttpAddress();
      };
    }
  }

  /** This identity trusts the cluster's CA, so that a refusal can only come from the server. */
  @BeforeAll
  static void issueForeignCertificate() throws IOException {
    foreignNodeDirectory =
        CertificateAuthority.create(foreignAuthorityDirectory, VALIDITY)
            .issueCertificate(
                new CertificateRequest(Role.NODE, "foreign", List.of(), List.of(), VALIDITY));
    Files.copy(
        getAuthorityDirectory().resolve(TlsContext.CA_FILE),
        foreignNodeDirectory.resolve(TlsContext.CA_FILE),
        StandardCopyOption.REPLACE_EXISTING);
  }

  @ParameterizedTest
  @EnumSource
  void plaintextClientIsRefused(Listener listener) throws IOException {
    ChainFsAdmin client = connectClient("").getAdmin();

    assertThatThrownBy(() -> client.getMemberStatus(listener.getAddress(), CALL_TIMEOUT))
        .hasMessageContaining("TLS");
  }

  @ParameterizedTest
  @EnumSource
  void clientWithoutCertificateIsRefused(Listener listener) throws IOException {
    TlsClients anonymous = new TlsClients(getAuthorityDirectory(), Optional.empty());

    try (Socket socket = anonymous.openSocket(listener.getAddress())) {
      FramePeer.assertClosedByServer(() -> socket.getInputStream().read());
    }
  }

  @ParameterizedTest
  @EnumSource
  void certificateOfAnotherAuthorityIsRefused(Listener listener) throws IOException {
    ChainFsAdmin client = connectClient(foreignNodeDirectory.toString()).getAdmin();

    assertThatThrownBy(() -> client.getMemberStatus(listener.getAddress(), CALL_TIMEOUT))
        .hasMessageContaining("TLS failed");
  }

  @Test
  void expiredCertificateIsRefusedAtBothEnds() throws IOException {
    Path expired =
        openAuthority()
            .issueCertificate(
                new CertificateRequest(
                    Role.USER, "expired", List.of(), List.of(), Duration.ofMinutes(-1)));

    assertThatThrownBy(() -> connectClient(expired.toString()))
        .hasMessageContaining("certificate.pem expired at");
    try (Socket socket = new TlsClients(expired).openSocket(Listener.STORAGE.getAddress())) {
      FramePeer.assertClosedByServer(() -> socket.getInputStream().read());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"USER", "ADMIN"})
  void clientRefusesServerWithoutNodeCertificateAndUsesAnotherMember(Role role) throws IOException {
    Settings settings =
        Settings.of(Map.of("tls.directory", issueCertificate(role, "server").toString()));
    ChainFsAdmin client = connectClient(Role.USER, "ingest").getAdmin();
    try (LoopbackFixture fixture = new LoopbackFixture("auto")) {
      String address = LoopbackFixture.findFreeAddress();
      Network network = fixture.getTransport().createNetwork(settings);
      network.listen(address, new RpcServer(network.getEventLoop())::accept);

      assertThatThrownBy(() -> client.getMemberStatus(address, CALL_TIMEOUT))
          .hasMessageContaining("TLS failed");
      String uri = "chainfs://" + address + "," + CLUSTER.getUri().getAuthority();
      try (ChainFsClient redundantClient = ChainFsClient.connect(uri, settings.asMap())) {
        assertThat(redundantClient.getStatus("/").directory()).isTrue();
      }
    }
  }

  @Test
  void writesSurviveKilledChainMemberAndLeader() throws IOException {
    String path = createDirectory(0755) + "/stream";
    ChainFsClient client = connectClient(Role.USER, "ingest");
    byte[] content = createContent(40 << 20);
    int prefixBytes = 3 << 20;

    try (OutputStream output = client.create(path)) {
      output.write(content, 0, prefixBytes);
      output.flush();
      String middleAddress = client.getBlockLocations(path).get(0).addresses().get(1);
      CLUSTER.getNodeByAddress(middleAddress).kill();
      getLeader().kill();
      output.write(content, prefixBytes, content.length - prefixBytes);
      output.flush();
      assertThat(client.getBlockLocations(path).get(0).addresses())
          .hasSize(3)
          .doesNotContain(middleAddress);
    }

    assertContent(client, path, content);
  }

  @Test
  void leaseRecoveryKeepsFlushedBytesAndFencesTheWriter() throws IOException {
    String path = createDirectory(0755) + "/log";
    byte[] content = createContent(1000);
    OutputStream output = connectClient(Role.USER, "ingest").create(path);
    output.write(content);
    output.flush();
    ChainFsClient successor = connectClient(Role.USER, "ingest");
    assertContent(successor, path, content);

    successor.recoverLease(path);

    assertThatThrownBy(
            () -> {
              output.write(content);
              output.flush();
            })
        .isInstanceOf(LeaseLostException.class);
    assertContent(successor, path, content);
  }

  @Test
  void commandsUseTheGeneratedClientConfiguration() throws IOException {
    Path directory = CLUSTER.getCluster().getDirectory();
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    String configuration =
        runner.expectJson("cluster", "status", "-d", directory).get("client_config").asText();

    runner.expectSuccess("mkdir", "/from-cli", "--config", configuration);

    assertThat(runner.expectError(1, "ls", "/")).contains("TLS");
    assertThat(runner.expectError(1, "ls", "/", "--set=tls.directory=" + foreignNodeDirectory))
        .contains("TLS failed");
  }

  @Test
  void boringSslIsAvailable() {
    assertThat(OpenSsl.versionString()).isEqualTo("BoringSSL");
  }
}
