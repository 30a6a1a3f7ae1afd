package io.chainfs.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.protocol.Role;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The command line and the gateway replace and create files in the same way. */
@Timeout(180)
class AtomicUploadIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @RegisterExtension
  static final ClusterFixture CLUSTER =
      new ClusterFixture(3, 1, Map.of("lease.timeout", "10s"), /* tls= */ true);

  private static Path userIdentity;
  private static GatewayProcess gateway;
  private static ChainFsClient admin;

  private final String directory = "/" + UUID.randomUUID();
  private final String path = directory + "/file";

  enum Uploader {
    COMMAND_LINE,
    GATEWAY
  }

  /** An upload of the user bob that waits for its three bytes of content. */
  private interface Upload extends Closeable {
    /** Returns the error message, which is empty after a success. */
    String sendContent(String content) throws IOException;

    void killUploader() throws IOException;
  }

  @BeforeAll
  static void startGateway() throws IOException {
    userIdentity = issueCertificate(Role.USER, "bob", List.of());
    Path gatewayIdentity = issueCertificate(Role.NODE, "gateway", List.of("127.0.0.1"));
    gateway = new GatewayProcess(CLUSTER.getUri(), "--set", "tls.directory=" + gatewayIdentity);
    admin =
        ChainFsClient.connect(
            CLUSTER.getUri(),
            Map.of(
                "tls.directory", issueCertificate(Role.ADMIN, "operator", List.of()).toString()));
  }

  @AfterAll
  static void stopGateway() throws IOException {
    admin.close();
    gateway.close();
  }

  @BeforeEach
  void createDirectory() throws IOException {
    admin.createDirectories(directory, 0777);
  }

  @ParameterizedTest
  @EnumSource
  void readOnlyFileOfAnotherUserIsNotReplaced(Uploader uploader) throws IOException {
    writeOldVersion("alice", 0400);

    assertThat(upload(uploader, /* overwrite= */ true, "new"))
        .contains("permission denied", "needs write access");

    assertThat(readContent()).isEqualTo("old");
  }

  @ParameterizedTest
  @EnumSource
  void replacementKeepsModeAndNeedsNoQuota(Uploader uploader) throws IOException {
    writeOldVersion("bob", 0600);
    admin.setQuota(directory, new Quota(3L, 1L));

    assertThat(upload(uploader, /* overwrite= */ true, "new")).isEmpty();

    assertThat(readContent()).isEqualTo("new");
    assertThat(admin.getStatus(path))
        .extracting(FileStatus::mode, FileStatus::owner, FileStatus::group)
        .containsExactly(0600, "bob", "staff");
  }

  @ParameterizedTest
  @EnumSource
  void firstOfTwoCreatorsWins(Uploader uploader) throws IOException {
    try (Upload first = startUpload(uploader, /* overwrite= */ false)) {
      awaitOpenFileCount(1);

      assertThat(upload(uploader, /* overwrite= */ false, "2nd")).contains("is creating " + path);
      assertThat(admin.listDirectory(directory)).isEmpty();
      assertThat(first.sendContent("1st")).isEmpty();
    }
    assertThat(readContent()).isEqualTo("1st");
  }

  @ParameterizedTest
  @EnumSource
  void killedUploaderLeavesNoFile(Uploader uploader) throws IOException {
    writeOldVersion("bob", 0600);
    long fileCount = admin.getAdmin().getClusterSummary().getFileCount();
    try (Upload upload = startUpload(uploader, /* overwrite= */ true)) {
      awaitOpenFileCount(1);
      upload.killUploader();
    }

    assertThat(admin.listDirectory(directory)).hasSize(1);
    awaitOpenFileCount(0);
    assertThat(admin.getAdmin().getClusterSummary().getFileCount()).isEqualTo(fileCount);
    assertThat(readContent()).isEqualTo("old");
  }

  private String upload(Uploader uploader, boolean overwrite, String content) throws IOException {
    try (Upload upload = startUpload(uploader, overwrite)) {
      return upload.sendContent(content);
    }
  }

  private Upload startUpload(Uploader uploader, boolean overwrite) throws IOException {
    return uploader == Uploader.GATEWAY ? startRequest(overwrite) : startPut(overwrite);
  }

  private Upload startPut(boolean overwrite) throws IOException {
    CommandRunner.Execution put =
        new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()))
            .startCommand(
                "put",
                "--set",
                "tls.directory=" + userIdentity,
                overwrite ? "-f" : "-q",
                // The gateway uses no trash, in which a replaced file would still need its quota.
                "--skip-trash",
                "-",
                path);
    return new Upload() {
      @Override
      public String sendContent(String content) throws IOException {
        put.writeInput(content);
        CommandRunner.Result result = put.awaitResult();
        return result.exitCode() == 0 ? "" : result.toString();
      }

      @Override
      public void killUploader() {
        put.close();
      }

      @Override
      public void close() {
        put.close();
      }
    };
  }

  private Upload startRequest(boolean overwrite) throws IOException {
    Socket socket = new TlsClients(userIdentity).openSocket(gateway.getAddress());
    String header =
        "PUT /webhdfs/v1%s?op=CREATE&data=true&overwrite=%b HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: 3\r\n\r\n"
            .formatted(path, overwrite, gateway.getAddress());
    socket.getOutputStream().write(header.getBytes(UTF_8));
    return new Upload() {
      @Override
      public String sendContent(String content) throws IOException {
        socket.getOutputStream().write(content.getBytes(UTF_8));
        String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
        return response.startsWith("HTTP/1.1 201") ? "" : "response: " + response;
      }

      @Override
      public void killUploader() throws IOException {
        gateway.kill();
        gateway.start();
      }

      @Override
      public void close() throws IOException {
        socket.close();
      }
    };
  }

  private void writeOldVersion(String owner, int mode) throws IOException {
    try (OutputStream output = admin.create(path, CreateOptions.DEFAULT.withMode(mode))) {
      output.write("old".getBytes(UTF_8));
    }
    admin.setOwner(path, owner, "staff");
  }

  private String readContent() throws IOException {
    try (InputStream input = admin.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static void awaitOpenFileCount(int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getAdmin().getClusterSummary().getOpenFileCount() == expectedCount);
  }

  private static Path issueCertificate(Role role, String name, List<String> hosts)
      throws IOException {
    return CertificateAuthority.open(CLUSTER.getCluster().getDirectory().resolve("tls"))
        .issueCertificate(new CertificateRequest(role, name, List.of(), hosts, Duration.ofDays(1)));
  }
}
