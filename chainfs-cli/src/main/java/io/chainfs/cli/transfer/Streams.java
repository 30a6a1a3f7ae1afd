package io.chainfs.cli.transfer;

import io.chainfs.cli.support.IoConsumer;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies bytes between local and remote streams. */
public final class Streams {
  /** The argument that selects standard input or standard output. */
  static final String STANDARD_STREAM = "-";

  private static final int INITIAL_BUFFER_BYTES = 8 << 10;
  private static final int BUFFER_BYTES = 256 << 10;

  private Streams() {}

  /** Unlike {@link System#out}, the result reports write errors. The caller must not close it. */
  static OutputStream getStandardOutput() {
    return new FileOutputStream(FileDescriptor.out);
  }

  static InputStream openLocalInput(String argument) throws IOException {
    LocalFiles.checkEncoding(argument);
    // Unlike a channel's stream, FileInputStream implements available() for pipes.
    return argument.equals(STANDARD_STREAM)
        ? new FileInputStream(FileDescriptor.in)
        : new FileInputStream(argument);
  }

  static boolean isRegularFile(String argument) {
    return Files.isRegularFile(Path.of(argument.equals(STANDARD_STREAM) ? "/dev/stdin" : argument));
  }

  static void copy(InputStream input, OutputStream output) throws IOException {
    copy(input, output, byteCount -> {});
  }

  /** Copies until EOF, and passes the byte count of each completed write to {@code listener}. */
  static void copy(InputStream input, OutputStream output, IoConsumer<Integer> listener)
      throws IOException {
    copy(input, output, Long.MAX_VALUE, listener);
  }

  /** Stops after {@code maxBytes}, or at EOF. */
  public static void copy(
      InputStream input, OutputStream output, long maxBytes, IoConsumer<Integer> listener)
      throws IOException {
    byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    long remainingBytes = maxBytes;
    while (remainingBytes > 0) {
      int byteCount = input.read(buffer, 0, (int) Math.min(buffer.length, remainingBytes));
      if (byteCount < 0) {
        return;
      }
      remainingBytes -= byteCount;
      output.write(buffer, 0, byteCount);
      listener.accept(byteCount);
      // Allocating the large buffer costs more than copying a small file.
      if (byteCount == buffer.length && buffer.length < BUFFER_BYTES) {
        buffer = new byte[BUFFER_BYTES];
      }
    }
  }
}
