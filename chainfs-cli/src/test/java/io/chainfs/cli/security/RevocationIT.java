package io.chainfs.cli.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.config.Settings;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ReloadResponse;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.PortReservations;
import io.chainfs.transport.netty.TlsContext;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revocation and expiry on every listener and client, also for open and resumed sessions. */
class RevocationIT extends SecureClusterTestBase {
  private static final String STATUS_PATH = "/webhdfs/v1/?op=GETFILESTATUS";

  @TempDir private Path temporaryDirectory;

  @Test
  void clusterRefusesARevokedGatewayUserBeforeTheGatewayHasTheList() throws Exception {
    String path = createDirectory(0777) + "/file";
    writeFile(connectClient(Role.USER, "ingest"), path, 0644, new byte[] {'x'});
    Path user = issueCertificate(Role.USER, "former-reader");
    TlsClients clients = new TlsClients(user);
    String open = "/webhdfs/v1" + path + "?op=OPEN";
    try (GatewayProcess gateway = startGateway(copyDirectory(issueGatewayCertificate()))) {
      assertThat(clients.fetchPage(gateway.getAddress(), open).body()).isEqualTo("x");

      revokeCertificate(user);
      reloadServers();

      assertThat(clients.fetchPage(gateway.getAddress(), open).body()).contains("is revoked");
      TlsClients reissued = new TlsClients(issueCertificate(Role.USER, "former-reader"));
      assertThat(reissued.fetchPage(gateway.getAddress(), open).body()).isEqualTo("x");
    }
  }

  @Test
  void runningJvmUsesARenewedUserCertificate() throws Exception {
    String path = createDirectory(0770);
    String directory = issueCertificate(Role.USER, "renewed").toString();
    assertDenied("access", () -> connectClient(directory).listDirectory(path));

    issueCertificate(Role.USER, "renewed", "logs");

    await()
        .atMost(CALL_TIMEOUT)
        .ignoreException(PermissionDeniedException.class)
        .until(() -> connectClient(directory).listDirectory(path).isEmpty());
  }

