package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.S3Gateway;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** The S3 endpoint of a cluster with TLS. */
class S3AuthorizationIT extends SecureClusterTestBase {
  @Test
  void accessKeyHasThePermissionsOfItsUser() throws Exception {
    String bucket = createDirectory(0750).substring(1);
    Path identity =
        openAuthority()
            .issueCertificate(
                new CertificateRequest(Role.NODE, "s3", List.of(), List.of("127.0.0.1"), VALIDITY));
    try (S3Gateway gateway =
            new S3Gateway("https", CLUSTER.getUri(), "--set", "tls.directory=" + identity);
        S3Client owner = connectS3(gateway, "ingest");
        S3Client member = connectS3(gateway, "analyst", "--group", "other,logs");
        S3Client outsider = connectS3(gateway, "outsider")) {
      byte[] content = createContent(300_000);
      owner.putObject(
          request -> request.bucket(bucket).key("a/file"), RequestBody.fromBytes(content));
      String uploadId =
          owner.createMultipartUpload(request -> request.bucket(bucket).key("upload")).uploadId();

      assertThat(
              member
                  .getObjectAsBytes(request -> request.bucket(bucket).key("a/file"))
                  .asByteArray())
          .isEqualTo(content);
      assertThat(member.listObjectsV2(request -> request.bucket(bucket)).keyCount()).isOne();
      List<ThrowingCallable> deniedCalls =
          List.of(
              () ->
                  member.putObject(
                      request -> request.bucket(bucket).key("a/file"), RequestBody.empty()),
              () -> member.deleteObject(request -> request.bucket(bucket).key("a/file")),
              () ->
                  member.abortMultipartUpload(
                      request -> request.bucket(bucket).key("upload").uploadId(uploadId)),
              () -> outsider.getObject(request -> request.bucket(bucket).key("a/file")),
              () -> outsider.headObject(request -> request.bucket(bucket).key("a/file")),
              () -> outsider.listObjectsV2(request -> request.bucket(bucket).prefix("a/")),
              () -> owner.createBucket(request -> request.bucket("new-bucket")));
      deniedCalls.forEach(
          call -> assertThatThrownBy(call).hasMessageContaining("Status Code: 403"));
    }
  }

  @Test
  void onlyAdministratorsCreateKeysAndOnlyNodesReadThem() throws IOException {
    ChainFsClient user = connectClient(Role.USER, "ingest");
    assertDenied("role", () -> user.getObjects().createAccessKey(AccessKey.getDefaultInstance()));
    assertDenied(
        "role",
        () ->
            connectClient(Role.ADMIN, "operator")
                .getAdmin()
                .callLeader(ObjectMethods.GET_ACCESS_KEY, AccessKeyRequest.getDefaultInstance()));
  }

  @Test
  void endpointWithoutTlsBindsOnlyToLoopback() throws IOException {
    assertThat(
            new CommandRunner(Map.of())
                .expectError(1, "gateway", "--uri", CLUSTER.getUri(), "--s3-listen", "0.0.0.0:1"))
        .contains("requires tls.directory");
  }

  /** The client trusts the cluster's CA, and has no certificate. */
  private static S3Client connectS3(S3Gateway gateway, String... keyArguments) throws Exception {
    String configuration =
        "--config=" + CLUSTER.getCluster().getDirectory().resolve("client.properties");
    AwsBasicCredentials key =
        S3Gateway.createKey(
            CLUSTER.getUri(),
            Stream.concat(Stream.of(configuration), Stream.of(keyArguments))
                .toArray(String[]::new));
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null);
    try (InputStream input =
        Files.newInputStream(getAuthorityDirectory().resolve(TlsContext.CA_FILE))) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    return gateway
        .configureClient(key)
        .httpClientBuilder(
            Apache5HttpClient.builder().tlsTrustManagersProvider(trust::getTrustManagers))
        .build();
  }
}
