package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.TransportSettings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class MutualTlsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final LoopbackFixture fixture = new LoopbackFixture("auto");
  private final CompletableFuture<PeerIdentity> acceptedPeer = new CompletableFuture<>();
  private X509Bundle authority;
  @TempDir private Path directory;

  @BeforeEach
  void createClusterAuthority() throws Exception {
    authority = createAuthority();
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void certificateDeterminesTheIdentity(TrafficClass trafficClass) throws Exception {
    Settings client =
        issueCertificate("CN=ingest,OU=admin,O=logs,O=staff", authority)
            .withOverrides(Map.of("security.user", "root"));
    RecordingPeer peer =
        fixture.connect(client, startServer("CN=storage,OU=node", authority), trafficClass);
    byte[] frame = new byte[3 << 20];
    new Random(1).nextBytes(frame);

    peer.verifyEcho();
    peer.sendFrame(frame);

    assertThat(Arrays.mismatch(peer.takeFrame(), frame)).isEqualTo(-1);
    assertThat(acceptedPeer.get())
        .usingRecursiveComparison()
        .ignoringFields("address", "certificateId")
        .isEqualTo(new PeerIdentity("ingest", List.of("staff", "logs"), Role.ADMIN, true));
  }

  @Test
  void clientHandshakesWhileItsLoopIsBlocked() throws Exception {
    Settings node = issueCertificate("CN=storage,OU=node", authority);
    Network network = fixture.getTransport().createNetwork(node);
    try (LoopbackFixture server = new LoopbackFixture("auto")) {
      CompletableFuture<Channel> handshake = new CompletableFuture<>();
      String address = LoopbackFixture.findFreeAddress();
      server
          .getTransport()
          .listenWithPipeline(
              address,
              node,
              1,
              pipeline ->
                  pipeline
                      .get(SslHandler.class)
                      .handshakeFuture()
                      .addListener(done -> handshake.complete((Channel) done.getNow())));

      LoopbackFixture.runOnLoop(
          network,
          () -> {
            network.connect(
                address, TrafficClass.LOW_LATENCY, LoopbackFixture.createIgnoringHandler());
            assertThat(handshake).succeedsWithin(TIMEOUT).isNotNull();
          });
    }
  }

  @Test
  void serverHandshakesWhileItsLoopIsBlocked() throws Exception {
    Settings node = issueCertificate("CN=storage,OU=node", authority);
    Network network = fixture.getTransport().createNetwork(node);
    String address = LoopbackFixture.findFreeAddress();
    network.listen(address, LoopbackFixture::createEchoHandler);
    try (Socket socket = LoopbackFixture.openSocket(address);
        TlsContext context =
            TlsContext.createForJdkServer(Path.of(node.get(TransportSettings.TLS_DIRECTORY)))) {
      // Connections are accepted in order, so the socket's has been accepted too.
      fixture.connect(node, address, TrafficClass.LOW_LATENCY).verifyEcho();
      SSLSocket tlsSocket =
          (SSLSocket)
              context.getJdkServerContext().getSocketFactory().createSocket(socket, "", 0, false);

      LoopbackFixture.runOnLoop(
          network, () -> assertThatCode(tlsSocket::startHandshake).doesNotThrowAnyException());
    }
  }

  @Test
  void connectionClosedDuringItsHandshakeReleasesTheSocket() throws Exception {
    Settings node = issueCertificate("CN=storage,OU=node", authority);
    try (ServerSocket listener =
        new ServerSocket(0, 1, InetAddress.getByName(PortReservations.HOST))) {
      RecordingPeer peer =
          fixture.connect(
              node,
              PortReservations.HOST + ":" + listener.getLocalPort(),
              TrafficClass.LOW_LATENCY);
      try (Socket socket = listener.accept()) {
        // This is below the handshake's own timeout.
        socket.setSoTimeout(8000);
        assertThat(socket.getInputStream().read()).isNotNegative();

        peer.close();

        socket.getInputStream().readAllBytes();
        assertThat(peer.awaitClosure()).hasMessageContaining("closed locally");
      }
    }
  }

  @Test
  void framesStayInOrderOnAnotherShardWhileTheSocketFillsAndDrains() throws Exception {
    Settings node = issueCertificate("CN=storage,OU=node", authority);
    Network listening = fixture.getTransport().createNetwork(node);
    CompletableFuture<Void> resumption =
        new CompletableFuture<Void>().completeOnTimeout(null, 30, TimeUnit.SECONDS);
    var acceptor =
        new Network.Acceptor(
            fixture.getTransport().createNetwork(node),
            connection -> {
              resumption.join();
              return LoopbackFixture.createEchoHandler(connection);
            });
    String address = LoopbackFixture.findFreeAddress();
    listening.listen(address, List.of(acceptor));
    RecordingPeer peer = new RecordingPeer(listening, address, TrafficClass.LOW_LATENCY);
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();

    for (int laterCount = 0; laterCount < 500; ) {
      byte[] frame =
          new byte
              [1
                  + random.nextInt(
                      random.nextInt(50) == 0 ? 200_000 : Connection.MAX_COPIED_PAYLOAD_BYTES)];
      random.nextBytes(frame);
      frame[0] = FrameType.PACKET;
      frames.add(frame);
      peer.sendFrame(frame);
      if ((peer.getQueuedBytes() > 8 << 20 || laterCount > 0) && laterCount++ == 0) {
        resumption.complete(null);
      }
    }

    for (byte[] expected : frames) {
      assertThat(Arrays.mismatch(peer.takeFrame(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void serverWithUserCertificateIsRefused() throws Exception {
    assertThat(
            awaitRefusal(
                issueCertificate("CN=a,OU=user", authority),
                startServer("CN=b,OU=user", authority)))
        .hasMessageContaining("expected NODE");
  }

  @Test
  void serverOfAnotherAuthorityIsRefused() throws Exception {
    ChainFsException cause =
        awaitRefusal(
            issueCertificate("CN=a,OU=user", authority),
            startServer("CN=b,OU=node", createAuthority()));
    assertThat(cause.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cause).hasMessageContainingAll("TLS failed", "revoked");
  }

  @Test
  void clientWithoutValidCertificateIsNeverAccepted() throws Exception {
    String address = startServer("CN=b,OU=node", authority);
    awaitRefusal(issueCertificate("CN=a,OU=user", createAuthority()), address);
    awaitRefusal(issueCertificate("CN=a", authority), address);
    awaitRefusal(Settings.empty(), address);
  }

  @Test
  void delegatedSubjectMayHaveManyGroups() throws Exception {
    List<String> groups = IntStream.range(0, 1000).mapToObj("%0250d"::formatted).toList();
    Settings admin = issueCertificate("CN=a,OU=admin", authority);
    String subject = TlsContext.formatSubject(new PeerIdentity("b", groups, Role.USER, true));
    String address = startServer("CN=c,OU=node", authority);

    fixture.connect(delegateTo(admin, subject), address, TrafficClass.LOW_LATENCY).verifyEcho();

    assertThat(acceptedPeer.get().groups()).containsExactlyInAnyOrderElementsOf(groups);
    assertThatThrownBy(
            () -> fixture.getTransport().createNetwork(delegateTo(admin, subject.repeat(2))))
        .hasMessageContaining("name and groups");
  }

  @Test
  void removingAnAuthorityClosesTheConnectionsOfItsCertificates() throws Exception {
    X509Bundle newAuthority = createAuthority();
    Settings server = issueCertificate("CN=b,OU=node", newAuthority);
    Settings client = issueCertificate("CN=a,OU=user", authority);
    String bothAuthorities = authority.getCertificatePEM() + newAuthority.getCertificatePEM();
    Files.writeString(getAuthorityFile(server), bothAuthorities);
    Files.writeString(getAuthorityFile(client), bothAuthorities);
    String address = fixture.startServer(server, LoopbackFixture::createEchoHandler);
    RecordingPeer peer = fixture.connect(client, address, TrafficClass.LOW_LATENCY);
    peer.verifyEcho();

    Files.writeString(getAuthorityFile(server), newAuthority.getCertificatePEM());

    assertThat(peer.awaitClosure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void expiryOfARenewedCertificateClosesTheConnectionsOfItsPredecessor() throws Exception {
    Settings server = issueCertificate("CN=b,OU=node", authority);
    String address = fixture.startServer(server, LoopbackFixture::createEchoHandler);
    RecordingPeer peer =
        fixture.connect(
            issueCertificate("CN=a,OU=node", authority), address, TrafficClass.LOW_LATENCY);
    peer.verifyEcho();

    X509Bundle renewed =
        new CertificateBuilder()
            .subject("CN=b,OU=node")
            .notAfter(Instant.now().plusSeconds(10))
            .buildIssuedBy(authority);
    Files.writeString(
        getAuthorityFile(server).resolveSibling(TlsContext.KEY_FILE), renewed.getPrivateKeyPEM());
    Files.writeString(
        getAuthorityFile(server).resolveSibling(TlsContext.CERTIFICATE_FILE),
        renewed.getCertificatePEM());

    assertThat(peer.awaitClosure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void reauthenticatingNetworkWaitsForNoOtherHandshake() throws Exception {
    Settings node = issueCertificate("CN=a,OU=node", authority);
    Network network = fixture.getTransport().createReauthenticatingNetwork(node);
    String address = LoopbackFixture.findFreeAddress();
    network.listen(address, LoopbackFixture::createEchoHandler);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try {
      for (int index = 0; index < 4; index++) {
        fixture.getTransport().selectHandshakeLoop().execute(release::join);
      }

      new RecordingPeer(network, address, TrafficClass.LOW_LATENCY).verifyEcho();
    } finally {
      release.complete(null);
    }
  }

  @Test
  void renewalClosesOnlyTheConnectionsOfAReauthenticatingNetwork() throws Exception {
    Settings node = issueCertificate("CN=a,OU=node", authority);
    Settings remote = issueCertificate("CN=b,OU=node", authority);
    Network network = fixture.getTransport().createReauthenticatingNetwork(node);
    String address = LoopbackFixture.findFreeAddress();
    network.listen(address, LoopbackFixture::createEchoHandler);
    String remoteAddress = fixture.startServer(remote, LoopbackFixture::createEchoHandler);
    RecordingPeer inbound = fixture.connect(remote, address, TrafficClass.LOW_LATENCY);
    RecordingPeer outbound = new RecordingPeer(network, remoteAddress, TrafficClass.LOW_LATENCY);
    RecordingPeer unaffected = fixture.connect(node, remoteAddress, TrafficClass.LOW_LATENCY);
    for (RecordingPeer peer : List.of(inbound, outbound, unaffected)) {
      peer.verifyEcho();
      fixture.getTransport().reloadTlsFiles();
      peer.verifyEcho();
    }

    Settings renewed = issueCertificate("CN=a,OU=node", authority);
    for (String name : List.of(TlsContext.KEY_FILE, TlsContext.CERTIFICATE_FILE)) {
      Files.write(
          getAuthorityFile(node).resolveSibling(name),
          Files.readAllBytes(getAuthorityFile(renewed).resolveSibling(name)));
    }
    fixture.getTransport().reloadTlsFiles();

    assertThat(outbound.awaitClosure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(inbound.awaitClosure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    unaffected.verifyEcho();
    new RecordingPeer(network, remoteAddress, TrafficClass.LOW_LATENCY).verifyEcho();
  }

  @Test
  void resetBeforeTheFirstFrameNamesTlsAsACause() throws Exception {
    try (ServerSocket listener =
        new ServerSocket(0, 1, InetAddress.getByName(PortReservations.HOST))) {
      RecordingPeer peer =
          fixture.connect(
              Settings.empty(),
              PortReservations.HOST + ":" + listener.getLocalPort(),
              TrafficClass.LOW_LATENCY);
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read()).isNotNegative();
        socket.setSoLinger(true, 0);
      }

      assertThat(peer.awaitClosure()).hasMessageContaining("requires TLS");
    }
  }

  private static Settings delegateTo(Settings settings, String subject) {
    return settings.withOverrides(Map.of("security.delegated.subject", subject));
  }

  private static Path getAuthorityFile(Settings settings) {
    return Path.of(settings.get(TransportSettings.TLS_DIRECTORY), TlsContext.CA_FILE);
  }

  private ChainFsException awaitRefusal(Settings client, String address) throws Exception {
    ChainFsException cause =
        fixture.connect(client, address, TrafficClass.LOW_LATENCY).awaitClosure();
    assertThat(acceptedPeer).isNotDone();
    return cause;
  }

  private String startServer(String subject, X509Bundle issuer) throws Exception {
    return fixture.startServer(
        issueCertificate(subject, issuer),
        connection -> {
          acceptedPeer.complete(connection.getPeer());
          return LoopbackFixture.createEchoHandler(connection);
        });
  }

  private Settings issueCertificate(String subject, X509Bundle issuer) throws Exception {
    X509Bundle bundle = new CertificateBuilder().subject(subject).buildIssuedBy(issuer);
    Path tlsDirectory = Files.createTempDirectory(directory, "tls");
    Files.writeString(tlsDirectory.resolve(TlsContext.CA_FILE), authority.getCertificatePEM());
    Files.writeString(
        tlsDirectory.resolve(TlsContext.CERTIFICATE_FILE), bundle.getCertificatePEM());
    Files.writeString(tlsDirectory.resolve(TlsContext.KEY_FILE), bundle.getPrivateKeyPEM());
    return Settings.of(Map.of("tls.directory", tlsDirectory.toString()));
  }

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
