package io.chainfs.protocol;

/** Constants of the wire protocol. */
public final class Limits {

  public static final int REPLICA_COUNT = 3;

  /** A chain change that copies at most this much is granted on an early suspicion. */
  public static final int MAX_CHEAP_COPY_BYTES = 256 << 10;

  public static final int MAX_FRAME_BYTES = 8 << 20;
  public static final int MAX_PACKET_PAYLOAD_BYTES = 1 << 20;
  public static final int MAX_READ_BYTES = 4 << 20;
  public static final long MIN_BLOCK_BYTES = 4096;
  public static final long MAX_BLOCK_BYTES = 1L << 30;
  public static final int MAX_OPEN_BLOCKS_PER_FILE = 16;
  public static final int MAX_CONCAT_SOURCES = 4096;

  /** The most file IDs in one {@code FindConcatTargets}. */
  public static final int MAX_CONCAT_LOOKUPS = 256;

  /** The most successive concats through which {@code FindConcatTargets} follows a file's bytes. */
  public static final int MAX_CONCAT_DEPTH = 64;

  /** The most blocks that one truncate frees or one concat moves. */
  public static final int MAX_EDITED_BLOCKS = 16_384;

  public static final int MAX_PATH_BYTES = 8192;
  public static final int MAX_NAME_BYTES = 1024;
  public static final int MAX_PATH_DEPTH = 256;
  public static final int MAX_SNAPSHOT_NAME_BYTES = 255;
  public static final int MAX_PAGE_ENTRIES = 1000;
  public static final int MAX_TRASH_QUERY_FILES = 256;
  public static final int MAX_WAIT_MILLIS = 10_000;
  public static final int MAX_PRECONDITIONS = 8;

  /**
   * A reader that starts to check a file's truncation count at time t sees every truncation that
   * has returned before t plus this interval, because the leader delays those responses.
   */
  public static final int TRUNCATION_CHECK_INTERVAL_MILLIS = 10;

  public static final int RENEWALS_PER_LEASE_TIMEOUT = 4;

  /** With more open files, writers close their idle connections to the metadata leader. */
  public static final int MAX_CONNECTED_WRITERS = 4096;

  /** Bytes that a stream may send before its first ack. */
  public static final int INITIAL_CREDIT_BYTES = 16 << 10;

  /** A node whose sync or read has run for longer does not count as a holder of its replicas. */
  public static final long HUNG_DISK_MICROS = 30_000_000;

  private Limits() {}

  /**
   * Returns the capacity of a new block. A {@code requestedCapacity} of 0 selects {@code
   * blockSize}.
   */
  public static long resolveCapacity(long requestedCapacity, long blockSize) {
    return requestedCapacity == 0
        ? blockSize
        : Math.min(blockSize, Math.max(MIN_BLOCK_BYTES, requestedCapacity));
  }
}
