import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Measures an S3 endpoint without TLS by a closed loop, and verifies what it reads. Payloads are
 * unsigned. It reads AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
 *
 * <p>Usage: java MeasureS3.java put|get|list BUCKET CALLER_COUNT REQUEST_COUNT OBJECT_BYTES
 */
public final class MeasureS3 implements AutoCloseable {
  private static final URI ENDPOINT = URI.create(System.getenv("AWS_ENDPOINT_URL"));

  private final Socket socket = new Socket(ENDPOINT.getHost(), ENDPOINT.getPort());
  private final InputStream input = new BufferedInputStream(socket.getInputStream());
  private final OutputStream output = new BufferedOutputStream(socket.getOutputStream());
  private byte[] response = new byte[0];

  private MeasureS3() throws IOException {
    socket.setTcpNoDelay(true);
  }

  public static void main(String[] arguments) throws Exception {
    String operation = arguments[0];
    String bucket = "/" + arguments[1];
    long[] latencyNanos = new long[Integer.parseInt(arguments[3])];
    byte[] pattern = new byte[Integer.parseInt(arguments[4])];
    new Random(1).nextBytes(pattern);
    try (MeasureS3 connection = new MeasureS3()) {
      if (connection.sendRequest("PUT", bucket, "", new byte[0]) > 409) {
        throw new IOException("cannot create " + bucket);
      }
    }
    AtomicInteger nextIndex = new AtomicInteger();
    List<Callable<Void>> callers = new ArrayList<>();
    while (callers.size() < Integer.parseInt(arguments[2])) {
      byte[] content = pattern.clone();
      callers.add(
          () -> {
            try (MeasureS3 connection = new MeasureS3()) {
              for (int index; (index = nextIndex.getAndIncrement()) < latencyNanos.length; ) {
                long startNanos = System.nanoTime();
                connection.runOperation(operation, bucket, index, content);
                latencyNanos[index] = System.nanoTime() - startNanos;
              }
            }
            return null;
          });
    }
    var executor = Executors.newCachedThreadPool();
    long startNanos = System.nanoTime();
    var results = executor.invokeAll(callers);
    double rate = latencyNanos.length * 1e9 / (System.nanoTime() - startNanos);
    executor.shutdown();
    for (var result : results) {
      result.get();
    }
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%s: %.0f requests/s, %.0f MB/s, p50 %.1f ms, p99 %.1f ms%n",
        operation,
        rate,
        rate * pattern.length / 1e6,
        latencyNanos[latencyNanos.length / 2] / 1e6,
        latencyNanos[latencyNanos.length * 99 / 100] / 1e6);
  }

  private void runOperation(String operation, String bucket, int index, byte[] content)
      throws Exception {
    ByteBuffer.wrap(content).putInt(index);
    String path = bucket + "/" + index;
    byte[] empty = new byte[0];
    boolean correct =
        switch (operation) {
          case "put" -> sendRequest("PUT", path, "", content) == 200;
          case "get" ->
              sendRequest("GET", path, "", empty) == 200 && Arrays.equals(response, content);
          case "list" ->
              sendRequest("GET", bucket, "list-type=2&start-after=" + index % 800, empty) == 200
                  && new String(response, UTF_8).contains("<KeyCount>1000<");
          default -> throw new IllegalArgumentException("unknown operation=" + operation);
        };
    if (!correct) {
      throw new IOException(
          "wrong response for "
              + path
              + ": "
              + new String(response, 0, Math.min(400, response.length), UTF_8));
    }
  }

  /** Returns the status. */
  private int sendRequest(String method, String path, String query, byte[] body) throws Exception {
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replaceAll("[-:]", "");
    String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
    String names = "host;x-amz-content-sha256;x-amz-date";
    String headers =
        "host:"
            + ENDPOINT.getAuthority()
            + "\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:"
            + time
            + "\n";
    String request = String.join("\n", method, path, query, headers, names, "UNSIGNED-PAYLOAD");
    String hash =
        HexFormat.of()
            .formatHex(MessageDigest.getInstance("SHA-256").digest(request.getBytes(UTF_8)));
    byte[] key = ("AWS4" + System.getenv("AWS_SECRET_ACCESS_KEY")).getBytes(UTF_8);
    List<String> texts = new ArrayList<>(List.of(scope.split("/")));
    texts.add(String.join("\n", "AWS4-HMAC-SHA256", time, scope, hash));
    Mac signer = Mac.getInstance("HmacSHA256");
    for (String text : texts) {
      signer.init(new SecretKeySpec(key, "HmacSHA256"));
      key = signer.doFinal(text.getBytes(UTF_8));
    }
    String head =
        (method + " " + path + (query.isEmpty() ? "" : "?" + query) + " HTTP/1.1\n" + headers)
            + ("authorization: AWS4-HMAC-SHA256 Credential=" + System.getenv("AWS_ACCESS_KEY_ID"))
            + ("/"
                + scope
                + ",SignedHeaders="
                + names
                + ",Signature="
                + HexFormat.of().formatHex(key))
            + ("\ncontent-length: " + body.length + "\n\n");
    output.write(head.replace("\n", "\r\n").getBytes(UTF_8));
    output.write(body);
    output.flush();
    int status = Integer.parseInt(readLine().substring(9, 12));
    int length = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.regionMatches(true, 0, "content-length:", 0, 15)) {
        length = Integer.parseInt(line.substring(15).trim());
      }
    }
    response = response.length == length ? response : new byte[length];
    if (input.readNBytes(response, 0, length) < length) {
      throw new IOException("the response is incomplete");
    }
    return status;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int octet = input.read(); octet >= 0 && octet != '\n'; octet = input.read()) {
      line.append((char) octet);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
