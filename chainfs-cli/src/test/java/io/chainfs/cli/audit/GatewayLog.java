package io.chainfs.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One writer of a log, through gateways, as docs/use/gateway.md prescribes. It resumes at any
 * gateway after a lost connection or lease, until a resume is refused.
 */
final class GatewayLog {
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Pattern ACK = Pattern.compile("\"durable_length\":(\\d+)");
  private static final Pattern ERROR_CODE = Pattern.compile("\"code\":\"(\\w+)\"");
  private static final long TIMEOUT_SECONDS = 60;

  private interface Attempt {
    void run(Recorder.Invocation invocation) throws IOException, InterruptedException;
  }

  /** Queues a connection's text messages, and an empty one at its end. */
  private static final class Receiver implements WebSocket.Listener {
    final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final StringBuilder fragments = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
      fragments.append(text);
      if (last) {
        messages.add(fragments.toString());
        fragments.setLength(0);
      }
      socket.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      messages.add("");
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      messages.add("");
    }
  }

  private final Recorder recorder;
  private final String path;
  private final List<String> gateways;
  private final int writerId;
  private final Content content;
  private UUID writerUuid = UUID.randomUUID();
  private Receiver receiver = new Receiver();
  private @Nullable WebSocket socket;
  private long writtenLength;
  private long ackedLength;

  GatewayLog(Recorder recorder, String path, List<String> gateways, int writerId) {
    this.writerId = writerId;
    this.recorder = recorder;
    this.path = path;
    this.gateways = gateways;
    content = Content.forSubject(path);
  }

  /**
   * Takes the file over, as a retry after a lost connection must.
   *
   * @param competing records the takeover as a lease recovery, which excuses a lost lease
   */
  boolean openFile(boolean competing) {
    Call call =
        recordCall(
            Operation.OPEN_WRITER,
            writerId,
            invocation -> {
              writerUuid = UUID.randomUUID();
              try {
                connect("recover=true");
              } catch (ChainFsException e) {
                throw e.getCode() == ErrorCode.LEASE_HELD && competing
                    ? new IOException("another takeover came first", e)
                    : e;
              }
              writtenLength = ackedLength;
              invocation.length = ackedLength;
            });
    if (competing) {
      recorder.writeCall(
          new Call(
              Operation.RECOVER_LEASE,
              path,
              0,
              call.startNanos(),
              call.endNanos(),
              call.outcome(),
              0,
              ""));
    }
    return call.isSuccessful();
  }

  void writeRecords(int maxCount, BooleanSupplier shouldContinue) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean successful = true;
    for (int count = 0; count < maxCount && successful && shouldContinue.getAsBoolean(); count++) {
      long nowNanos = recorder.getTimeNanos();
      recorder.writeCall(
          new Call(
              Operation.WRITTEN, path, writerId, nowNanos, nowNanos, Call.OK, writtenLength, ""));
      writtenLength += random.nextInt(1, 1 << random.nextInt(1, 16));
      successful = recordCall(Operation.FLUSH, writerId, this::flushBytes).isSuccessful();
      recorder.flushCount.add(successful ? 1 : 0);
      if (random.nextInt(50) == 0) {
        recordCall(Operation.READ, 0, this::readTail);
      }
      LockSupport.parkNanos(random.nextLong(20_000_000));
    }
    if (successful) {
      recordCall(Operation.CLOSE, writerId, this::closeFile);
    }
    disconnect();
    recorder.writeFinalLength(path, writerId, writtenLength);
  }

  private WebSocket flushBytes(Recorder.Invocation invocation)
      throws IOException, InterruptedException {
    invocation.length = writtenLength;
    WebSocket current = socket == null ? connect("recover=true&offset=" + ackedLength) : socket;
    if (ackedLength < writtenLength) {
      byte[] bytes =
          content.generateBytes(writerId, ackedLength, (int) (writtenLength - ackedLength));
      current.sendBinary(ByteBuffer.wrap(bytes), true).join();
      if (ThreadLocalRandom.current().nextInt(30) == 0) {
        throw new IOException("the workload drops the connection before the ack");
      }
    }
    while (ackedLength < writtenLength) {
      receiveStreamAck();
    }
    invocation.length = ackedLength;
    return current;
  }

  private void closeFile(Recorder.Invocation invocation) throws IOException, InterruptedException {
    flushBytes(invocation).sendText("close", true).join();
    String ack;
    do {
      ack = receiveStreamAck();
    } while (!ack.contains("\"closed\":true"));
  }

  private void readTail(Recorder.Invocation invocation) throws IOException, InterruptedException {
    long offset = ThreadLocalRandom.current().nextLong(ackedLength + 1);
    URI uri =
        URI.create(
            "http://%s/webhdfs/v1%s?op=OPEN&offset=%d".formatted(chooseGateway(), path, offset));
    HttpResponse<byte[]> response =
        HTTP_CLIENT.send(
            HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw parseError(new String(response.body(), UTF_8));
    }
    List<Run> runs = new ArrayList<>();
    content.decodeBytes(response.body(), offset, response.body().length, runs);
    invocation.length = offset + response.body().length;
    invocation.detail = runs.stream().map(Run::toString).collect(joining(" "));
  }

  /** A gateway of 0.2.0 ignores {@code writer}, and needs {@code recover} for a resume. */
  private WebSocket connect(String parameters) throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "ws://%s/stream/v1%s?op=APPEND&writer=%s&%s"
                .formatted(chooseGateway(), path, writerUuid, parameters));
    receiver = new Receiver();
    WebSocket current = HTTP_CLIENT.newWebSocketBuilder().buildAsync(uri, receiver).join();
    socket = current;
    receiveAck();
    return current;
  }

  /** Only the refusal of a resume ends the writer. */
  private String receiveStreamAck() throws IOException, InterruptedException {
    try {
      return receiveAck();
    } catch (ChainFsException e) {
      throw e.getCode() == ErrorCode.LEASE_LOST ? new IOException("the stream was fenced", e) : e;
    }
  }

  private static IOException parseError(String message) {
    Matcher matcher = ERROR_CODE.matcher(message);
    if (!matcher.find()) {
      return new ProtocolException(message);
    }
    ErrorCode code = ErrorCode.valueOf(matcher.group(1));
    // A stopping gateway refuses requests.
    return code == ErrorCode.UNAVAILABLE
        ? new IOException(message)
        : new ChainFsException(code, message);
  }

  private String receiveAck() throws IOException, InterruptedException {
    String message = receiver.messages.poll(TIMEOUT_SECONDS, SECONDS);
    if (message == null) {
      throw new ProtocolException("no message within timeoutSeconds=" + TIMEOUT_SECONDS);
    }
    if (message.isEmpty()) {
      throw new IOException("the connection has ended");
    }
    Matcher matcher = ACK.matcher(message);
    if (!matcher.find()) {
      throw parseError(message);
    }
    ackedLength = Long.parseLong(matcher.group(1));
    return message;
  }

  /** Repeats the attempt after a lost connection, but not after an error from a gateway. */
  private Call recordCall(Operation operation, int callerId, Attempt attempt) {
    long deadlineNanos = recorder.getTimeNanos() + SECONDS.toNanos(TIMEOUT_SECONDS);
    Call call =
        recorder.runCall(
            operation,
            path,
            callerId,
            invocation -> {
              while (true) {
                try {
                  attempt.run(invocation);
                  return;
                } catch (InterruptedException e) {
                  throw new IllegalStateException("a workload thread was interrupted", e);
                } catch (IOException | CompletionException e) {
                  disconnect();
                  if (e instanceof ProtocolException
                      || e instanceof ChainFsException
                      || recorder.getTimeNanos() > deadlineNanos) {
                    throw e;
                  }
                  LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
                }
              }
            });
    recorder.writeCall(call);
    return call;
  }

  private void disconnect() {
    if (socket != null) {
      socket.abort();
      socket = null;
    }
  }

  private String chooseGateway() {
    return gateways.get(ThreadLocalRandom.current().nextInt(gateways.size()));
  }
}
