package io.chainfs.cli.testing;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** A gateway process with an S3 endpoint, and AWS SDK clients that reach only that endpoint. */
public final class S3Gateway implements AutoCloseable {
  static {
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  private final PortReservations ports = new PortReservations();
  private final URI endpoint;
  private final GatewayProcess process;

  public S3Gateway(String scheme, URI clusterUri, String... options) throws IOException {
    endpoint = URI.create(scheme + "://127.0.0.1:" + ports.reserveNonEphemeralPorts(1));
    process =
        new GatewayProcess(
            clusterUri,
            Stream.concat(Stream.of("--s3-listen", endpoint.getAuthority()), Stream.of(options))
                .toArray(String[]::new));
  }

  /** Runs {@code access-key create} with these arguments. */
  public static AwsBasicCredentials createKey(URI clusterUri, String... arguments)
      throws IOException {
    JsonNode key =
        new CommandRunner(Map.of())
            .expectJson(
                Stream.concat(
                        Stream.of("access-key", "create", "--uri", clusterUri),
                        Stream.of(arguments))
                    .toArray());
    return AwsBasicCredentials.create(
        key.get("access_key_id").asText(), key.get("secret_access_key").asText());
  }

  public URI getEndpoint() {
    return endpoint;
  }

  public GatewayProcess getProcess() {
    return process;
  }

  public S3ClientBuilder configureClient(AwsBasicCredentials key) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .forcePathStyle(true)
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            configuration -> configuration.defaultProfileFile(ProfileFile.aggregator().build()))
        .credentialsProvider(StaticCredentialsProvider.create(key));
  }

  public S3Presigner createPresigner(AwsBasicCredentials key) {
    return S3Presigner.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .serviceConfiguration(S3Configuration.builder().pathStyleAccessEnabled(true).build())
        .credentialsProvider(StaticCredentialsProvider.create(key))
        .build();
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      process.close();
    }
  }
}
