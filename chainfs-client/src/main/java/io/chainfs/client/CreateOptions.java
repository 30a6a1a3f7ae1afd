package io.chainfs.client;

/**
 * How a file is created.
 *
 * @param overwrite replaces a closed file. A file with a lease is never replaced.
 * @param createParents creates missing ancestors
 * @param blockSize in bytes; 0 selects the cluster's default
 * @param mode the POSIX permission bits
 */
public record CreateOptions(boolean overwrite, boolean createParents, long blockSize, int mode) {
  /** Creates missing ancestors and refuses an existing path. */
  public static final CreateOptions DEFAULT = new CreateOptions(false, true, 0, 0644);

  public CreateOptions withOverwrite(boolean overwrite) {
    return new CreateOptions(overwrite, createParents, blockSize, mode);
  }

  public CreateOptions withCreateParents(boolean createParents) {
    return new CreateOptions(overwrite, createParents, blockSize, mode);
  }

  public CreateOptions withBlockSize(long blockSize) {
    return new CreateOptions(overwrite, createParents, blockSize, mode);
  }

  public CreateOptions withMode(int mode) {
    return new CreateOptions(overwrite, createParents, blockSize, mode);
  }
}
