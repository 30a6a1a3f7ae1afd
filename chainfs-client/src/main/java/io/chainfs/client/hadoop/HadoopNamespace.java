package io.chainfs.client.hadoop;

import static io.chainfs.client.ChainFsTrash.ROOT_PATH;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The namespace as the Hadoop connector and WebHDFS show it. It adds a virtual directory, through
 * which Hadoop's trash policy uses the cluster's trash. A rename to a path below it is a move to
 * the trash, and creating directories there has no effect. It lists one checkpoint, whose deletion
 * purges the caller's own entries.
 */
public record HadoopNamespace(ChainFsClient client) {
  private static final Pattern CHECKPOINT =
      Pattern.compile("/+" + Pattern.quote(ROOT_PATH.substring(1)) + "/\\d{12}");
  private static final DateTimeFormatter CHECKPOINT_NAME =
      DateTimeFormatter.ofPattern("yyMMddHHmmss");

  public FileStatus getStatus(String path) throws IOException {
    return getStatus(path, LengthMode.FLUSHED);
  }

  public FileStatus getStatus(String path, LengthMode lengthMode) throws IOException {
    return path.equals(ROOT_PATH) ? createStatus(path) : client.getStatus(path, lengthMode);
  }

  public DirectoryPage listNextPage(String path, DirectoryPage previous, LengthMode lengthMode)
      throws IOException {
    if (!path.equals(ROOT_PATH)) {
      return client.listNextPage(path, previous, lengthMode);
    }
    // Only -expunge -immediate deletes a checkpoint whose date is in the future.
    String name = CHECKPOINT_NAME.format(LocalDateTime.now(ZoneOffset.UTC).plusYears(1));
    return new DirectoryPage(List.of(createStatus(ROOT_PATH + "/" + name)), false, "");
  }

  public void createDirectories(String path, int mode) throws IOException {
    if (!ChainFsTrash.isReservedPath(path)) {
      client.createDirectories(path, mode);
    }
  }

  /** Refuses a move to a disabled trash, because a rename must keep the data. */
  public void rename(String source, String destination, boolean overwrite) throws IOException {
    if (!ChainFsTrash.isReservedPath(destination)) {
      client.rename(source, destination, overwrite);
    } else if (client.getTrash().getRetentionMinutes() > 0) {
      client.getTrash().delete(source, /* recursive= */ true);
    } else {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED,
          "cannot move %s to the trash, because trash.retention=0s".formatted(source));
    }
  }

  public void delete(String path, boolean recursive) throws IOException {
    if (recursive && CHECKPOINT.matcher(path).matches()) {
      client.getTrash().purgeOwnEntries();
    } else {
      client.getTrash().deleteUnlessWritten(path, recursive);
    }
  }

  private static FileStatus createStatus(String path) {
    return new FileStatus(
        path,
        0,
        true,
        0,
        false,
        false,
        0,
        Instant.EPOCH,
        Instant.EPOCH,
        "chainfs",
        "chainfs",
        0777,
        0,
        0,
        0,
        false,
        Instant.EPOCH);
  }
}
