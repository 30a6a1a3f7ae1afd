package io.chainfs.gateway.webhdfs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Quota;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.hadoop.HadoopNamespace;
import io.chainfs.gateway.support.Denials;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.FileReads;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The WebHDFS operations that describe files, in the JSON schemas of that protocol. */
record Queries(Exchange exchange, ChainFsClient client, String path) {
  private static final int STICKY_BIT = 01000;
  private static final int HADOOP_CRC32C_TYPE = 2;

  void sendStatus() throws IOException {
    exchange.sendJson(
        "FileStatus", convertStatus(resolveLength(getNamespace().getStatus(path)), ""));
  }

  /** Holds one page at a time. */
  CompletableFuture<Void> sendListing(PagedResponse.Pool responses) throws IOException {
    FileStatus status = getNamespace().getStatus(path);
    return responses.sendPages(
        exchange,
        json -> {
          json.writeStartObject();
          json.writeObjectFieldStart("FileStatuses");
          json.writeArrayFieldStart("FileStatus");
          return writeEntries(json, status, DirectoryPage.createCursor(""));
        });
  }

  /** Clients only compare {@code remainingEntries} with zero, so a lower bound suffices. */
  CompletableFuture<Void> sendListingPage(PagedResponse.Pool responses) throws IOException {
    FileStatus status = getNamespace().getStatus(path);
    long expectedId = exchange.findCondition("fileid").orElse(0L);
    if (expectedId != 0 && expectedId != status.fileId()) {
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND, path + " was replaced during its listing");
    }
    String startAfter = exchange.findParameter("startafter").orElse("");
    DirectoryPage page =
        listPage(status, new DirectoryPage(List.of(), true, startAfter, expectedId));
    ObjectNode listing =
        createObject()
            .put("remainingEntries", page.hasMore() ? 1 : 0)
            .put("directoryId", page.directoryId());
    listing
        .putObject("partialListing")
        .putObject("FileStatuses")
        .putArray("FileStatus")
        .addAll(convertEntries(status, page));
    return responses.sendPages(
        exchange,
        json -> {
          json.writeTree(createObject().set("DirectoryListing", listing));
          return null;
        });
  }

  /** HDFS counts replica bytes and the directory itself, and reports -1 for an absent quota. */
  void sendUsage(String fieldName, LengthMode lengthMode) throws IOException {
    DirectoryUsage usage = client.getUsage(path, lengthMode);
    long consumedBytes =
        lengthMode == LengthMode.FLUSHED ? usage.length() : countChargedBytes(usage);
    exchange.sendJson(
        fieldName,
        createObject()
            .<ObjectNode>set("typeQuota", createObject())
            .put("length", usage.length())
            .put("fileCount", usage.fileCount())
            .put("directoryCount", usage.directoryCount())
            .put("fileAndDirectoryCount", usage.fileCount() + usage.directoryCount())
            .put("spaceConsumed", Quota.convertToSpace(consumedBytes))
            .put("quota", usage.quota().getHdfsNameQuota())
            .put("spaceQuota", usage.quota().getHdfsSpaceQuota()));
  }

  /**
   * As in HDFS, an open file counts more than its length, even if it is suspended and so reserves
   * nothing. Hadoop's client has no other way to tell that it may grow.
   */
  private long countChargedBytes(DirectoryUsage usage) throws IOException {
    if (usage.directoryCount() > 0 || usage.reservedBytes() > 0) {
      return usage.getChargedBytes();
    }
    FileStatus file = client.getStatus(path, LengthMode.SEALED);
    return file.length() + (file.open() ? file.blockSize() : 0);
  }

  void sendChecksum() throws IOException {
    if (Redirects.sendReadLocation(exchange, client)) {
      return;
    }
    exchange.sendJson(
        "FileChecksum",
        createObject()
            .put("algorithm", "COMPOSITE-CRC32C")
            .put("bytes", HexFormat.of().toHexDigits(client.getChecksum(path).crc32c()))
            .put("length", Integer.BYTES));
  }

  /** The permission bits are the whole access control list. */
  void sendAclStatus() throws IOException {
    FileStatus status = getNamespace().getStatus(path, LengthMode.SEALED);
    ObjectNode json =
        createObject()
            .put("owner", status.owner())
            .put("group", status.group())
            .put("permission", Integer.toOctalString(status.mode()))
            .put("stickyBit", (status.mode() & STICKY_BIT) != 0);
    json.putArray("entries");
    exchange.sendJson("AclStatus", json);
  }

  void checkAccess(PeerIdentity user) throws IOException {
    String action =
        exchange
            .findMatchingParameter("fsaction", "[r-][w-][x-]", "three characters such as r-x")
            .orElseGet(() -> exchange.getParameter("fsaction"));
    int access = Integer.parseInt(action.replaceAll("[rwx]", "1").replace('-', '0'), 2);
    FileStatus status = getNamespace().getStatus(path, LengthMode.SEALED);
    if (user.authenticated()
        && !user.role().includes(Role.ADMIN)
        && !status.grantsAccess(user.name(), user.groups(), access)) {
      throw Denials.recordDenial(
          exchange,
          user,
          "permission denied for %s: user=%s needs access=%s".formatted(path, user.name(), action));
    }
  }

  /** Hadoop's shell uses the trash if {@code trashInterval} is positive. */
  void sendServerDefaults() throws IOException {
    exchange.sendJson(
        "FsServerDefaults",
        createObject()
            .put("blockSize", client.getAdmin().getClusterSummary().getDefaultBlockSize())
            .put("replication", Limits.REPLICA_COUNT)
            .put("trashInterval", client.getTrash().getRetentionMinutes())
            .put("checksumType", HADOOP_CRC32C_TYPE)
            .put("bytesPerChecksum", 512)
            .put("writePacketSize", 64 << 10)
            .put("fileBufferSize", 4096)
            .put("encryptDataTransfer", false)
            .put("defaultStoragePolicyId", 0)
            .put("keyProviderUri", ""));
  }

  void sendCapacity() throws IOException {
    ClusterSummary summary = client.getAdmin().getClusterSummary();
    exchange.sendJson(
        "FsStatus",
        createObject()
            .put("capacity", summary.getCapacityBytes())
            .put("used", summary.getUsedBytes())
            .put("remaining", summary.getAvailableBytes()));
  }

  private PagedResponse.@Nullable Page writeEntries(
      JsonGenerator json, FileStatus status, DirectoryPage cursor) throws IOException {
    DirectoryPage page = listPage(status, cursor);
    for (ObjectNode entry : convertEntries(status, page)) {
      json.writeTree(entry);
    }
    DirectoryPage nextCursor = page.toCursor();
    return page.hasMore() ? nextJson -> writeEntries(nextJson, status, nextCursor) : null;
  }

  /** The listing of a file is that file, with an empty suffix. */
  private DirectoryPage listPage(FileStatus status, DirectoryPage cursor) throws IOException {
    if (!status.directory()) {
      return new DirectoryPage(List.of(resolveLength(status)), false, "");
    }
    long startNanos = System.nanoTime();
    while (true) {
      DirectoryPage page = getNamespace().listNextPage(path, cursor, LengthMode.FLUSHED);
      List<FileStatus> entries = resolveLengths(page.entries());
      if (entries != null) {
        return new DirectoryPage(
            entries, page.hasMore(), page.nextStartAfter(), page.directoryId());
      }
      FileReads.checkRetryTimeout(exchange, startNanos);
    }
  }

  /**
   * Returns null if a file was moved, closed or edited while its length was unknown, because its
   * new status and the other entries may never have existed together.
   */
  private @Nullable List<FileStatus> resolveLengths(List<FileStatus> listedEntries)
      throws IOException {
    List<FileStatus> entries = new ArrayList<>();
    try {
      for (FileStatus listed : listedEntries) {
        FileStatus resolved = resolveLength(listed);
        if (resolved.open() != listed.open()
            || !resolved.modificationTime().equals(listed.modificationTime())) {
          return null;
        }
        entries.add(resolved);
      }
    } catch (PathNotFoundException e) {
      return null;
    }
    return entries;
  }

  private static List<ObjectNode> convertEntries(FileStatus listed, DirectoryPage page) {
    return page.entries().stream()
        .map(entry -> convertStatus(entry, listed.directory() ? entry.getName() : ""))
        .toList();
  }

  /** WebHDFS cannot express an unknown length, so only a caller that asks gets a lower bound. */
  private FileStatus resolveLength(FileStatus listed) throws IOException {
    return exchange.getFlag("allowlowerbound", false) ? listed : client.resolveLength(listed);
  }

  private static ObjectNode convertStatus(FileStatus status, String pathSuffix) {
    return createObject()
        .put("pathSuffix", pathSuffix)
        .put("type", status.directory() ? "DIRECTORY" : "FILE")
        .put("fileId", status.fileId())
        .put("length", status.length())
        .put("lengthIsLowerBound", status.lengthIsLowerBound())
        .put("open", status.open())
        .put("blockSize", status.blockSize())
        .put("replication", status.directory() ? 0 : Limits.REPLICA_COUNT)
        .put("storagePolicy", 0)
        .put("modificationTime", status.modificationTime().toEpochMilli())
        .put("accessTime", status.accessTime().toEpochMilli())
        .put("owner", status.owner())
        .put("group", status.group())
        .put("permission", Integer.toOctalString(status.mode()));
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  private HadoopNamespace getNamespace() {
    return new HadoopNamespace(client);
  }
}
