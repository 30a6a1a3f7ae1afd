package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GatewayAuthorizationIT extends SecureClusterTestBase {
  @Test
  void clusterChecksPermissionsOfGatewayClients() throws Exception {
    String directory = createDirectory(0750);
    writeFile(
        connectClient(Role.USER, "ingest", "logs"), directory + "/file", 0640, new byte[] {'x'});
    Path gatewayIdentity =
        openAuthority()
            .issueCertificate(
                new CertificateRequest(
                    Role.NODE, "gateway", List.of(), List.of("127.0.0.1"), VALIDITY));
    TlsClients owner = new TlsClients(getAuthorityDirectory().resolve("user/ingest"));
    TlsClients member = new TlsClients(issueCertificate(Role.USER, "analyst", "other", "logs"));
    TlsClients outsider = new TlsClients(issueCertificate(Role.USER, "outsider"));
    String open = "/webhdfs/v1" + directory + "/file?op=OPEN&user.name=ingest";

    try (GatewayProcess gateway =
        new GatewayProcess(CLUSTER.getUri(), "--set", "tls.directory=" + gatewayIdentity)) {
      String address = gateway.getAddress();
      assertThat(member.fetchPage(address, open).body()).isEqualTo("x");
      assertThat(outsider.fetchPage(address, open).body())
          .contains("AccessControlException", "user=outsider");
      assertThatThrownBy(
              () -> new TlsClients(gatewayIdentity, Optional.empty()).fetchPage(address, open))
          .isInstanceOf(IOException.class);

      String check = "/webhdfs/v1" + directory + "/file?op=CHECKACCESS&fsaction=";
      assertThat(member.fetchPage(address, check + "r--").statusCode()).isEqualTo(200);
      assertThat(member.fetchPage(address, check + "rw-").statusCode()).isEqualTo(403);
      assertThat(owner.fetchPage(address, check + "rw-").statusCode()).isEqualTo(200);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> member.fetchPage(address, "/ready").statusCode() == 200);

      String append = "wss://" + address + "/stream/v1" + directory + "/log?op=APPEND";
      try (StreamClient writer = StreamClient.connect(member.createHttpClient(), append)) {
        writer.expectError("PERMISSION_DENIED");
      }
      try (StreamClient writer = StreamClient.connect(owner.createHttpClient(), append)) {
        writer.sendRecord("record");
        writer.awaitAck(6);
      }
      assertThat(
              member.fetchPage(address, "/webhdfs/v1" + directory + "/log?op=GETFILESTATUS").body())
          .contains("\"owner\":\"ingest\"");
    }
  }

  @Test
  void delegationCannotRaisePrivileges() throws IOException {
    Path user = issueCertificate(Role.USER, "delegator");
    assertDelegationDenied(user, "CN=ingest,OU=user");
    assertDelegationDenied(issueCertificate(Role.ADMIN, "delegator"), "CN=storage-0,OU=node");
    assertThat(
            new CommandRunner(Map.of())
                .expectError(
                    2, "gateway", "--uri", CLUSTER.getUri(), "--set", "tls.directory=" + user))
        .contains("node certificate");
  }

  private static void assertDelegationDenied(Path identity, String subject) throws IOException {
    Map<String, String> settings =
        Map.of("tls.directory", identity.toString(), "security.delegated.subject", subject);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri(), settings)) {
      assertDenied("cannot act as", () -> client.getStatus("/"));
    }
  }
}
