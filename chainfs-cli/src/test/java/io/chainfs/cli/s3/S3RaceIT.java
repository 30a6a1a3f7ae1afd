package io.chainfs.cli.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.cli.testing.S3Gateway;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.StagedFile;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

@Timeout(300)
class S3RaceIT {
  private static final String PATH = "/bucket/file";
  private static final PutObjectRequest PUT =
      PutObjectRequest.builder().bucket("bucket").key("file").build();

  /** The object is deleted after the early check, and created again after the refused commit. */
  @Test
  void conditionalPutReportsTheAbsenceThatItsCommitFound() throws IOException {
    try (PortReservations ports = new PortReservations()) {
      // The member and its advertised address each have an RPC port and a Raft port.
      int memberPort = ports.reserveNonEphemeralPorts(4);
      int proxyPort = memberPort + 2;
      URI uri = URI.create("chainfs://127.0.0.1:" + proxyPort);
      try (ResponseInterceptor proxy = new ResponseInterceptor(proxyPort, memberPort);
          TemporaryCluster unused = startCluster(memberPort, uri.getAuthority());
          ChainFsClient client = ChainFsClient.connect(uri);
          S3Gateway gateway = new S3Gateway("http", uri);
          S3Client s3 = gateway.configureClient(S3Gateway.createKey(uri, "alice")).build()) {
        client.createDirectories("/bucket");
        String etag = s3.putObject(PUT, RequestBody.fromString("first")).eTag();
        proxy.addAction(etag.replace("\"", ""), () -> client.delete(PATH));
        proxy.addAction("no such object", () -> publishEmptyFile(client));

        assertThatThrownBy(
                () ->
                    s3.putObject(
                        PUT.copy(request -> request.ifMatch(etag)),
                        RequestBody.fromString("second")))
            .isInstanceOf(NoSuchKeyException.class);
        assertThat(client.getStatus(PATH).length()).isZero();
      }
    }
  }

  private static void publishEmptyFile(ChainFsClient client) throws IOException {
    try (StagedFile file = client.createStaged(PATH, CreateOptions.DEFAULT.withOverwrite(true))) {
      file.publish(/* keepAttributes= */ false);
    }
  }

  private static TemporaryCluster startCluster(int memberPort, String advertisedAddress)
      throws IOException {
    Map<String, String> settings =
        Map.ofEntries(
            Map.entry("storage.journal.size", "8MiB"),
            Map.entry("metadata.addresses", advertisedAddress),
            Map.entry("metadata-0:advertised.address", advertisedAddress),
            Map.entry("metadata-0:listen.address", "127.0.0.1:" + memberPort));
    return TemporaryCluster.start(
        Path.of("target/clusters"), new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, settings));
  }
}
