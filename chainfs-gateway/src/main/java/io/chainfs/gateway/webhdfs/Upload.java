package io.chainfs.gateway.webhdfs;

import io.chainfs.client.AbandonableAppend;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.InputSpool;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;

/** {@code CREATE} and {@code APPEND}. Both respond after the file is closed, and thus durable. */
record Upload(Exchange exchange, ChainFsClient client, String path, Executor executor) {
  /**
   * An interrupted upload replaces nothing. A replacement keeps the old mode unless one is named.
   */
  CompletableFuture<?> createFile() throws IOException {
    CreateOptions options =
        CreateOptions.DEFAULT
            .withOverwrite(exchange.getFlag("overwrite", false) || hasOverwriteCreateFlag())
            .withCreateParents(exchange.getFlag("createparent", true))
            .withBlockSize(
                exchange
                    .findLong("blocksize")
                    .filter(size -> size > 0)
                    .map(size -> Math.max(size, Limits.MIN_BLOCK_BYTES))
                    .orElse(0L))
            .withMode(Mutations.parseMode(exchange, CreateOptions.DEFAULT.mode()));
    exchange.getSocket().runWhileConnected(() -> checkDestination(options.overwrite()));
    if (Redirects.sendLocation(exchange)) {
      return CompletableFuture.completedFuture(null);
    }
    boolean keepAttributes = Mutations.findMode(exchange).isEmpty();
    StagedFile file =
        exchange.getSocket().callWhileConnected(() -> client.createStaged(path, options));
    // A staged file is published after the whole body, so nothing needs to be spooled.
    InputSpool emptySpool = new InputSpool();
    emptySpool.sealInput();
    CompletableFuture<Void> abandoned = new CompletableFuture<>();
    abandoned.thenRun(file.getOutput()::abort);
    return Tasks.finishAsync(
        copyBody(exchange.getRequest(), emptySpool, file.getOutput(), abandoned)
            .thenCompose(copied -> file.finishContentAsync())
            .whenComplete((length, error) -> abandoned.cancel(false)),
        () -> {
          exchange.getSocket().runWhileConnected(() -> file.publish(keepAttributes));
          exchange.getResponse().setStatus(HttpStatus.CREATED_201);
        },
        file,
        executor);
  }

  /** An interrupted request gets no success, and leaves a prefix of its body in the closed file. */
  CompletableFuture<?> appendToFile() throws IOException {
    MonitoredEndPoint socket = exchange.getSocket();
    if (socket.callWhileConnected(() -> client.getStatus(path, LengthMode.SEALED)).directory()) {
      throw new ChainFsException(
          ErrorCode.FILE_ALREADY_EXISTS, path + " already exists as a directory");
    }
    if (Redirects.sendLocation(exchange)) {
      return CompletableFuture.completedFuture(null);
    }
    InputSpool spool = new InputSpool();
    PrefetchingSource source = new PrefetchingSource(exchange.getRequest(), spool);
    AbandonableAppend append;
    try {
      append = socket.callWhileConnected(source::prefetchChunks, () -> client.startAppend(path));
    } catch (IOException | RuntimeException e) {
      try (source) {
        throw e;
      }
    }
    source.stopPrefetching();
    ChainFsOutputStream output = append.getOutput();
    long initialLength = output.getLength();
    CompletableFuture<Void> abandoned = new CompletableFuture<>();
    // Also completes if closed cancels abandoned. If the call fails, the lease expires.
    CompletableFuture<?> recoveryStarted =
        abandoned.thenCompose(unused -> append.abandonAsync()).exceptionally(error -> null);
    CompletableFuture<Void> transfer =
        Tasks.startAsync(
            () -> {
              socket.checkConnected();
              return copyBody(source, spool, output, abandoned);
            },
            Runnable::run);
    CompletableFuture<Long> closed =
        transfer
            .exceptionally(
                error -> {
                  // A close would store the buffered bytes whenever a stall ends.
                  if (output.getLength() > initialLength) {
                    abandoned.complete(null);
                  }
                  return null;
                })
            .thenCompose(unused -> output.closeAsync())
            .whenComplete((length, error) -> abandoned.cancel(false));
    return Tasks.finishAsync(
        recoveryStarted.thenCompose(unused -> transfer).thenCompose(unused -> closed),
        () -> {},
        source,
        executor);
  }

  private boolean hasOverwriteCreateFlag() {
    return exchange.findParameter("createflag").orElse("").matches("(?i).*\\boverwrite\\b.*");
  }

  /** Refuses before the redirect, so that the client sends no body. */
  private void checkDestination(boolean overwrite) throws IOException {
    FileStatus status;
    try {
      status = client.getStatus(path, LengthMode.SEALED);
    } catch (PathNotFoundException e) {
      if (path.endsWith("/")) {
        throw new IllegalArgumentException("the file name is empty in " + path, e);
      }
      return;
    }
    if (!overwrite || status.directory()) {
      throw new ChainFsException(ErrorCode.FILE_ALREADY_EXISTS, path + " already exists");
    }
    if (status.open()) {
      throw new ChainFsException(ErrorCode.LEASE_HELD, path + " is open for writing");
    }
  }

  private CompletableFuture<Void> copyBody(
      Content.Source source,
      InputSpool spool,
      ChainFsOutputStream output,
      CompletableFuture<Void> abandoned) {
    return RequestBody.copyToFile(
        source,
        exchange.getSocket(),
        spool,
        output,
        exchange.getRequest().getComponents().getExecutor(),
        abandoned);
  }
}
