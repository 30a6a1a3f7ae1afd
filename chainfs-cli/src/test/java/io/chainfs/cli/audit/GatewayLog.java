package io.chainfs.cli.audit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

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
 * Writes and reads one log through gateways, as docs/gateway.md prescribes. A lost connection is
 * resumed at any gateway, so the history has one writer, whose bytes must be stored exactly once.
 */
final class GatewayLog {
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Pattern ACK = Pattern.compile("\"durable_length\":(\\d+)");
  private static final int WRITER_ID = 1;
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
  private final Content content;
  private Receiver receiver = new Receiver();
  private @Nullable WebSocket socket;
  private long writtenLength;
  private long ackedLength;

  GatewayLog(Recorder recorder, String path, List<String> gateways) {
    this.recorder = recorder;
    this.path = path;
    this.gateways = gateways;
    content = Content.forSubject(path);
  }

  void writeLog(BooleanSupplier shouldContinue) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean successful = recordCall(Operation.OPEN_WRITER, WRITER_ID, this::flushBytes);
    for (int count = 0; count < 500 && successful && shouldContinue.getAsBoolean(); count++) {
      writtenLength += random.nextInt(1, 1 << random.nextInt(1, 16));
      successful = recordCall(Operation.FLUSH, WRITER_ID, this::flushBytes);
      if (random.nextInt(50) == 0) {
        recordCall(Operation.READ, 0, this::readTail);
      }
      LockSupport.parkNanos(random.nextLong(20_000_000));
    }
    recordCall(Operation.CLOSE, WRITER_ID, this::closeFile);
    disconnect();
    recorder.writeFinalLength(path, WRITER_ID, writtenLength);
  }

  private WebSocket flushBytes(Recorder.Invocation invocation)
      throws IOException, InterruptedException {
    invocation.length = writtenLength;
    WebSocket current = socket == null ? connect() : socket;
    if (ackedLength < writtenLength) {
      byte[] bytes =
          content.generateBytes(WRITER_ID, ackedLength, (int) (writtenLength - ackedLength));
      current.sendBinary(ByteBuffer.wrap(bytes), true).join();
      if (ThreadLocalRandom.current().nextInt(100) == 0) {
        throw new IOException("the workload drops the connection before the ack");
      }
    }
    while (ackedLength < writtenLength) {
      receiveAck();
    }
    invocation.length = ackedLength;
    return current;
  }

  private void closeFile(Recorder.Invocation invocation) throws IOException, InterruptedException {
    flushBytes(invocation).sendText("close", true).join();
    String ack;
    do {
      ack = receiveAck();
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
      throw new ProtocolException("statusCode=" + response.statusCode() + " for uri=" + uri);
    }
    List<Run> runs = new ArrayList<>();
    content.decodeBytes(response.body(), offset, response.body().length, runs);
    invocation.length = offset + response.body().length;
    invocation.detail = runs.stream().map(Run::toString).collect(joining(" "));
  }

  private WebSocket connect() throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "ws://%s/stream/v1%s?op=APPEND&offset=%d&recover=true"
                .formatted(chooseGateway(), path, ackedLength));
    receiver = new Receiver();
    WebSocket current = HTTP_CLIENT.newWebSocketBuilder().buildAsync(uri, receiver).join();
    socket = current;
    receiveAck();
    return current;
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
      throw new ProtocolException(message);
    }
    ackedLength = Long.parseLong(matcher.group(1));
    return message;
  }

  /** Repeats the attempt after a lost connection, but not after an error from a gateway. */
  private boolean recordCall(Operation operation, int writerId, Attempt attempt) {
    long deadlineNanos = recorder.getTimeNanos() + SECONDS.toNanos(TIMEOUT_SECONDS);
    Call call =
        recorder.runCall(
            operation,
            path,
            writerId,
            invocation -> {
              while (true) {
                try {
                  attempt.run(invocation);
                  return;
                } catch (InterruptedException e) {
                  throw new IllegalStateException("a workload thread was interrupted", e);
                } catch (IOException | CompletionException e) {
                  disconnect();
                  if (e instanceof ProtocolException || recorder.getTimeNanos() > deadlineNanos) {
                    throw e;
                  }
                  LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
                }
              }
            });
    recorder.writeCall(call);
    return call.isSuccessful();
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
