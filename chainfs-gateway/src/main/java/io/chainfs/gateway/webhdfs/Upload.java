package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.RequestBody;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * {@code CREATE} and {@code APPEND}. Both stage their body, and publish it in one step once it is
 * complete and durable, so an interrupted request changes nothing.
 */
record Upload(Exchange exchange, ChainFsClient client, String path, Executor executor) {
  /** A replacement keeps the old mode unless one is named. */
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
    return publishBody(file, keepAttributes, HttpStatus.CREATED_201);
  }

  CompletableFuture<?> appendToFile() throws IOException {
    Precondition condition =
        new Precondition(path)
            .withLength(exchange.findCondition("offset").orElse(null))
            .withFileId(exchange.findCondition("fileid").orElse(null));
    MonitoredEndPoint socket = exchange.getSocket();
    FileStatus target = socket.callWhileConnected(() -> client.getStatus(path, LengthMode.SEALED));
    if (target.directory()) {
      throw new ChainFsException(
          ErrorCode.FILE_ALREADY_EXISTS, path + " already exists as a directory");
    }
    // Refuses before the redirect, so that the client sends no body. appendStaged decides.
    if (!exchange.getFlag("data", false)) {
      if (!target.suspended()) {
        checkClosed(target);
      }
      checkCondition("fileId", target.fileId(), condition.fileId());
      checkCondition("length", target.length(), condition.length());
    }
    if (Redirects.sendLocation(exchange)) {
      return CompletableFuture.completedFuture(null);
    }
    StagedFile file =
        socket.callWhileConnected(() -> client.withPreconditions(condition).appendStaged(path));
    return publishBody(file, /* keepAttributes= */ true, HttpStatus.OK_200);
  }

  private CompletableFuture<?> publishBody(StagedFile file, boolean keepAttributes, int status) {
    return RequestBody.stageBody(
        exchange,
        UnaryOperator.identity(),
        file,
        () -> {
          file.publish(keepAttributes);
          exchange.getResponse().setStatus(status);
        },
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
    checkClosed(status);
  }

  private void checkCondition(String name, long actual, @Nullable Long expected)
      throws ChainFsException {
    if (expected != null && actual != expected) {
      throw new ChainFsException(
          ErrorCode.PRECONDITION_FAILED,
          path + " has " + name + "=" + actual + ", but the append expects " + expected);
    }
  }

  private void checkClosed(FileStatus status) throws ChainFsException {
    if (status.open()) {
      throw new ChainFsException(ErrorCode.LEASE_HELD, path + " is open for writing");
    }
  }
}