  @Test
  void busyClientUsesItsRenewedGroupsAndKeepsItsStreams() throws Exception {
    String path = createDirectory(0770);
    ChainFsClient client = connectClient(issueCertificate(Role.USER, "busy", "logs").toString());
    try (OutputStream output = client.create(path + "/log")) {
      output.write(1);
      output.flush();

      issueCertificate(Role.USER, "busy", "staff");

      await()
          .atMost(CALL_TIMEOUT)
          .untilAsserted(() -> assertDenied("access", () -> client.listDirectory(path)));
      output.write(2);
    }
    try (InputStream input = connectClient(Role.ADMIN, "operator").open(path + "/log")) {
      assertThat(input.readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void gatewayClosesTheConnectionsOfARevokedUser() throws Exception {
    String directory = createDirectory(0777);
    Path user = issueCertificate(Role.USER, "former-writer");
    TlsClients clients = new TlsClients(user);
    TlsClients others = new TlsClients(issueCertificate(Role.USER, "writer"));
    try (GatewayProcess gateway = startGateway(issueGatewayCertificate());
        StreamClient revokedWriter = openStream(clients, gateway, directory + "/revoked");
        StreamClient otherWriter = openStream(others, gateway, directory + "/other");
        Socket socket = completeHandshake(clients, gateway.getAddress())) {
      revokeCertificate(user);

      assertClosedByPeer(socket);
      await().until(revokedWriter::isClosed);
      assertThatThrownBy(() -> clients.fetchPage(gateway.getAddress(), STATUS_PATH))
          .isInstanceOf(IOException.class);
      otherWriter.sendRecord("record");
      otherWriter.awaitAck(12);
    }
  }

  @Test
  void expiryEndsOpenAndResumedSessionsOnEveryListener() throws Exception {
    String directory = createDirectory(0777);
    LocalNode node = CLUSTER.getCluster().getNode("storage-0");
    LocalNode leader = getLeader();
    try (GatewayProcess gateway = startGateway(issueGatewayCertificate())) {
      // Loads the classes of both sides before the certificate's validity starts.
      openStream(new TlsClients(issueCertificate(Role.USER, "writer")), gateway, directory + "/a")
          .close();
      Duration validity = Duration.ofSeconds(12);
      Path identity =
          openAuthority()
              .issueCertificate(
                  new CertificateRequest(Role.NODE, "expiring", List.of(), List.of(), validity));
      Instant expiry = Instant.now().plus(validity);
      TlsClients clients = new TlsClients(identity);
      List<String> httpAddresses =
          List.of(gateway.getAddress(), node.getHttpAddress(), leader.getHttpAddress());
      List<Socket> sockets = new ArrayList<>();
      for (String address : httpAddresses) {
        assertThat(readResponse(clients, address)).startsWith("HTTP/1.1");
        sockets.add(completeHandshake(clients, address));
      }
      for (String address :
          List.of(node.getAddress(), leader.getAddress(), getRaftAddress(leader))) {
        sockets.add(completeHandshake(clients, address));
      }
      try (StreamClient writer = openStream(clients, gateway, directory + "/b")) {
        for (Socket socket : sockets) {
          try (socket) {
            assertClosedByPeer(socket);
          }
        }
        await().until(writer::isClosed);
      }
      await().until(() -> Instant.now().isAfter(expiry));

      for (String address : httpAddresses) {
        assertThat(readResponse(clients, address)).as("response of %s", address).isEmpty();
      }
    }
  }

  @Test
  void clientsOfARunningJvmRefuseARevokedServer() throws Exception {
    LocalNode node = CLUSTER.getCluster().getNode("storage-3");
    Path operator = copyDirectory(issueCertificate(Role.ADMIN, "auditor"));
    ChainFsAdmin oldClient = connectClient(operator.toString()).getAdmin();
    reloadServer(oldClient, node);
    Path revocationFile = revokeCertificate(getAuthorityDirectory().resolve("node/storage-3"));
    try {
      Files.copy(
          revocationFile,
          operator.resolve(TlsContext.REVOCATION_FILE),
          StandardCopyOption.REPLACE_EXISTING);

      for (ChainFsAdmin admin : List.of(connectClient(operator.toString()).getAdmin(), oldClient)) {
        assertThatThrownBy(() -> reloadServer(admin, node))
            .isInstanceOf(UnavailableException.class);
      }
    } finally {
      openAuthority()
          .issueCertificate(
              new CertificateRequest(
                  Role.NODE, node.getName(), List.of(), List.of("127.0.0.1"), VALIDITY));
    }
    await().ignoreExceptions().untilAsserted(() -> reloadServer(oldClient, node));
  }

  @Test
  void restartedClientWithoutTheListRefusesARevokedServer() throws Exception {
    Path identity =
        openAuthority()
            .issueCertificate(
                new CertificateRequest(
                    Role.NODE, "former-node", List.of(), List.of("127.0.0.1"), VALIDITY));
    Settings settings = Settings.of(Map.of("tls.directory", copyDirectory(identity).toString()));
    Path operator = issueCertificate(Role.ADMIN, "inspector");
    revokeCertificate(identity);
    try (PortReservations ports = new PortReservations();
        NettyTransport transport = NettyTransport.create("former-node", 1, settings, error -> {})) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      Network network = transport.createNetwork(settings);
      RpcServer server = new RpcServer(network.getEventLoop());
      server.register(
          AdminMethods.RELOAD,
          (peer, request) ->
              CompletableFuture.completedFuture(ReloadResponse.getDefaultInstance()));
      network.listen(address, server::accept);
      CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
      Object[] arguments = {"admin", "reload", address, "--set=tls.directory=" + operator};
      assertThat(runner.runCommand(arguments).exitCode()).isOne();

      Files.delete(operator.resolve(TlsContext.REVOCATION_FILE));

      assertThat(runner.runCommand(arguments).exitCode())
          .as("the exit status without the list")
          .isOne();
    }
  }

  @Test
  void listOfASecondAuthorityDoesNotReplaceTheFirst() throws Exception {
    LocalNode node = CLUSTER.getCluster().getNode("storage-2");
    ChainFsAdmin admin = connectClient(Role.ADMIN, "operator").getAdmin();
    Path revoked = copyDirectory(issueCertificate(Role.ADMIN, "former-operator"));
    String firstList = Files.readString(revokeCertificate(revoked));
    Path secondDirectory = temporaryDirectory.resolve("second");
    CertificateAuthority second = CertificateAuthority.create(secondDirectory, VALIDITY);
    Path user =
        second.issueCertificate(
            new CertificateRequest(Role.USER, "user", List.of(), List.of(), VALIDITY));
    String secondList =
        Files.readString(second.revokeCertificate(user.resolve(TlsContext.CERTIFICATE_FILE)));
    Path caFile = getAuthorityDirectory().resolve("node/storage-2").resolve(TlsContext.CA_FILE);
    Path listFile = caFile.resolveSibling(TlsContext.REVOCATION_FILE);
    String firstCa = Files.readString(caFile);
    try {
      Files.writeString(caFile, firstCa + Files.readString(user.resolve(TlsContext.CA_FILE)));
      Files.writeString(listFile, firstList + secondList);
      reloadServer(admin, node);

      Files.writeString(listFile, secondList);

      assertThatThrownBy(() -> reloadServer(admin, node)).hasMessageContaining("concatenate");
      assertThat(readResponse(new TlsClients(revoked), node.getHttpAddress())).isEmpty();
      Files.writeString(listFile, firstList + secondList);
      reloadServer(admin, node);
    } finally {
      Files.writeString(listFile, firstList);
      Files.writeString(caFile, firstCa);
    }
    reloadServer(admin, node);
  }

  @Test
  void gatewayServesAUserInManyGroups() throws Exception {
    String[] groups =
        IntStream.range(0, 300)
            .mapToObj(index -> "department-of-data-engineering-" + index)
            .toArray(String[]::new);
    ChainFsClient admin = connectClient(Role.ADMIN, "operator");
    String path = createDirectory(0755) + "/file";
    writeFile(admin, path, 0640, new byte[] {'x'});
    admin.setOwner(path, "ingest", groups[150]);
    TlsClients member = new TlsClients(issueCertificate(Role.USER, "member", groups));

    try (GatewayProcess gateway = startGateway(issueGatewayCertificate())) {
      assertThat(member.fetchPage(gateway.getAddress(), "/webhdfs/v1" + path + "?op=OPEN").body())
          .isEqualTo("x");
    }
  }

  private static Path issueGatewayCertificate() throws IOException {
    return openAuthority()
        .issueCertificate(
            new CertificateRequest(
                Role.NODE, "gateway", List.of(), List.of("127.0.0.1"), VALIDITY));
  }

  private static GatewayProcess startGateway(Path identity) throws Exception {
    return new GatewayProcess(CLUSTER.getUri(), "--set", "tls.directory=" + identity);
  }

  private static Path revokeCertificate(Path identity) throws IOException {
    return openAuthority().revokeCertificate(identity.resolve(TlsContext.CERTIFICATE_FILE));
  }

  /** The CA does not update the revocation list of the copy. */
  private Path copyDirectory(Path identity) throws IOException {
    for (String name :
        List.of(TlsContext.CA_FILE, TlsContext.CERTIFICATE_FILE, TlsContext.KEY_FILE)) {
      Files.copy(identity.resolve(name), temporaryDirectory.resolve(name));
    }
    return temporaryDirectory;
  }

  private void reloadServers() throws IOException {
    ChainFsAdmin admin = connectClient(Role.ADMIN, "operator").getAdmin();
    for (LocalNode server : CLUSTER.getCluster().getNodes()) {
      reloadServer(admin, server);
    }
  }

  private static void reloadServer(ChainFsAdmin admin, LocalNode server) throws IOException {
    admin.callServer(
        server.getAddress(), AdminMethods.RELOAD, Empty.getDefaultInstance(), CALL_TIMEOUT);
  }

  private static StreamClient openStream(TlsClients clients, GatewayProcess gateway, String path)
      throws Exception {
    StreamClient writer =
        StreamClient.connect(
            clients.createHttpClient(),
            "wss://" + gateway.getAddress() + "/stream/v1" + path + "?op=APPEND");
    writer.sendRecord("record");
    writer.awaitAck(6);
    return writer;
  }

  private static Socket completeHandshake(TlsClients clients, String address) throws IOException {
    SSLSocket socket = (SSLSocket) clients.openSocket(address);
    socket.startHandshake();
    return socket;
  }

  /** The socket's timeout is shorter than every listener's timeout for an idle connection. */
  private static void assertClosedByPeer(Socket socket) throws IOException {
    assertThat(readRemainingText(socket)).isEmpty();
  }

  /** Reading the response also receives the session ticket, which the next connection presents. */
  private static String readResponse(TlsClients clients, String address) throws IOException {
    String request = "GET /health HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n";
    try (Socket socket = clients.openSocket(address)) {
      socket.getOutputStream().write(request.formatted(address).getBytes(US_ASCII));
      return readRemainingText(socket);
    } catch (SSLException | SocketException e) {
      return "";
    }
  }

  private static String readRemainingText(Socket socket) throws IOException {
    try {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (SSLException | SocketException e) {
      return "";
    }
  }
}
