package io.chainfs.cli.audit;

/** The kinds of {@link Call}, with the meaning of their length and detail. */
enum Operation {
  /** A create or an append. The length is the writer's first offset. */
  OPEN_WRITER,
  /** Not a call: the end of the bytes that had been passed to the writer at this time. */
  WRITTEN,
  /** Recorded only if it fails or hangs. */
  WRITE,
  /** Starts before the write of its last byte. The length is the end of the flushed bytes. */
  FLUSH,
  CLOSE,
  RECOVER_LEASE,
  RENAME,
  DELETE,
  /** A status or a directory entry. The detail is "open", "closed" or {@link Call#LOWER_BOUND}. */
  STATUS,
  /** The detail lists {@code blockId:stamp:sealedLength:replicaCount:distinctAddressCount}. */
  LOCATE,
  /** A read up to EOF, which is the length. The detail lists the {@link Run}s. */
  READ,
  /** The runs that one follower has read, also if it failed. */
  FOLLOW,
  /** A read of the whole file after its last writer has ended. */
  FINAL_READ,
  /** The length is the number of missing, corrupt and under-replicated blocks after repair. */
  CHECK_REPLICAS,
  /** Adds bytes to a closed file, by a concat or an append. The detail is their seed. */
  EXTEND,
  TRUNCATE,
  /** A whole read, or a checksum call, of a file that is being edited. The detail is the CRC32C. */
  READ_VERSION,
  /** The detail is a {@link NamespaceRequest}, "=", and the response. */
  NAMESPACE
}
