package io.chainfs.flink;

import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import org.apache.flink.core.fs.FSDataOutputStream;

/** Both {@code flush} and {@code sync} are the durable flush. */
final class FlinkOutputStream extends FSDataOutputStream {
  private final ChainFsOutputStream output;

  FlinkOutputStream(ChainFsOutputStream output) {
    this.output = output;
  }

  @Override
  public void write(int value) throws IOException {
    output.write(value);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    output.write(source, offset, length);
  }

  @Override
  public long getPos() {
    return output.getLength();
  }

  @Override
  public void flush() throws IOException {
    output.flush();
  }

  @Override
  public void sync() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
