package io.chainfs.bench.support;

import io.chainfs.bench.backend.BackendClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntPredicate;

/**
 * Writes and verifies files that hold the {@link Content} of their path. A {@code progress}
 * callback receives the length of each chunk and returns false to stop early.
 */
public final class ContentFiles {
  /** Fits the L2 cache and is below the humongous allocation threshold of G1. */
  private static final int CHUNK_SIZE = 256 * 1024;

  private ContentFiles() {}

  /** Writes the first {@code length} bytes of {@code content}. Returns the written length. */
  public static long writeContent(
      BackendClient.Output output, Content content, long length, IntPredicate progress)
      throws IOException {
    byte[] buffer = allocateBuffer(length);
    long offset = 0;
    boolean proceed = true;
    while (proceed && offset < length) {
      int chunkLength = (int) Math.min(buffer.length, length - offset);
      content.fillBuffer(offset, buffer, chunkLength);
      output.write(buffer, chunkLength);
      offset += chunkLength;
      proceed = progress.test(chunkLength);
    }
    return offset;
  }

  /** Creates, writes and closes a file. Returns the written length. */
  public static long writeFile(
      BackendClient client, String path, long blockSize, long length, IntPredicate progress)
      throws IOException {
    try (BackendClient.Output output = client.create(path, blockSize)) {
      return writeContent(output, new Content(path), length, progress);
    }
  }

  public static void verifyFile(BackendClient client, String path, long length) throws IOException {
    verifyFile(client, path, length, length, chunkLength -> true);
  }

  /** Checks every byte and, at EOF, the length bounds. Returns the number of verified bytes. */
  public static long verifyFile(
      BackendClient client, String path, long minLength, long maxLength, IntPredicate progress)
      throws IOException {
    Content content = new Content(path);
    byte[] buffer = allocateBuffer(maxLength);
    long offset = 0;
    try (InputStream input = client.open(path)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        content.verifyBuffer(offset, buffer, count);
        offset += count;
        if (!progress.test(count)) {
          return offset;
        }
      }
    }
    checkLength(path, offset, minLength, maxLength);
    return offset;
  }

  public static void checkLength(String path, long length, long minLength, long maxLength)
      throws IOException {
    if (length < minLength || length > maxLength) {
      throw new IOException(
          "length=%d of %s is outside [flushedLength=%d, writtenLength=%d]"
              .formatted(length, path, minLength, maxLength));
    }
  }

  private static byte[] allocateBuffer(long fileLength) {
    return new byte[(int) Math.max(1, Math.min(CHUNK_SIZE, fileLength))];
  }
}
