package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.util.BufferUtil;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Compares the parsers of heads, signatures and bodies with the signer of the AWS SDK. */
class SignedRequestPropertyTest {
  private static final String SECRET = "0123456789abcdefghij";
  private static final Instant NOW = Instant.parse("2027-01-10T05:30:00Z");

  enum Form {
    HASHED(true, false, true),
    UNSIGNED(false, false, true),
    SIGNED_CHUNKS(true, true, false),
    SIGNED_CHUNKS_WITH_TRAILER(true, true, true),
    UNSIGNED_CHUNKS_WITH_TRAILER(false, true, true),
    PRESIGNED(false, false, false);

    final boolean signed;
    final boolean chunked;
    final boolean checksummed;

    Form(boolean signed, boolean chunked, boolean checksummed) {
      this.signed = signed;
      this.chunked = chunked;
      this.checksummed = checksummed;
    }
  }

  /** {@code parts} has the method, the path, the query, and then each header's name and value. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record WireRequest(List<String> parts, byte[] body, String key, byte[] content) {}

  @Property(tries = 300, seed = "1")
  void signedRequestYieldsItsKeyAndContent(@ForAll long seed, @ForAll Form form)
      throws IOException {
    Random random = new Random(seed);
    WireRequest request = signRequest(random, form);
    assertThat(parseHead(request.parts()).getKey()).isEqualTo(request.key());
    assertThat(receiveRequest(request.parts(), request.body(), random, NOW))
        .isEqualTo(request.content());
    assertThatThrownBy(
            () -> receiveRequest(request.parts(), request.body(), random, NOW.plusSeconds(901)))
        .isInstanceOf(S3Exception.class);
  }

  @Property(tries = 1500, seed = "2")
  void damagedBodyIsRefusedOrHasTheSameContent(@ForAll long seed, @ForAll Form form)
      throws IOException {
    Random random = new Random(seed);
    WireRequest request = signRequest(random, form == Form.PRESIGNED ? Form.HASHED : form);
    byte[] body =
        RandomText.mutateText(random, new String(request.body(), ISO_8859_1)).getBytes(ISO_8859_1);
    try {
      assertThat(receiveRequest(request.parts(), body, random, NOW)).isEqualTo(request.content());
    } catch (S3Exception e) {
      assertThat(e.getError().status).isNotEqualTo(500);
    }
  }

  @Property(tries = 2000, seed = "3")
  void damagedHeadIsRefusedOrHasTheSameMeaning(@ForAll long seed, @ForAll Form form)
      throws IOException {
    Random random = new Random(seed);
    WireRequest request = signRequest(random, form);
    List<String> parts = new ArrayList<>(request.parts());
    int index = random.nextInt(parts.size());
    parts.set(index, RandomText.mutateText(random, parts.get(index)));
    try {
      assertThat(receiveRequest(parts, request.body(), random, NOW)).isEqualTo(request.content());
      RequestHead original = parseHead(request.parts());
      RequestHead accepted = parseHead(parts);
      assertThat(accepted.path()).isEqualTo(original.path());
      assertThat(accepted.parameters()).isEqualTo(original.parameters());
      assertThat(accepted.headers().get("x-amz-meta-name"))
          .isEqualToNormalizingWhitespace(original.headers().get("x-amz-meta-name"));
    } catch (S3Exception e) {
      assertThat(e.getError().status).isNotEqualTo(500);
    }
  }

  @Property(tries = 200, seed = "4")
  void combinedCrcIsThatOfTheConcatenation(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] content = createContent(random);
    int split = random.nextInt(content.length + 1);
    for (ChecksumAlgorithm algorithm :
        List.of(ChecksumAlgorithm.CRC32, ChecksumAlgorithm.CRC32C, ChecksumAlgorithm.CRC64NVME)) {
      MessageDigest digest = algorithm.createDigest();
      byte[] first = digest.digest(Arrays.copyOf(content, split));
      byte[] second = digest.digest(Arrays.copyOfRange(content, split, content.length));
      assertThat(algorithm.combineCrcs(first, second, content.length - split))
          .isEqualTo(digest.digest(content));
    }
  }

  @Test
  void crc64HasTheCatalogsCheckValue() {
    assertThat(ChecksumAlgorithm.CRC64NVME.createDigest().digest("123456789".getBytes(UTF_8)))
        .asHexString()
        .isEqualTo("AE8B14860A799888");
  }

  private static byte[] createContent(Random random) {
    byte[] content = new byte[random.nextInt(random.nextInt(8) == 0 ? 300_000 : 40)];
    random.nextBytes(content);
    return content;
  }

  private static WireRequest signRequest(Random random, Form form) throws IOException {
    byte[] content = createContent(random);
    String key = "k" + RandomText.createText(random, 12);
    SdkHttpRequest request =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .protocol("https")
            .host("127.0.0.1")
            .encodedPath("/bucket/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key))
            .putRawQueryParameter("uploadId", RandomText.createText(random, 6))
            .putHeader("x-amz-meta-name", "a  b")
            .putHeader("Content-Length", Integer.toString(content.length))
            .build();
    SignedRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                signing -> {
                  signing
                      .identity(AwsCredentialsIdentity.create("KEY", SECRET))
                      .request(request)
                      .payload(ContentStreamProvider.fromByteArray(content))
                      .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(NOW, ZoneOffset.UTC))
                      .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                      .putProperty(AwsV4HttpSigner.REGION_NAME, "any-region")
                      .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                      .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                      .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, form.signed)
                      .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, form.chunked);
                  if (form.checksummed) {
                    signing.putProperty(
                        AwsV4HttpSigner.CHECKSUM_ALGORITHM,
                        List.of(
                                DefaultChecksumAlgorithm.CRC32,
                                DefaultChecksumAlgorithm.CRC32C,
                                DefaultChecksumAlgorithm.SHA1,
                                DefaultChecksumAlgorithm.SHA256)
                            .get(random.nextInt(4)));
                  }
                  if (form == Form.PRESIGNED) {
                    signing
                        .putProperty(
                            AwsV4HttpSigner.AUTH_LOCATION,
                            AwsV4FamilyHttpSigner.AuthLocation.QUERY_STRING)
                        .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, Duration.ofMinutes(15));
                  }
                });
    List<String> parts =
        new ArrayList<>(
            List.of(
                "PUT",
                signed.request().encodedPath(),
                signed.request().encodedQueryParameters().orElse("")));
    signed.request().forEachHeader((name, values) -> parts.addAll(List.of(name, values.get(0))));
    return new WireRequest(
        parts, signed.payload().orElseThrow().newStream().readAllBytes(), key, content);
  }

  private static RequestHead parseHead(List<String> parts) throws S3Exception {
    List<HttpField> fields = new ArrayList<>();
    for (int index = 3; index < parts.size(); index += 2) {
      fields.add(new HttpField(parts.get(index), parts.get(index + 1)));
    }
    return RequestHead.parse(parts.get(0), parts.get(1), parts.get(2), fields);
  }

  /** Returns the verified content of a body that arrives in random fragments. */
  private static byte[] receiveRequest(List<String> parts, byte[] body, Random random, Instant now)
      throws IOException {
    RequestHead head = parseHead(parts);
    Signature.Chain chain = Signature.parse(head, now).verifyRequest(head, SECRET.getBytes(UTF_8));
    assertThat(Operation.selectOperation(head, head.mergeHeaders()))
        .isEqualTo(Operation.UPLOAD_PART);
    Payload payload = new Payload(head.mergeHeaders(), chain);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (int offset = 0; offset < body.length; ) {
      int length =
          Math.min(body.length - offset, 1 + random.nextInt(random.nextBoolean() ? 8 : 40_000));
      for (ByteBuffer slice : payload.decodeBytes(ByteBuffer.wrap(body, offset, length))) {
        BufferUtil.writeTo(slice, content);
      }
      offset += length;
    }
    payload.finishBody();
    return content.toByteArray();
  }
}
