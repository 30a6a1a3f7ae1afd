package io.chainfs.cli.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyPartResult;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** Multipart uploads through the AWS SDK. */
class S3MultipartIT extends S3TestBase {
  private static final String KEY = "directory/file";
  private static final byte[] CONTENT = createContent(2 * PART_BYTES + 100, 1);

  @ParameterizedTest
  @EnumSource(names = {"COMPOSITE", "FULL_OBJECT"})
  void partsGoToAnyGatewayAndSurviveFailures(ChecksumType type) throws IOException {
    String uploadId =
        s3.createMultipartUpload(
                request ->
                    request
                        .bucket(bucket)
                        .key(KEY)
                        .contentType("a/b")
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32)
                        .checksumType(type))
            .uploadId();
    putPart(s3, uploadId, 1, new byte[10]);
    putPart(s3, uploadId, 9, new byte[10]);
    CompletedPart first = putPart(s3, uploadId, 1, Arrays.copyOf(CONTENT, PART_BYTES));
    gateway.getProcess().kill();
    CLUSTER.getCluster().getNodes(ServerRole.STORAGE).get(0).kill();
    otherS3.putObject(
        request -> request.bucket(bucket).key("source"), RequestBody.fromBytes(CONTENT));
    CopyPartResult copy =
        otherS3
            .uploadPartCopy(
                request ->
                    request
                        .sourceBucket(bucket)
                        .sourceKey("source")
                        .copySourceRange("bytes=" + PART_BYTES + "-" + (2 * PART_BYTES - 1))
                        .destinationBucket(bucket)
                        .destinationKey(KEY)
                        .uploadId(uploadId)
                        .partNumber(5))
            .copyPartResult();
    CompletedPart second =
        CompletedPart.builder()
            .partNumber(5)
            .eTag(copy.eTag())
            .checksumCRC32(copy.checksumCRC32())
            .build();
    CompletedPart third =
        putPart(
            otherS3, uploadId, 10_000, Arrays.copyOfRange(CONTENT, 2 * PART_BYTES, CONTENT.length));
    gateway.getProcess().start();
    assertThat(listKeys()).containsExactly("source");
    assertThat(
            s3.listPartsPaginator(
                    request -> request.bucket(bucket).key(KEY).uploadId(uploadId).maxParts(3))
                .parts())
        .extracting(Part::partNumber)
        .containsExactly(1, 5, 9, 10_000);

    String etag = completeUpload(uploadId, first, second, third).eTag();

    assertThat(completeUpload(uploadId, first, second, third).eTag())
        .isEqualTo(etag)
        .endsWith("-3\"");
    // The SDK verifies a checksum of the full object.
    ResponseBytes<GetObjectResponse> object =
        s3.getObjectAsBytes(
            request -> request.bucket(bucket).key(KEY).checksumMode(ChecksumMode.ENABLED));
    assertThat(Arrays.equals(object.asByteArray(), CONTENT)).isTrue();
    assertThat(object.response())
        .extracting(
            GetObjectResponse::eTag,
            GetObjectResponse::contentType,
            GetObjectResponse::checksumType)
        .containsExactly(etag, "a/b", type);
    assertThat(
            s3.getObjectAsBytes(request -> request.bucket(bucket).key(KEY).partNumber(3))
                .asByteArray())
        .hasSize(100);
    assertThat(client.getUsage("/" + bucket).reservedBytes()).isZero();
  }

  @Test
  void refusedCompletionKeepsTheUpload() {
    String uploadId = startUpload(KEY);
    CompletedPart first = putPart(s3, uploadId, 1, new byte[1]);
    CompletedPart second = putPart(s3, uploadId, 2, new byte[2]);
    assertError("EntityTooSmall", () -> completeUpload(uploadId, first, second));
    assertError("InvalidPartOrder", () -> completeUpload(uploadId, second, first));
    assertError(
        "InvalidPart",
        () -> completeUpload(uploadId, first.copy(part -> part.eTag(second.eTag()))));
    putText(KEY, "old");
    assertError(
        "PreconditionFailed",
        () ->
            s3.completeMultipartUpload(
                request ->
                    request
                        .bucket(bucket)
                        .key(KEY)
                        .uploadId(uploadId)
                        .ifNoneMatch("*")
                        .multipartUpload(upload -> upload.parts(second))));
    completeUpload(uploadId, second);
    assertThat(getBytes(KEY)).hasSize(2);
    assertError("NoSuchUpload", () -> putPart(s3, uploadId, 3, new byte[1]));
  }

  @Test
  void partsCountTowardTheQuotaUntilAborted() throws IOException {
    new CommandRunner(Map.of())
        .expectSuccess("quota", "set", "--uri", CLUSTER.getUri(), "--bytes", "1MiB", "/" + bucket);
    String uploadId = startUpload(KEY);
    putPart(s3, uploadId, 1, new byte[600_000]);
    assertError("QuotaExceeded", () -> putPart(s3, uploadId, 2, new byte[600_000]));
    assertError("QuotaExceeded", () -> putText("other", "x".repeat(600_000)));
    s3.abortMultipartUpload(request -> request.bucket(bucket).key(KEY).uploadId(uploadId));
    putText("other", "x".repeat(600_000));
    assertThat(listKeys()).containsExactly("other");
  }

  @Test
  void uploadsAreListedByKeyAndStart() {
    List<String> ids = Stream.of("a.b", "a/x", "a/x", "a/y", "b").map(this::startUpload).toList();
    assertThat(
            s3.listMultipartUploadsPaginator(request -> request.bucket(bucket).maxUploads(2))
                .uploads())
        .extracting(MultipartUpload::uploadId)
        .isEqualTo(ids);
    ListMultipartUploadsResponse page =
        s3.listMultipartUploads(request -> request.bucket(bucket).prefix("a").delimiter("/"));
    assertThat(page.uploads()).extracting(MultipartUpload::key).containsExactly("a.b");
    assertThat(page.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("a/");
  }

  @Test
  void completionFindsItsPartsAmongOthers() {
    String uploadId = startUpload(KEY);
    List<CompletedPart> parts =
        IntStream.rangeClosed(1, 6)
            .mapToObj(
                number ->
                    putPart(s3, uploadId, number, new byte[number == 2 ? PART_BYTES : number]))
            .toList();
    assertError(
        "InvalidPart",
        () ->
            completeUpload(uploadId, parts.get(1), parts.get(5).copy(part -> part.partNumber(7))));
    completeUpload(uploadId, parts.get(1), parts.get(4));
    assertThat(getBytes(KEY).length).isEqualTo(PART_BYTES + 5);
  }

  private String startUpload(String objectKey) {
    return s3.createMultipartUpload(request -> request.bucket(bucket).key(objectKey)).uploadId();
  }

  private CompletedPart putPart(S3Client writer, String uploadId, int partNumber, byte[] content) {
    UploadPartResponse response =
        writer.uploadPart(
            request -> request.bucket(bucket).key(KEY).uploadId(uploadId).partNumber(partNumber),
            RequestBody.fromBytes(content));
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(response.eTag())
        .checksumCRC32(response.checksumCRC32())
        .build();
  }

  private CompleteMultipartUploadResponse completeUpload(String uploadId, CompletedPart... parts) {
    return s3.completeMultipartUpload(
        request ->
            request
                .bucket(bucket)
                .key(KEY)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }
}
