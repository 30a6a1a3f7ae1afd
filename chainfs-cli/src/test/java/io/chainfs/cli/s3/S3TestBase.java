package io.chainfs.cli.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.S3Gateway;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A cluster and two gateways for each test class, and a new bucket for each test. */
@Timeout(600)
abstract class S3TestBase {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of());

  static final int PART_BYTES = 5 << 20;

  static ChainFsClient client;
  static AwsBasicCredentials key;
  static S3Gateway gateway;
  static S3Gateway otherGateway;
  static S3Client s3;
  static S3Client otherS3;

  final String bucket = "bucket-" + UUID.randomUUID();

  @BeforeAll
  static void startGateways() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    key = S3Gateway.createKey(CLUSTER.getUri(), "alice");
    gateway = new S3Gateway("http", CLUSTER.getUri());
    otherGateway = new S3Gateway("http", CLUSTER.getUri());
    s3 = gateway.configureClient(key).build();
    otherS3 = otherGateway.configureClient(key).build();
  }

  @AfterAll
  static void stopGateways() throws IOException {
    try (S3Gateway first = gateway;
        S3Gateway second = otherGateway) {
      s3.close();
      otherS3.close();
      client.close();
      assertThat(first.getProcess().readLog() + second.getProcess().readLog())
          .doesNotContain(key.secretAccessKey(), "unexpectedly");
    }
  }

  @BeforeEach
  void createBucket() {
    s3.createBucket(request -> request.bucket(bucket));
  }

  static void assertError(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error ->
                assertThat(error.awsErrorDetails().errorCode())
                    .as(error.getMessage())
                    .isEqualTo(expectedCode));
  }

  static byte[] createContent(int length, long seed) {
    byte[] content = new byte[length];
    new Random(seed).nextBytes(content);
    return content;
  }

  String getPath(String objectKey) {
    return "/" + bucket + "/" + objectKey;
  }

  /** Returns the ETag. */
  String putText(String objectKey, String text) {
    return s3.putObject(
            request -> request.bucket(bucket).key(objectKey), RequestBody.fromString(text))
        .eTag();
  }

  byte[] getBytes(String objectKey) {
    return otherS3.getObjectAsBytes(request -> request.bucket(bucket).key(objectKey)).asByteArray();
  }

  String getText(String objectKey) {
    return new String(getBytes(objectKey), UTF_8);
  }

  String getEtag(String objectKey) {
    return otherS3.headObject(request -> request.bucket(bucket).key(objectKey)).eTag();
  }

  List<String> listKeys() {
    return otherS3
        .listObjectsV2Paginator(request -> request.bucket(bucket).maxKeys(3).encodingType("url"))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }
}
