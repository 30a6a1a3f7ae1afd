package io.chainfs.gateway.support;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.util.NanoTime;

/** Answers a request from one version of its file. */
public record FileReads(HttpExchange exchange, ChainFsClient client, Executor executor) {
  private static final long RETRY_TIMEOUT_SECONDS = 60;

  /** May block. Its result completes when it no longer needs {@code input}. */
  public interface Sender {
    CompletableFuture<?> sendResponse(ChainFsInputStream input) throws IOException;
  }

  public static void checkRetryTimeout(HttpExchange exchange, long startNanos)
      throws ChainFsException {
    if (NanoTime.secondsSince(startNanos) >= RETRY_TIMEOUT_SECONDS) {
      throw new ChainFsException(
          ErrorCode.TIMEOUT,
          "%s changed during every attempt for %d s"
              .formatted(exchange.getPath(), RETRY_TIMEOUT_SECONDS));
    }
  }

  /** Opens the path again if its file is replaced or truncated before anything was sent. */
  public CompletableFuture<Void> readFile(Sender sender) throws IOException {
    return readFile(sender, NanoTime.now());
  }

  private CompletableFuture<Void> readFile(Sender sender, long startNanos) throws IOException {
    checkRetryTimeout(exchange, startNanos);
    ChainFsInputStream input = client.open(exchange.getPath());
    return Tasks.finishAsync(
            Tasks.startAsync(() -> sender.sendResponse(input), Runnable::run),
            () -> {},
            input,
            executor)
        .exceptionallyCompose(
            error -> {
              ErrorCode code = ChainFsException.from(error).getCode();
              if (exchange.getResponse().isCommitted()
                  || (code != ErrorCode.FILE_NOT_FOUND && code != ErrorCode.FILE_TRUNCATED)) {
                return CompletableFuture.failedFuture(error);
              }
              exchange.getResponse().reset();
              exchange.getResponse().setStatus(HttpStatus.OK_200);
              return Tasks.startAsync(
                  () -> exchange.getSocket().callReadOnly(() -> readFile(sender, startNanos)),
                  executor);
            });
  }
}
