package io.chainfs.cli.audit;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileChecksum;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/** Records truncates, concats and appends of one file. One thread edits, and any thread reads. */
final class EditedFile {
  private final Recorder recorder;
  private final String path;
  private final ChainFsClient editor;
  private long length;

  EditedFile(Recorder recorder, String path, ChainFsClient editor) {
    this.recorder = recorder;
    this.path = path;
    this.editor = editor;
  }

  boolean create() {
    return recordCall(
        Operation.EXTEND,
        invocation -> {
          invocation.detail = "0";
          createFile(path).close();
        });
  }

  /** Returns whether the edit succeeded. */
  boolean applyRandomEdit() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextInt(3) == 0) {
      length = random.nextLong(length + 1) & (random.nextBoolean() ? -1 : -4096);
      return recordCall(
          Operation.TRUNCATE,
          invocation -> {
            invocation.length = length;
            editor.truncate(path, length);
          });
    }
    Content content = new Content(random.nextLong());
    byte[] bytes = content.generateBytes(0, length, random.nextInt(1 << random.nextInt(12, 19)));
    length += bytes.length;
    return recordCall(
        Operation.EXTEND,
        invocation -> {
          invocation.length = length;
          invocation.detail = Long.toString(content.seed());
          boolean useConcat = random.nextBoolean();
          try (OutputStream output =
              useConcat ? createFile(path + ".source") : editor.append(path)) {
            output.write(bytes);
          }
          if (useConcat) {
            editor.concat(path, List.of(path + ".source"));
          }
        });
  }

  /** Reads slowly, so that edits happen between the reads of one stream. */
  void readVersion(ChainFsClient client) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    recordCall(
        Operation.READ_VERSION,
        invocation -> {
          if (random.nextInt(4) == 0) {
            FileChecksum checksum = client.getChecksum(path);
            invocation.length = checksum.length();
            invocation.detail = Integer.toString(checksum.crc32c());
            return;
          }
          CRC32C checksum = new CRC32C();
          byte[] buffer = new byte[1 << 14];
          try (InputStream input = client.open(path)) {
            for (int byteCount = 0; byteCount >= 0; byteCount = input.read(buffer)) {
              checksum.update(buffer, 0, byteCount);
              invocation.length += byteCount;
              LockSupport.parkNanos(random.nextLong(30_000_000));
            }
          }
          invocation.detail = Integer.toString((int) checksum.getValue());
        });
  }

  private OutputStream createFile(String filePath) throws IOException {
    return editor.create(filePath, CreateOptions.DEFAULT.withBlockSize(64 << 10));
  }

  private boolean recordCall(Operation operation, Recorder.Action action) {
    Call call = recorder.runCall(operation, path, 0, action);
    recorder.writeCall(call);
    return call.isSuccessful();
  }
}
