package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Limits;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.CompositeCrcFileChecksum;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.net.NetworkTopology;
import org.apache.hadoop.util.DataChecksum;
import org.jspecify.annotations.Nullable;

/** Converts between the client's value types and Hadoop's. */
final class Conversions {
  /**
   * The chunk size that DistCp's {@code -pc} gives a copy on HDFS. It does not affect the value.
   */
  private static final int HDFS_BYTES_PER_CHECKSUM = 512;

  private Conversions() {}

  static FileStatus convertStatus(
      ChainFsClient client, URI fileSystemUri, io.chainfs.client.FileStatus status) {
    FileStatus attributes =
        new FileStatus(
            status.lengthIsLowerBound() ? UnknownLengthStatus.UNKNOWN_LENGTH : status.length(),
            status.directory(),
            status.directory() ? 0 : Limits.REPLICA_COUNT,
            status.blockSize(),
            status.modificationTime().toEpochMilli(),
            status.accessTime().toEpochMilli(),
            new FsPermission((short) status.mode()),
            status.owner(),
            status.group(),
            new Path(fileSystemUri.getScheme(), fileSystemUri.getAuthority(), status.path()));
    return status.lengthIsLowerBound()
        ? new UnknownLengthStatus(attributes, client, status)
        : attributes;
  }

  /** Returns locations for every byte of a file, or null for a directory. */
  static BlockLocation @Nullable [] convertLocations(
      io.chainfs.client.FileStatus status, List<io.chainfs.client.BlockLocation> blocks) {
    if (status.directory()) {
      return null;
    }
    List<BlockLocation> locations = new ArrayList<>();
    long endOffset = 0;
    for (var block : blocks) {
      locations.add(convertLocation(block));
      endOffset = block.offset() + block.length();
    }
    if (endOffset < status.length()) {
      // FileInputFormat needs a location for each byte, even of an unreadable or deleted file.
      locations.add(
          new BlockLocation(new String[0], new String[0], endOffset, status.length() - endOffset));
    }
    return locations.toArray(BlockLocation[]::new);
  }

  static BlockLocation convertLocation(io.chainfs.client.BlockLocation block) {
    String[] names = block.addresses().toArray(String[]::new);
    String[] hosts = new String[names.length];
    String[] topologyPaths = new String[names.length];
    for (int index = 0; index < names.length; index++) {
      hosts[index] = names[index].substring(0, names[index].lastIndexOf(':'));
      topologyPaths[index] = convertRack(block.racks().get(index)) + "/" + names[index];
    }
    return new BlockLocation(names, hosts, topologyPaths, block.offset(), block.length());
  }

  static FileChecksum convertChecksum(io.chainfs.client.FileChecksum checksum) {
    return new CompositeCrcFileChecksum(
        checksum.crc32c(), DataChecksum.Type.CRC32C, HDFS_BYTES_PER_CHECKSUM);
  }

  /** In Hadoop, a negative time leaves the attribute unchanged. */
  static @Nullable Instant convertTime(long epochMillis) {
    return epochMillis < 0 ? null : Instant.ofEpochMilli(epochMillis);
  }

  private static String convertRack(String rack) {
    if (rack.isEmpty()) {
      return NetworkTopology.DEFAULT_RACK;
    }
    return rack.startsWith("/") ? rack : "/" + rack;
  }
}
