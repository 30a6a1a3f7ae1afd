package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.util.Blocker;

/** {@code CREATE} and {@code APPEND}. Both respond after the file is closed, and thus durable. */
record Upload(Exchange exchange, ChainFsClient client, String path) {
  /**
   * An interrupted upload replaces nothing. A replacement keeps the old mode unless one is named.
   */
  void createFile() throws IOException {
    CreateOptions options =
        CreateOptions.DEFAULT
            .withOverwrite(exchange.getFlag("overwrite", false) || hasOverwriteCreateFlag())
            .withCreateParents(exchange.getFlag("createparent", true))
            .withBlockSize(exchange.findLong("blocksize").orElse(0L))
            .withMode(Mutations.parseMode(exchange, CreateOptions.DEFAULT.mode()));
    checkDestination(options.overwrite());
    if (Redirects.sendLocation(exchange)) {
      return;
    }
    try (StagedFile file = client.createStaged(path, options)) {
      copyBody(file.getOutput());
      file.publish(/* keepAttributes= */ exchange.findParameter("permission").isEmpty());
    }
    exchange.getResponse().setStatus(HttpStatus.CREATED_201);
  }

  /** An interrupted request leaves a prefix of its body in the closed file. */
  void appendToFile() throws IOException {
    client.getStatus(path, LengthMode.SEALED);
    if (!Redirects.sendLocation(exchange)) {
      try (ChainFsOutputStream output = client.append(path)) {
        copyBody(output);
      }
    }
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

  /** Reads the socket's buffers themselves, because an {@code InputStream} would add a copy. */
  private void copyBody(ChainFsOutputStream output) throws IOException {
    Content.Source body = exchange.getRequest();
    boolean complete = false;
    while (!complete) {
      Content.Chunk chunk = body.read();
      if (chunk == null) {
        try (Blocker.Runnable readable = Blocker.runnable()) {
          body.demand(readable);
          readable.block();
        }
      } else if (Content.Chunk.isFailure(chunk)) {
        throw new IOException("the request body is incomplete", chunk.getFailure());
      } else {
        try {
          output.write(chunk.getByteBuffer());
          complete = chunk.isLast();
        } finally {
          chunk.release();
        }
      }
    }
  }
}
