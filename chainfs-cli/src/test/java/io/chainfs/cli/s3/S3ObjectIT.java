package io.chainfs.cli.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.S3Gateway;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectCannedACL;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Objects, listings and buckets through the AWS SDK. */
class S3ObjectIT extends S3TestBase {
  @ParameterizedTest
  @CsvSource({"true,WHEN_SUPPORTED", "true,WHEN_REQUIRED", "false,WHEN_SUPPORTED"})
  void objectKeepsItsContentAndHeaders(boolean chunked, RequestChecksumCalculation checksums)
      throws Exception {
    byte[] content = createContent(300_000, 1);
    try (S3Client writer =
        gateway
            .configureClient(key)
            .requestChecksumCalculation(checksums)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(chunked))
            .build()) {
      writer.putObject(
          request ->
              request
                  .bucket(bucket)
                  .key("a/b")
                  .contentType("text/PLAIN; charset=utf-8")
                  .metadata(Map.of("color", "Red  green")),
          RequestBody.fromBytes(content));
    }
    ResponseBytes<GetObjectResponse> object =
        otherS3.getObjectAsBytes(
            request -> request.bucket(bucket).key("a/b").checksumMode(ChecksumMode.ENABLED));
    assertThat(object.asByteArray()).isEqualTo(content);
    assertThat(object.response().contentType()).isEqualTo("text/PLAIN; charset=utf-8");
    assertThat(object.response().contentEncoding()).isNull();
    assertThat(object.response().metadata()).isEqualTo(Map.of("color", "Red  green"));
    assertThat(object.response().eTag())
        .contains(HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(content)));
    assertThat(client.getStatus(getPath("a/b")).owner()).isEqualTo("alice");
  }

  @Test
  void objectMayExceedTheGatewaysMemory() throws IOException {
    byte[] content = createContent(130 << 20, 2);
    s3.putObject(request -> request.bucket(bucket).key("large"), RequestBody.fromBytes(content));
    s3.copyObject(
        request ->
            request
                .sourceBucket(bucket)
                .sourceKey("large")
                .destinationBucket(bucket)
                .destinationKey("copy"));
    assertThat(Arrays.equals(getBytes("copy"), content)).isTrue();
    client.delete("/" + bucket, true);
  }

  @Test
  void readsHonorRangesAndConditions() {
    String etag = putText("file", "0123456789");
    GetObjectRequest read = GetObjectRequest.builder().bucket(bucket).key("file").build();
    assertThat(
            s3.getObjectAsBytes(read.copy(request -> request.range("bytes=2-4").ifMatch(etag)))
                .asUtf8String())
        .isEqualTo("234");
    assertThat(s3.getObjectAsBytes(read.copy(request -> request.range("bytes=-3"))).asUtf8String())
        .isEqualTo("789");
    assertError(
        "InvalidRange", () -> s3.getObject(read.copy(request -> request.range("bytes=10-"))));
    assertError(
        "PreconditionFailed",
        () -> s3.getObject(read.copy(request -> request.ifMatch("\"other\""))));
    assertThatThrownBy(() -> s3.getObject(read.copy(request -> request.ifNoneMatch(etag))))
        .hasMessageContaining("304");
    assertError("NoSuchKey", () -> getText("file/child"));
    assertError("NoSuchBucket", () -> s3.getObject(read.copy(request -> request.bucket("absent"))));
  }

  @Test
  void openLogIsAnObjectWhoseEtagFollowsItsContent() throws IOException {
    Set<String> etags = new HashSet<>(Set.of(putText("log", "one,")));
    try (ChainFsOutputStream log = client.append(getPath("log"))) {
      log.write("two".getBytes(UTF_8));
      log.flush();
      assertThat(getText("log")).isEqualTo("one,two");
      S3Object listed = s3.listObjectsV2(request -> request.bucket(bucket)).contents().get(0);
      assertThat(listed.size()).isEqualTo(7);
      assertThat(listed.eTag()).isEqualTo(getEtag("log"));
      assertThat(etags.add(listed.eTag())).isTrue();
      assertError("OperationAborted", () -> putText("log", "replacement"));
    }
    assertThat(etags).contains(getEtag("log"));
    client.truncate(getPath("log"), 4);
    assertThat(etags.add(getEtag("log"))).isTrue();
    appendText("log", 4, "six");
    assertThat(etags.add(getEtag("log"))).isTrue();
  }

  @Test
  void liveLogIsRecentAndIsNotDeleted() throws IOException {
    ChainFsOutputStream log = client.openResumable(getPath("log"), UUID.randomUUID());
    log.write(1);
    log.flush();
    for (int round = 0; round < 2; round++) {
      client.setTimes(getPath("log"), Instant.EPOCH, null);
      assertThat(listTimes("log")).allMatch(Instant.now().minus(Duration.ofHours(1))::isBefore);
      assertError(
          "OperationAborted", () -> s3.deleteObject(request -> request.bucket(bucket).key("log")));
      assertError("OperationAborted", () -> appendText("log", 1, "text"));
      log.suspendAsync().join();
    }

    client.recoverLease(getPath("log"));
    s3.deleteObject(request -> request.bucket(bucket).key("log"));
    client.getTrash().restore(getPath("log"));
    assertThat(getBytes("log")).containsExactly(1);
  }

  @Test
  void rangesOfAGrowingLogKeepTheirVersion() throws IOException {
    try (ChainFsOutputStream log = client.create(getPath("log"))) {
      log.write("one,".getBytes(UTF_8));
      log.flush();
      String etag = getEtag("log");
      log.write("two".getBytes(UTF_8));
      log.close();
      GetObjectRequest read =
          GetObjectRequest.builder().bucket(bucket).key("log").ifMatch(etag).build();
      GetObjectRequest rangedRead = read.copy(request -> request.range("bytes=2-"));
      assertThat(s3.getObjectAsBytes(rangedRead).asUtf8String()).isEqualTo("e,");
      assertError("PreconditionFailed", () -> s3.getObject(read));
      client.truncate(getPath("log"), 5);
      assertError("PreconditionFailed", () -> s3.getObject(rangedRead));
    }
  }

  @Test
  void rangesOfALogKeepTheirVersionAcrossAppends() {
    putText("log", "one,");
    appendText("log", 4, "two,");
    String etag = getEtag("log");
    appendText("log", 8, "three");
    assertThat(
            s3.getObjectAsBytes(
                    request -> request.bucket(bucket).key("log").ifMatch(etag).range("bytes=4-"))
                .asUtf8String())
        .isEqualTo("two,");
  }

  @Test
  void rangesOfALogKeepTheirVersionAcrossWriters() throws IOException {
    List<String> etags = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      try (ChainFsOutputStream log = client.openResumable(getPath("log"), UUID.randomUUID())) {
        log.write('a' + index);
        log.flush();
        etags.add(getEtag("log"));
      }
    }

    for (int index = 0; index < 3; index++) {
      String etag = etags.get(index);
      ResponseBytes<GetObjectResponse> range =
          s3.getObjectAsBytes(
              request -> request.bucket(bucket).key("log").ifMatch(etag).range("bytes=0-"));
      assertThat(range.asUtf8String()).isEqualTo("abc".substring(0, index + 1));
      assertThat(range.response().eTag()).isEqualTo(etag);
    }
  }

  @Test
  void lastModifiedCoversMovesAndHasAValidYear() throws IOException {
    putText("old/file", "text");
    client.setTimes(getPath("old/file"), Instant.ofEpochSecond(1_700_000_000_000L), null);
    assertThat(listTimes("old/file")).containsOnly(Instant.parse("9999-12-31T23:59:59Z"));

    client.setTimes(getPath("old/file"), Instant.EPOCH, null);
    Instant beforeMove = Instant.now().minus(Duration.ofHours(1));
    assertThat(listTimes("old/file")).allMatch(beforeMove::isBefore);
    Instant changeTime = listTimes("old/file").get(0);
    await().until(() -> Instant.now().isAfter(changeTime.plusSeconds(1)));
    client.rename(getPath("old"), getPath("new"));
    assertThat(listTimes("new/file")).allMatch(changeTime::isBefore);
    assertThat(
            s3.getObjectAsBytes(
                    request -> request.bucket(bucket).key("new/file").ifModifiedSince(changeTime))
                .asUtf8String())
        .isEqualTo("text");
  }

  @Test
  void conditionalDeletionNeedsAnObject() {
    for (String absentKey : List.of("absent", "a//b")) {
      assertError(
          "NoSuchKey",
          () -> s3.deleteObject(request -> request.bucket(bucket).key(absentKey).ifMatch("*")));
    }
  }

  @Test
  void privateContentStaysPrivate() throws IOException {
    s3.putObject(
        request -> request.bucket(bucket).key("secret").acl(ObjectCannedACL.PRIVATE),
        RequestBody.fromString("text"));
    putText("replaced", "public");
    s3.copyObject(
        request ->
            request
                .sourceBucket(bucket)
                .sourceKey("secret")
                .destinationBucket(bucket)
                .destinationKey("replaced"));
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(bucket).key("parts")).uploadId();
    String etag =
        s3.uploadPartCopy(
                request ->
                    request
                        .sourceBucket(bucket)
                        .sourceKey("secret")
                        .destinationBucket(bucket)
                        .destinationKey("parts")
                        .uploadId(uploadId)
                        .partNumber(1))
            .copyPartResult()
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    s3.completeMultipartUpload(
        request ->
            request
                .bucket(bucket)
                .key("parts")
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(part)));

    assertThat(client.getStatus("/" + bucket).mode()).isEqualTo(0700);
    assertThat(client.listDirectory("/" + bucket))
        .extracting(FileStatus::mode)
        .containsExactly(0600, 0600, 0600);
  }

  @ParameterizedTest
  @CsvSource({"scratch.localhost, 400", "A.b.LOCALHOST., 400", "localhost, 403", "other, 403"})
  void virtualHostedRequestIsRefusedBeforeItsSignatureCounts(String host, int expectedStatus)
      throws IOException {
    URI endpoint = gateway.getEndpoint();
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      String head = "GET /a/b HTTP/1.1\r\nHost: " + host + ":9000\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
      String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(response).startsWith("HTTP/1.1 " + expectedStatus);
      assertThat(response.contains("path-style")).isEqualTo(expectedStatus == 400);
    }
  }

  @Test
  void slowCopySendsItsStatusBeforeItFinishes() throws IOException {
    String etag = putText("source", "text");
    List<LocalNode> nodes = CLUSTER.getCluster().getNodes(ServerRole.STORAGE);
    ExecutionInterceptor resumer =
        new ExecutionInterceptor() {
          @Override
          public void afterTransmission(
              Context.AfterTransmission context, ExecutionAttributes attributes) {
            assertThat(context.httpResponse().statusCode()).isEqualTo(200);
            resumeNodes(nodes);
          }
        };
    try (S3Client copier =
        gateway
            .configureClient(key)
            .overrideConfiguration(configuration -> configuration.addExecutionInterceptor(resumer))
            .build()) {
      for (LocalNode node : nodes) {
        node.pause();
      }
      assertThat(
              copier
                  .copyObject(
                      request ->
                          request
                              .sourceBucket(bucket)
                              .sourceKey("source")
                              .destinationBucket(bucket)
                              .destinationKey("copy"))
                  .copyObjectResult()
                  .eTag())
          .isEqualTo(etag);
    } finally {
      resumeNodes(nodes);
    }
    assertThat(getText("copy")).isEqualTo("text");
  }

  private static void resumeNodes(List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      try {
        node.resume();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the key's time in a listing, a HEAD and a GET. It must be the bucket's only key. */
  private List<Instant> listTimes(String objectKey) {
    return List.of(
        s3.listObjectsV2(request -> request.bucket(bucket)).contents().get(0).lastModified(),
        s3.headObject(request -> request.bucket(bucket).key(objectKey)).lastModified(),
        s3.getObjectAsBytes(request -> request.bucket(bucket).key(objectKey))
            .response()
            .lastModified());
  }

  @Test
  void appendNeedsTheCurrentLength() {
    appendText("log", 0, "one,");
    assertThat(appendText("log", 4, "two").eTag()).isEqualTo(getEtag("log"));
    assertError("InvalidWriteOffset", () -> appendText("log", 4, "again"));
    assertError("InvalidWriteOffset", () -> appendText("log", 0, "again"));
    assertError("NoSuchKey", () -> appendText("absent", 1, "text"));
    assertThat(getText("log")).isEqualTo("one,two");
  }

  @Test
  void exactlyOneConditionalWriteSucceeds() throws Exception {
    for (int round = 0; round < 6; round++) {
      String etag = round == 0 ? null : getEtag("commit");
      List<Callable<String>> writers = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        String text = round + "-" + index;
        S3Client writer = index % 2 == 0 ? s3 : otherS3;
        writers.add(
            () -> {
              try {
                writer.putObject(
                    request ->
                        request
                            .bucket(bucket)
                            .key("commit")
                            .ifMatch(etag)
                            .ifNoneMatch(etag == null ? "*" : null),
                    RequestBody.fromString(text));
                return text;
              } catch (S3Exception e) {
                assertThat(e.statusCode()).isEqualTo(412);
                return "";
              }
            });
      }
      assertThat(String.join("", runConcurrently(writers))).isEqualTo(getText("commit"));
    }
  }

  @Test
  void keyIsNeverAbsentDuringOverwrites() throws Exception {
    putText("directory/file", "0".repeat(1000));
    AtomicBoolean finished = new AtomicBoolean();
    Callable<String> writer =
        () -> {
          try {
            for (int index = 0; index < 60; index++) {
              putText("directory/file", Integer.toString(index % 10).repeat(1000));
            }
            return "";
          } finally {
            finished.set(true);
          }
        };
    Callable<String> reader =
        () -> {
          while (!finished.get()) {
            assertThat(getText("directory/file")).matches("(\\d)\\1{999}");
            getEtag("directory/file");
          }
          return "";
        };
    Callable<String> copier =
        () -> {
          while (!finished.get()) {
            otherS3.copyObject(
                request ->
                    request
                        .sourceBucket(bucket)
                        .sourceKey("directory/file")
                        .destinationBucket(bucket)
                        .destinationKey("copy"));
            assertThat(getText("copy")).matches("(\\d)\\1{999}");
          }
          return "";
        };
    runConcurrently(List.of(writer, reader, reader, copier));
  }

  @Test
  void corruptedOrInterruptedUploadChangesNothing() throws Exception {
    putText("directory/old", "old");
    assertError(
        "BadDigest",
        () ->
            s3.putObject(
                request -> request.bucket(bucket).key("directory/old").checksumCRC32("AAAAAA=="),
                RequestBody.fromString("new")));
    assertError(
        "BadDigest",
        () ->
            s3.putObject(
                request -> request.bucket(bucket).key("new/file").contentMD5("A".repeat(22) + "=="),
                RequestBody.fromString("new")));
    assertThat(getText("directory/old")).isEqualTo("old");

    URI url = presignPut("directory/new");
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String head =
          "PUT %s?%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 9\r\n\r\npart"
              .formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.getUsage("/" + bucket).reservedBytes() > 0);
      s3.deleteObject(request -> request.bucket(bucket).key("directory/old"));
      assertThat(listKeys()).isEmpty();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.getUsage("/" + bucket).reservedBytes() == 0);
    assertThat(client.listDirectory("/" + bucket)).isEmpty();
  }

  @Test
  void keysStayTextAndAreListedInByteOrder() {
    List<String> keys =
        List.of(
                " a+b%2F;c?#",
                "<&>\"'\r\n",
                "a-1/x",
                "a.b",
                "a/",
                "a/b/c",
                "a0",
                "e/",
                "\\",
                "\uff21",
                "\ud83d\ude00")
            .stream()
            .sorted(Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned))
            .toList();
    keys.forEach(name -> putText(name, name.endsWith("/") ? "" : name));
    assertThat(listKeys()).isEqualTo(keys);
    assertThat(s3.listObjects(request -> request.bucket(bucket)).contents())
        .extracting(S3Object::key)
        .isEqualTo(keys);
    ListObjectsV2Response page =
        s3.listObjectsV2(request -> request.bucket(bucket).prefix("a").delimiter("/"));
    assertThat(page.commonPrefixes())
        .extracting(CommonPrefix::prefix)
        .containsExactly("a-1/", "a/");
    assertThat(page.contents()).extracting(S3Object::key).containsExactly("a.b", "a0");

    List<ObjectIdentifier> identifiers =
        keys.stream().map(name -> ObjectIdentifier.builder().key(name).build()).toList();
    assertError("BucketNotEmpty", () -> s3.deleteBucket(request -> request.bucket(bucket)));
    assertThat(
            s3.deleteObjects(
                    request -> request.bucket(bucket).delete(delete -> delete.objects(identifiers)))
                .errors())
        .isEmpty();
    s3.deleteBucket(request -> request.bucket(bucket));
    assertThat(s3.listBuckets().buckets()).extracting(Bucket::name).doesNotContain(bucket);
    assertError("NoSuchBucket", () -> putText("file", "text"));
  }

  @Test
  void twoKeysNeverNameOneFile() {
    putText("a/b", "text");
    for (String alias : List.of("a//b", "a/./b", "a/c/../b", "/a/b")) {
      assertError("InvalidArgument", () -> putText(alias, "alias"));
      assertError("NoSuchKey", () -> getText(alias));
      s3.deleteObject(request -> request.bucket(bucket).key(alias));
    }
    for (String conflict : List.of("a", "a/b/", "a/b/c")) {
      assertError("OperationAborted", () -> putText(conflict, ""));
      assertError("NoSuchKey", () -> getText(conflict));
      s3.deleteObject(request -> request.bucket(bucket).key(conflict));
    }
    assertThat(getText("a/b")).isEqualTo("text");
  }

  @Test
  void unsupportedFeaturesAreRefused() {
    PutObjectRequest put = PutObjectRequest.builder().bucket(bucket).key("file").build();
    for (PutObjectRequest request :
        List.of(
            put.copy(builder -> builder.tagging("a=b")),
            put.copy(builder -> builder.acl(ObjectCannedACL.PUBLIC_READ)),
            put.copy(builder -> builder.ifNoneMatch("\"etag\"")),
            put.copy(builder -> builder.serverSideEncryption(ServerSideEncryption.AES256)))) {
      assertError("NotImplemented", () -> s3.putObject(request, RequestBody.empty()));
    }
    assertError("NotImplemented", () -> s3.deleteBucketPolicy(request -> request.bucket(bucket)));
    assertError(
        "NotImplemented",
        () ->
            s3.putObjectAcl(
                request -> request.bucket(bucket).key("file").acl(ObjectCannedACL.PRIVATE)));
    assertThat(listKeys()).isEmpty();
  }

  @Test
  void presignedUrlPermitsOnlyItsRequest() throws Exception {
    URI url = presignPut("a b");
    assertThat(sendPut(url).statusCode()).isEqualTo(200);
    assertThat(getText("a b")).isEqualTo("text");
    assertThat(sendPut(URI.create(url.toString().replace("a%20b", "other"))).body())
        .contains("SignatureDoesNotMatch");
    assertThat(sendPut(gateway.getEndpoint().resolve(url.getRawPath())).body())
        .contains("AccessDenied");
  }

  @Test
  void deletedKeyIsRefused() throws IOException {
    AwsBasicCredentials temporary = S3Gateway.createKey(CLUSTER.getUri(), "bob");
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    assertThat(runner.expectSuccess("access-key", "list", "--json"))
        .contains(temporary.accessKeyId())
        .doesNotContain(temporary.secretAccessKey());
    try (S3Client user = gateway.configureClient(temporary).build()) {
      user.listBuckets();
      runner.expectSuccess("access-key", "delete", temporary.accessKeyId());
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertError("InvalidAccessKeyId", user::listBuckets));
    }
    try (Stream<Path> files =
        Files.list(
            CLUSTER.getCluster().getNodes(ServerRole.METADATA).get(0).getLogFile().getParent())) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        assertThat(Files.readString(log)).doesNotContain(temporary.secretAccessKey());
      }
    }
  }

  @Test
  void fileOfASnapshotHasAnEmptyTagSet() throws IOException {
    putText("file", "text");
    client.getSnapshots().create("/" + bucket, "first");
    assertThat(
            s3.getObjectTagging(request -> request.bucket(bucket).key(".snapshot/first/file"))
                .tagSet())
        .isEmpty();
  }

  @Test
  void snapshotIsReadableButNeitherListedNorWritable() throws IOException {
    putText("directory/file", "old");
    new CommandRunner(Map.of())
        .expectSuccess(
            "snapshot", "create", "--uri", CLUSTER.getUri(), getPath("directory"), "first");
    s3.deleteObject(request -> request.bucket(bucket).key("directory/file"));
    String saved = "directory/.snapshot/first/file";

    assertThat(getText(saved)).isEqualTo("old");
    assertThat(getEtag(saved)).isNotEmpty();
    assertThat(listKeys()).containsExactly("directory/");
    assertError(
        "AccessDenied",
        () ->
            s3.listObjectsV2(
                request -> request.bucket(bucket).prefix("directory/.snapshot/first/")));
    assertError("AccessDenied", () -> putText(saved, "new"));
    assertError(
        "AccessDenied", () -> s3.deleteObject(request -> request.bucket(bucket).key(saved)));
  }

  @Test
  void snapshotsAndMirrorsKeepTheHeaders() throws IOException {
    s3.putObject(
        request ->
            request
                .bucket(bucket)
                .key("source/file")
                .contentType("a/b")
                .metadata(Map.of("schema", "7")),
        RequestBody.fromString("text"));
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    runner.expectSuccess("snapshot", "create", getPath("source"), "first");
    runner.expectSuccess("sync", "--snapshot", "first", getPath("source"), getPath("mirror"));

    for (String name : List.of("source/.snapshot/first/file", "mirror/file")) {
      assertThat(s3.headObject(request -> request.bucket(bucket).key(name)))
          .extracting(response -> response.contentType(), response -> response.metadata())
          .containsExactly("a/b", Map.of("schema", "7"));
    }
  }

  @Test
  void stalledDocumentsStayWithinTheGatewaysMemory() throws Exception {
    URI url = presignPut("directory/");
    String head =
        "PUT %s?%s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n400000\r\n"
            .formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority());
    List<Socket> sockets = new ArrayList<>();
    try {
      // Together the bodies exceed the heap.
      for (int index = 0; index < 40; index++) {
        Socket socket = new Socket(url.getHost(), url.getPort());
        sockets.add(socket);
        socket.getOutputStream().write(head.getBytes(UTF_8));
        socket.getOutputStream().write(new byte[3 << 20]);
      }
      putText("file", "text");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(gateway.getProcess().readLog()).doesNotContain("OutOfMemoryError");
  }

  private PutObjectResponse appendText(String objectKey, long offset, String text) {
    return s3.putObject(
        request -> request.bucket(bucket).key(objectKey).writeOffsetBytes(offset),
        RequestBody.fromString(text));
  }

  private URI presignPut(String objectKey) {
    try (S3Presigner presigner = gateway.createPresigner(key)) {
      return URI.create(
          presigner
              .presignPutObject(
                  request ->
                      request
                          .signatureDuration(Duration.ofHours(1))
                          .putObjectRequest(put -> put.bucket(bucket).key(objectKey)))
              .url()
              .toString());
    }
  }

  private static HttpResponse<String> sendPut(URI url) throws IOException, InterruptedException {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(url).PUT(BodyPublishers.ofString("text")).build(),
            BodyHandlers.ofString());
  }

  private static List<String> runConcurrently(List<Callable<String>> tasks) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<String> results = new ArrayList<>();
      for (Future<String> result : executor.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    } finally {
      executor.shutdown();
    }
  }
}
