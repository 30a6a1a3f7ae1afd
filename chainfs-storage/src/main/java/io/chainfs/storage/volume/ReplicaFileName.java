package io.chainfs.storage.volume;

import io.chainfs.protocol.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a replica file. It describes a sealed replica completely, so a directory listing is
 * the index of its data directory.
 *
 * @param originalReplicaId the ID in the name of the open file, which a demotion does not change
 * @param length the sealed length, or {@link #OPEN}
 * @param storedLength the number of data bytes in a sealed file, which may exceed {@code length}
 */
public record ReplicaFileName(
    long replicaId,
    long originalReplicaId,
    long blockId,
    long instanceId,
    int length,
    int storedLength) {
  public static final int OPEN = -1;

  private static final Pattern PATTERN =
      Pattern.compile("(-?\\d+)_(-?\\d+)_(\\p{XDigit}+)(?:\\.open|_(\\d+)_(\\d+)\\.sealed)");

  public static ReplicaFileName createOpen(long replicaId, long blockId, long instanceId) {
    return new ReplicaFileName(replicaId, replicaId, blockId, instanceId, OPEN, OPEN);
  }

  /** Returns null if {@code text} does not name a replica file. */
  public static @Nullable ReplicaFileName parse(String text) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    try {
      ReplicaFileName name =
          createOpen(
              Long.parseLong(matcher.group(1)),
              Long.parseLong(matcher.group(2)),
              Long.parseUnsignedLong(matcher.group(3), 16));
      if (matcher.group(4) != null) {
        name =
            name.toSealed(Integer.parseInt(matcher.group(4)), Integer.parseInt(matcher.group(5)));
      }
      boolean valid =
          name.length <= name.storedLength && name.storedLength <= Limits.MAX_BLOCK_BYTES;
      return valid ? name : null;
    } catch (NumberFormatException outOfRange) {
      return null;
    }
  }

  public boolean isSealed() {
    return length != OPEN;
  }

  public ReplicaFileName toSealed(int newLength, int newStoredLength) {
    return new ReplicaFileName(
        replicaId, originalReplicaId, blockId, instanceId, newLength, newStoredLength);
  }

  public ReplicaFileName toOpen() {
    return toSealed(OPEN, OPEN);
  }

  public ReplicaFileName withReplicaId(long newReplicaId) {
    return new ReplicaFileName(
        newReplicaId, originalReplicaId, blockId, instanceId, length, storedLength);
  }

  @Override
  public String toString() {
    String prefix =
        (isSealed() ? replicaId : originalReplicaId)
            + "_"
            + blockId
            + "_"
            + Long.toHexString(instanceId);
    return isSealed() ? prefix + "_" + length + "_" + storedLength + ".sealed" : prefix + ".open";
  }
}
