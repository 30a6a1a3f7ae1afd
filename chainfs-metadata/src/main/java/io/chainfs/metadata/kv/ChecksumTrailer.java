package io.chainfs.metadata.kv;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The format of small files: the content, followed by its CRC32C. */
public final class ChecksumTrailer {
  private ChecksumTrailer() {}

  public static byte[] appendChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(computeChecksum(content))
        .array();
  }

  /** Returns the verified content. */
  public static byte[] readFile(Path file) throws IOException {
    if (Files.notExists(file)) {
      throw new CorruptStateException(file + " is missing");
    }
    byte[] stored = Files.readAllBytes(file);
    byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
    if (content.length == 0 || !Arrays.equals(stored, appendChecksum(content))) {
      throw new CorruptStateException("checksum mismatch in " + file);
    }
    return content;
  }

  public static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
