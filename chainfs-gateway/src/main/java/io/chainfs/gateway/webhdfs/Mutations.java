package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The WebHDFS operations that change the namespace. */
record Mutations(Exchange exchange, ChainFsClient client, String path) {
  private static final int DEFAULT_DIRECTORY_MODE = 0755;

  static int parseMode(Exchange exchange, int defaultMode) {
    return exchange
        .findMatchingParameter("permission", "0*1?[0-7]{1,3}", "an octal mode up to 1777")
        .map(value -> Integer.parseInt(value, 8))
        .orElse(defaultMode);
  }

  void createDirectories() throws IOException {
    client.createDirectories(path, parseMode(exchange, DEFAULT_DIRECTORY_MODE));
    sendResult(true);
  }

  /** With {@code renameoptions}, this is {@code FileContext.rename}, which reports its errors. */
  void renamePath() throws IOException {
    String destination = exchange.getParameter("destination");
    String options = exchange.findParameter("renameoptions").orElse("");
    if (options.isEmpty()) {
      sendResult(moveToPathOrDirectory(destination));
    } else {
      client.rename(path, destination, options.matches("(?i).*\\boverwrite\\b.*"));
    }
  }

  void deletePath() throws IOException {
    boolean deleted = true;
    try {
      client.delete(path, exchange.getFlag("recursive", false));
    } catch (PathNotFoundException e) {
      deleted = false;
    }
    sendResult(deleted);
  }

  void setMode() throws IOException {
    client.setMode(path, parseMode(exchange, DEFAULT_DIRECTORY_MODE));
  }

  void setOwner() throws IOException {
    String owner = exchange.findParameter("owner").orElse(null);
    String group = exchange.findParameter("group").orElse(null);
    if (owner == null && group == null) {
      throw new IllegalArgumentException("the query parameter 'owner' or 'group' is required");
    }
    client.setOwner(path, owner, group);
  }

  void setTimes() throws IOException {
    client.setTimes(path, parseTime("modificationtime"), parseTime("accesstime"));
  }

  /** Succeeds only for the replica count that every file has. */
  void setReplication() throws IOException {
    long replicaCount = exchange.findLong("replication").orElse((long) Limits.REPLICA_COUNT);
    sendResult(
        !client.getStatus(path, LengthMode.SEALED).directory()
            && replicaCount == Limits.REPLICA_COUNT);
  }

  void concatFiles() throws IOException {
    client.concat(path, List.of(exchange.getParameter("sources").split(",", -1)));
  }

  void truncateFile() throws IOException {
    client.truncate(path, exchange.getLong("newlength"));
    sendResult(true);
  }

  private boolean moveToPathOrDirectory(String destination) throws IOException {
    try {
      try {
        client.rename(path, destination);
      } catch (PathExistsException e) {
        FileStatus existing = client.getStatus(destination, LengthMode.SEALED);
        if (!existing.directory()) {
          return false;
        }
        String name = client.getStatus(path, LengthMode.SEALED).getName();
        client.rename(path, existing.path().replaceFirst("/$", "") + "/" + name);
      }
      return true;
    } catch (PathNotFoundException | PathExistsException e) {
      return false;
    }
  }

  /** The value -1 keeps the current time. */
  private @Nullable Instant parseTime(String name) {
    return exchange.findParameter(name).orElse("-1").equals("-1")
        ? null
        : Instant.ofEpochMilli(exchange.getLong(name));
  }

  private void sendResult(boolean result) throws IOException {
    exchange.sendJson("boolean", result);
  }
}
