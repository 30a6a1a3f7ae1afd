package io.chainfs.mount.fuse;

import static io.chainfs.mount.fuse.FuseConnection.allocateReply;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Encodes the structures of {@code linux/fuse.h}.
 *
 * <p>Another machine can change any name, length or byte at any time. So names and attributes are
 * valid for no time, and files bypass the page cache.
 */
public final class Replies {
  private static final int MAJOR_VERSION = 7;
  private static final int MINOR_VERSION = 31;
  private static final int FUSE_ATOMIC_O_TRUNC = 1 << 3;
  private static final int FUSE_BIG_WRITES = 1 << 5;
  private static final int FUSE_PARALLEL_DIROPS = 1 << 18;
  private static final int FUSE_MAX_PAGES = 1 << 22;
  private static final int FOPEN_DIRECT_IO = 1;
  private static final int FOPEN_NOFLUSH = 1 << 5;
  private static final int S_IFDIR = 0040000;
  private static final int S_IFREG = 0100000;
  private static final int DT_DIR = 4;
  private static final int DT_REG = 8;

  private static final int ATTRIBUTES_SIZE = 88;
  private static final int ENTRY_SIZE = 40 + ATTRIBUTES_SIZE;
  private static final int OPEN_SIZE = 16;
  private static final int DIRECTORY_ENTRY_HEADER_SIZE = 24;
  private static final int PAGE_SIZE = 4096;
  private static final int SECTOR_SIZE = 512;
  private static final int MAX_NAME_SIZE = 1024;

  /** Programs size their buffers by this value. */
  private static final int PREFERRED_TRANSFER_SIZE = 128 << 10;

  private Replies() {}

  /** Answers a {@code fuse_init_in}. */
  public static ByteBuffer encodeInit(ByteBuffer offer) {
    int features = FUSE_ATOMIC_O_TRUNC | FUSE_BIG_WRITES | FUSE_PARALLEL_DIROPS | FUSE_MAX_PAGES;
    // A RELEASE is a background request, which a later OPEN must not overtake.
    short maxBackgroundCount = Short.MAX_VALUE;
    ByteBuffer reply = allocateReply(64);
    reply.putInt(MAJOR_VERSION).putInt(MINOR_VERSION);
    reply.putInt(offer.getInt(8)).putInt(offer.getInt(12) & features);
    reply.putShort(maxBackgroundCount).putShort(maxBackgroundCount);
    reply.putInt(FuseConnection.MAX_TRANSFER_SIZE).putInt(/* time granularity */ 1_000_000);
    reply.putShort((short) (FuseConnection.MAX_TRANSFER_SIZE / PAGE_SIZE));
    return reply.position(reply.limit());
  }

  public static ByteBuffer encodeEmpty() {
    return allocateReply(0);
  }

  public static ByteBuffer encodeAttributes(Attributes attributes) {
    return putAttributes(allocateReply(16 + ATTRIBUTES_SIZE).putLong(0).putLong(0), attributes);
  }

  /** The node ID of an entry is its inode number. */
  public static ByteBuffer encodeEntry(Attributes attributes) {
    return putEntry(allocateReply(ENTRY_SIZE), attributes);
  }

  public static ByteBuffer encodeOpen(long handleId, boolean writable) {
    return putOpen(allocateReply(OPEN_SIZE), handleId, writable);
  }

  public static ByteBuffer encodeCreate(Attributes attributes, long handleId, boolean writable) {
    return putOpen(putEntry(allocateReply(ENTRY_SIZE + OPEN_SIZE), attributes), handleId, writable);
  }

  public static ByteBuffer encodeWrite(int byteCount) {
    return allocateReply(8).putInt(byteCount).putInt(0);
  }

  /** Reports no inode counts, which means that there is no fixed limit. */
  public static ByteBuffer encodeCapacity(long capacityBytes, long usedBytes, long availableBytes) {
    ByteBuffer reply = allocateReply(80);
    reply.putLong(capacityBytes / PAGE_SIZE);
    reply.putLong(Math.max(0, capacityBytes - usedBytes) / PAGE_SIZE);
    reply.putLong(availableBytes / PAGE_SIZE).putLong(0).putLong(0);
    reply.putInt(PAGE_SIZE).putInt(MAX_NAME_SIZE).putInt(PAGE_SIZE);
    return reply.position(reply.limit());
  }

  /** Adds a {@code fuse_dirent} to {@code reply}, or returns false if it does not fit. */
  public static boolean putDirectoryEntry(
      ByteBuffer reply, String name, long inodeNumber, boolean directory, long nextOffset) {
    byte[] encodedName = name.getBytes(UTF_8);
    int endPosition =
        reply.position() + ((DIRECTORY_ENTRY_HEADER_SIZE + encodedName.length + 7) & ~7);
    if (endPosition > reply.limit()) {
      return false;
    }
    reply.putLong(inodeNumber).putLong(nextOffset).putInt(encodedName.length);
    reply.putInt(directory ? DT_DIR : DT_REG).put(encodedName).position(endPosition);
    return true;
  }

  private static ByteBuffer putEntry(ByteBuffer reply, Attributes attributes) {
    // The generation and the timeouts stay 0. File IDs are never reused.
    reply.putLong(attributes.inodeNumber()).position(reply.position() + 32);
    return putAttributes(reply, attributes);
  }

  private static ByteBuffer putOpen(ByteBuffer reply, long handleId, boolean writable) {
    // FLUSH takes the inode's lock, so the close of a reader would wait for a stalled fsync.
    return reply
        .putLong(handleId)
        .putInt(FOPEN_DIRECT_IO | (writable ? 0 : FOPEN_NOFLUSH))
        .putInt(0);
  }

  @SuppressWarnings("JavaInstantGetSecondsGetNano") // The structure has all seconds first.
  private static ByteBuffer putAttributes(ByteBuffer reply, Attributes attributes) {
    reply.putLong(attributes.inodeNumber()).putLong(attributes.length());
    // With fewer sectors, cp and tar would look for holes.
    reply.putLong((attributes.length() + SECTOR_SIZE - 1) / SECTOR_SIZE);
    reply.putLong(attributes.accessTime().getEpochSecond());
    reply.putLong(attributes.modificationTime().getEpochSecond());
    reply.putLong(attributes.changeTime().getEpochSecond());
    reply.putInt(attributes.accessTime().getNano());
    reply.putInt(attributes.modificationTime().getNano());
    reply.putInt(attributes.changeTime().getNano());
    reply.putInt(attributes.mode() | (attributes.directory() ? S_IFDIR : S_IFREG));
    // For a directory, one link tells find that the number of subdirectories is unknown.
    reply.putInt(attributes.deleted() ? 0 : 1);
    reply.putInt(Attributes.USER_ID).putInt(Attributes.GROUP_ID);
    return reply.putInt(0).putInt(PREFERRED_TRANSFER_SIZE).putInt(0);
  }
}
