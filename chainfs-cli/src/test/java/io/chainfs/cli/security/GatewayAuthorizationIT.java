package io.chainfs.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GatewayAuthorizationIT extends SecureClusterTestBase {
  @Test
  void clusterChecksPermissionsOfGatewayClients() throws Exception {
    String directory = createDirectory(0750);
    writeFile(
        connectClient(Role.USER, "ingest", "logs"), directory + "/file", 0640, new byte[] {'x'});
    Path gatewayIdentity = issueGatewayCertificate("gateway");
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

  @Test
  void writerWithoutReadAccessResumes() throws Exception {
    String path = createDirectory(0750) + "/log";
    ChainFsClient owner = connectClient(Role.USER, "ingest", "logs");
    writeFile(owner, path, 0620, new byte[0]);
    HttpClient http =
        new TlsClients(issueCertificate(Role.USER, "appender", "logs")).createHttpClient();
    try (GatewayProcess gateway = startGateway("resume-gateway")) {
      String uri =
          "wss://%s/stream/v1%s?op=APPEND&writer=%s"
              .formatted(gateway.getAddress(), path, UUID.randomUUID());
      try (StreamClient writer = StreamClient.connect(http, uri)) {
        writer.sendRecord("one,two,");
        writer.awaitAck(8);
      }
      try (StreamClient writer = StreamClient.connect(http, uri + "&offset=4")) {
        writer.awaitAck(4);
        writer.sendRecord("two,three");
        writer.awaitAck(13);
      }
    }
    assertContent(owner, path, "one,two,three".getBytes(UTF_8));
  }

  @Test
  void writerWithoutReadAccessIsComparedOnlyWithItsOwnBytes() throws Exception {
    String path = createDirectory(0750) + "/log";
    ChainFsClient owner = connectClient(Role.USER, "ingest", "logs");
    writeFile(owner, path, 0620, "old,".getBytes(UTF_8));
    HttpClient http =
        new TlsClients(issueCertificate(Role.USER, "resender", "logs")).createHttpClient();
    try (GatewayProcess gateway = startGateway("comparing-gateway")) {
      String uri =
          "wss://%s/stream/v1%s?op=APPEND&writer=%s"
              .formatted(gateway.getAddress(), path, UUID.randomUUID());
      try (StreamClient writer = StreamClient.connect(http, uri)) {
        writer.sendRecord("one,");
        writer.awaitAck(8);
      }
      try (StreamClient writer = StreamClient.connect(http, uri + "&offset=4")) {
        writer.awaitAck(4);
        writer.sendRecord("two,");
        writer.expectError("INVALID_ARGUMENT");
      }
      // A right and a wrong guess of the earlier content get the same answer.
      for (String guess : List.of("old,", "new,")) {
        try (StreamClient writer = StreamClient.connect(http, uri + "&offset=0")) {
          writer.awaitAck(0);
          writer.sendRecord(guess);
          writer.expectError("PERMISSION_DENIED");
        }
      }
    }
    assertContent(owner, path, "old,one,".getBytes(UTF_8));
  }

  @Test
  void gatewayAuditsItsOwnDenials() throws Exception {
    TlsClients user = new TlsClients(issueCertificate(Role.USER, "impersonator"));
    try (GatewayProcess gateway = startGateway("audit-gateway")) {
      user.fetchPage(gateway.getAddress(), "/webhdfs/v1/file?op=OPEN&doas=ingest");
      user.fetchPage(
          gateway.getAddress(),
          "/webhdfs/v1" + createDirectory(0700) + "?op=CHECKACCESS&fsaction=r--");

      await()
          .untilAsserted(
              () ->
                  assertThat(
                          gateway
                              .readLog()
                              .lines()
                              .filter(line -> line.contains("PERMISSION_DENIED")))
                      .hasSize(2)
                      .allMatch(line -> line.contains("\"user\":\"impersonator\"")));
    }
  }

  @Test
  void usageIncludesOpenFileInPrivateDirectory() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest", "logs");
    owner.createDirectories(directory + "/private", 0700);
    try (OutputStream log = owner.create(directory + "/private/log")) {
      log.write(new byte[6]);
      log.flush();

      assertThat(
              connectClient(Role.USER, "monitor").getUsage(directory, LengthMode.FLUSHED).length())
          .isEqualTo(6);
    }
  }

  @Test
  void usageIsNotDeniedWhileAPrivateFileIsUnavailable() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest", "logs");
    owner.createDirectories(directory + "/private", 0700);
    writeFile(owner, directory + "/private/closed", 0600, new byte[5]);
    OutputStream log = owner.create(directory + "/private/log");
    log.write(1);
    log.flush();
    for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.STORAGE)) {
      node.kill();
    }

    try (ChainFsClient monitor =
        ChainFsClient.connect(
            CLUSTER.getUri(),
            Map.of(
                "tls.directory",
                issueCertificate(Role.USER, "monitor").toString(),
                "client.read.timeout",
                "3s"))) {
      assertThatThrownBy(() -> monitor.getUsage(directory, LengthMode.FLUSHED))
          .isInstanceOf(UnavailableException.class);
    }
    assertThat(
            new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()))
                .expectSuccess(
                    "du",
                    "-s",
                    directory,
                    "--set",
                    "tls.directory=" + issueCertificate(Role.USER, "shell")))
        .startsWith(">=5 ");
  }

  private static GatewayProcess startGateway(String name) throws IOException {
    return new GatewayProcess(
        CLUSTER.getUri(), "--set", "tls.directory=" + issueGatewayCertificate(name));
  }

  private static Path issueGatewayCertificate(String name) throws IOException {
    return openAuthority()
        .issueCertificate(
            new CertificateRequest(Role.NODE, name, List.of(), List.of("127.0.0.1"), VALIDITY));
  }

  private static void assertDelegationDenied(Path identity, String subject) throws IOException {
    Map<String, String> settings =
        Map.of("tls.directory", identity.toString(), "security.delegated.subject", subject);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri(), settings)) {
      assertDenied("cannot act as", () -> client.getStatus("/"));
    }
  }
}
