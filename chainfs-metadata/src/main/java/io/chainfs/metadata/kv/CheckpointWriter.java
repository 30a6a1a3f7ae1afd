package io.chainfs.metadata.kv;

import com.google.protobuf.ByteString;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes the chunks of a {@link CheckpointReader}, and verifies and syncs each file. */
public final class CheckpointWriter {
  private final Path directory;
  private final List<CheckpointFile> files;
  private final CRC32C checksum = new CRC32C();
  private int fileIndex;
  private long offset;

  /** {@code directory} must be empty or absent. */
  public CheckpointWriter(Path directory, List<CheckpointFile> files) throws IOException {
    this.directory = directory;
    this.files = files;
    DurableFiles.createPrivateDirectory(directory);
  }

  public boolean isComplete() {
    return fileIndex == files.size();
  }

  /** Returns the index of the file that the next chunk belongs to. */
  public int getFileIndex() {
    return fileIndex;
  }

  public long getOffset() {
    return offset;
  }

  public void writeChunk(ByteString data) throws IOException {
    CheckpointFile expected = files.get(fileIndex);
    Path file = CheckpointFiles.resolveFile(directory, expected);
    long remainingBytes = expected.getLength() - offset;
    if (data.size() > remainingBytes || (data.isEmpty() && remainingBytes > 0)) {
      throw new CorruptStateException(
          "the source of " + file + " does not have the expected length " + expected.getLength());
    }
    if (offset == 0) {
      DurableFiles.createPrivateFile(file);
    }
    byte[] bytes = data.toByteArray();
    Files.write(file, bytes, StandardOpenOption.APPEND);
    checksum.update(bytes);
    offset += bytes.length;
    if (offset == expected.getLength()) {
      CheckpointFiles.checkChecksum(file, checksum, expected);
      DurableFiles.sync(file);
      checksum.reset();
      offset = 0;
      fileIndex++;
    }
  }
}
