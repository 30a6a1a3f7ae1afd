package io.chainfs.gateway.webhdfs;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.hadoop.HadoopNamespace;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.jspecify.annotations.Nullable;

/** The WebHDFS operations that change the namespace. */
record Mutations(Exchange exchange, ChainFsClient client, String path) {
  private static final int DEFAULT_DIRECTORY_MODE = 0755;
  private static final int MAX_RENAME_ATTEMPT_COUNT = 8;

  static int parseMode(Exchange exchange, int defaultMode) {
    return findMode(exchange).orElse(defaultMode);
  }

  static Optional<Integer> findMode(Exchange exchange) {
    return exchange
        .findMatchingParameter("permission", "0*1?[0-7]{1,3}", "an octal mode up to 1777")
        .map(value -> Integer.parseInt(value, 8));
  }

  void createDirectories() throws IOException {
    getNamespace().createDirectories(path, parseMode(exchange, DEFAULT_DIRECTORY_MODE));
    sendResult(true);
  }

  /** With {@code renameoptions}, this is {@code FileContext.rename}, which reports its errors. */
  void renamePath() throws IOException {
    String destination = exchange.getParameter("destination");
    Optional<String> options =
        exchange.findMatchingParameter(
            "renameoptions",
            "(?i)((none|overwrite|to_trash)(,|$))+",
            "NONE, OVERWRITE or TO_TRASH");
    if (options.isEmpty()) {
      sendResult(moveToPathOrDirectory(destination));
      return;
    }
    try {
      getNamespace().rename(path, destination, options.get().matches("(?i).*overwrite.*"));
    } catch (ChainFsException e) {
      // Elsewhere this code means that no such file exists.
      throw e.getCode() == ErrorCode.IS_A_DIRECTORY
          ? new ChainFsException(ErrorCode.FILE_ALREADY_EXISTS, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  void deletePath() throws IOException {
    boolean recursive = exchange.getFlag("recursive", false);
    if (path.equals("/")) {
      if (!recursive && !client.listDirectory(path, "", 1, LengthMode.SEALED).entries().isEmpty()) {
        throw new ChainFsException(ErrorCode.DIRECTORY_NOT_EMPTY, "directory is not empty: /");
      }
      sendResult(false);
      return;
    }
    boolean deleted = true;
    try {
      getNamespace().delete(path, recursive);
    } catch (PathNotFoundException e) {
      deleted = false;
    }
    sendResult(deleted);
  }

  void setMode() throws IOException {
    exchange.checkNotEmpty("permission");
    // HDFS's default of 0755 would expose a private file.
    client.setMode(
        path,
        findMode(exchange)
            .orElseThrow(
                () ->
                    new IllegalArgumentException("the query parameter 'permission' is required")));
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
        findStatus(path).filter(status -> !status.directory()).isPresent()
            && replicaCount == Limits.REPLICA_COUNT);
  }

  void concatFiles() throws IOException {
    client.concat(path, List.of(exchange.getParameter("sources").split(",", -1)));
  }

  void createSnapshot() throws IOException {
    String name = exchange.findParameter("snapshotname").orElseGet(ChainFsSnapshots::generateName);
    exchange.sendJson("Path", client.getSnapshots().create(path, name));
  }

  void deleteSnapshot() throws IOException {
    client.getSnapshots().delete(path, exchange.getParameter("snapshotname"));
  }

  void truncateFile() throws IOException {
    client.truncate(path, exchange.getLong("newlength"));
    sendResult(true);
  }

  /**
   * Starts again if the destination changes between the steps, so that no call fails spuriously.
   */
  private boolean moveToPathOrDirectory(String destination) throws IOException {
    if (addSeparator(destination).startsWith(addSeparator(path))) {
      return (addSeparator(destination).equals(addSeparator(path))
              && findStatus(path).filter(status -> !status.directory()).isPresent())
          || refuseRename(
              new ChainFsException(
                  ErrorCode.INVALID_ARGUMENT,
                  "cannot move " + path + " to itself or below itself: " + destination));
    }
    for (int attempt = 0; attempt < MAX_RENAME_ATTEMPT_COUNT; attempt++) {
      try {
        getNamespace().rename(path, destination, /* overwrite= */ false);
        return true;
      } catch (PathNotFoundException e) {
        return refuseRename(e);
      } catch (PathExistsException e) {
        Optional<FileStatus> existing = findStatus(destination);
        if (existing.isPresent() && !existing.get().directory()) {
          return refuseRename(e);
        }
      }
      try {
        getNamespace()
            .rename(
                path, addSeparator(destination) + new File(path).getName(), /* overwrite= */ false);
        return true;
      } catch (PathExistsException e) {
        return refuseRename(e);
      } catch (ChainFsException e) {
        if (e.getCode() != ErrorCode.FILE_NOT_FOUND && e.getCode() != ErrorCode.NOT_A_DIRECTORY) {
          throw e;
        }
      }
    }
    throw new ChainFsException(
        ErrorCode.OVERLOADED, "destination=" + destination + " keeps changing");
  }

  /**
   * Hadoop's contract needs the result false, but fsspec ignores the result and sees only errors.
   */
  private boolean refuseRename(IOException cause) throws IOException {
    String userAgent = exchange.getRequest().getHeaders().get(HttpHeader.USER_AGENT);
    if (userAgent != null && userAgent.startsWith("python-requests/")) {
      throw cause;
    }
    return false;
  }

  private Optional<FileStatus> findStatus(String statusPath) throws IOException {
    try {
      return Optional.of(getNamespace().getStatus(statusPath, LengthMode.SEALED));
    } catch (PathNotFoundException e) {
      return Optional.empty();
    }
  }

  private static String addSeparator(String text) {
    return text.endsWith("/") ? text : text + "/";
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

  private HadoopNamespace getNamespace() {
    return new HadoopNamespace(client);
  }
}
