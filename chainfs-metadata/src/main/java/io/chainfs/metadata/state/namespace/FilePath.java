package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.SnapshotMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A validated absolute path. Repeated and trailing slashes are ignored. */
public record FilePath(List<String> names) {
  /** A path in a snapshot also has {@code /.snapshot/NAME}. */
  private static final int MAX_SNAPSHOT_PATH_DEPTH = Limits.MAX_PATH_DEPTH + 2;

  private static final int MAX_SNAPSHOT_PATH_BYTES =
      Limits.MAX_PATH_BYTES
          + getComponentBytes(SnapshotMethods.DIRECTORY_NAME)
          + 1
          + Limits.MAX_SNAPSHOT_NAME_BYTES;

  public static FilePath parse(String text) throws ChainFsException {
    return parse(text, Limits.MAX_PATH_BYTES, Limits.MAX_PATH_DEPTH);
  }

  private static FilePath parse(String text, int maxBytes, int maxDepth) throws ChainFsException {
    Arguments.checkTextLength("path", text, maxBytes);
    if (text.indexOf('\0') >= 0) {
      throw new ChainFsException(INVALID_ARGUMENT, "path contains a NUL character");
    }
    if (!text.startsWith("/")) {
      throw new ChainFsException(INVALID_ARGUMENT, "path is not absolute: " + text);
    }
    List<String> names = new ArrayList<>();
    for (String name : text.split("/", -1)) {
      if (name.equals(".") || name.equals("..")) {
        throw new ChainFsException(
            INVALID_ARGUMENT,
            String.format(Locale.ROOT, "path contains the component '%s': %s", name, text));
      }
      if (!name.isEmpty()) {
        Arguments.checkTextLength("path component", name, Limits.MAX_NAME_BYTES);
        names.add(name);
      }
    }
    Arguments.checkLimit("path depth", names.size(), maxDepth);
    return new FilePath(names);
  }

  /** Like {@link #parse}, with limits that admit every file of a snapshot. */
  public static FilePath parseSnapshotPath(String text) throws ChainFsException {
    return parse(text, MAX_SNAPSHOT_PATH_BYTES, MAX_SNAPSHOT_PATH_DEPTH);
  }

  public int getDepth() {
    return names.size();
  }

  /** Includes the separator. */
  static int getComponentBytes(String name) {
    return 1 + name.getBytes(UTF_8).length;
  }

  int getByteCount() {
    return names.stream().mapToInt(FilePath::getComponentBytes).sum();
  }

  public String getLastName() {
    return names.get(names.size() - 1);
  }

  public boolean startsWith(FilePath prefix) {
    return getDepth() >= prefix.getDepth()
        && names.subList(0, prefix.getDepth()).equals(prefix.names);
  }

  /**
   * Abbreviates a path that renames in format version 1 have made too long, so that it fits into a
   * response.
   */
  @Override
  public String toString() {
    return formatPath(Limits.MAX_PATH_BYTES);
  }

  /** Like {@link #toString}, with the limit of {@link #parseSnapshotPath}. */
  public String formatSnapshotPath() {
    return formatPath(MAX_SNAPSHOT_PATH_BYTES);
  }

  private String formatPath(int maxLength) {
    String text = "/" + String.join("/", names);
    return text.length() <= maxLength ? text : ".../" + getLastName();
  }
}
