package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import jnr.ffi.Pointer;
import ru.serce.jnrfuse.ErrorCodes;
import ru.serce.jnrfuse.FuseStubFS;
import ru.serce.jnrfuse.struct.FileStat;
import ru.serce.jnrfuse.struct.FuseFileInfo;

/** The write path on jnr-fuse, for measurements. Arguments: URI and mount point. */
public final class JnrFusePrototype extends FuseStubFS {
  private interface Operation {
    void run() throws IOException;
  }

  private final ChainFsClient client;
  private final Map<Long, ChainFsOutputStream> outputs = new ConcurrentHashMap<>();
  private final AtomicLong lastHandle = new AtomicLong();

  private JnrFusePrototype(ChainFsClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    String options =
        "direct_io,big_writes,use_ino,hard_remove,attr_timeout=0,entry_timeout=0,fsname=chainfs";
    new JnrFusePrototype(ChainFsClient.connect(arguments[0]))
        .mount(Path.of(arguments[1]), true, false, new String[] {"-o", options});
  }

  @Override
  public int getattr(String path, FileStat stat) {
    return runOperation(
        0,
        () -> {
          FileStatus status = client.getStatus(path);
          stat.st_mode.set(status.mode() | (status.directory() ? FileStat.S_IFDIR : FileStat.S_IFREG));
          stat.st_size.set(status.length());
          stat.st_ino.set(status.fileId());
        });
  }

  @Override
  public int create(String path, long mode, FuseFileInfo info) {
    info.fh.set(lastHandle.incrementAndGet());
    return runOperation(0, () -> outputs.put(info.fh.get(), client.create(path)));
  }

  @Override
  public int write(String path, Pointer buffer, long size, long offset, FuseFileInfo info) {
    byte[] bytes = new byte[(int) size];
    buffer.get(0, bytes, 0, bytes.length);
    return runOperation(bytes.length, () -> outputs.get(info.fh.get()).write(bytes));
  }

  @Override
  public int fsync(String path, int dataOnly, FuseFileInfo info) {
    return runOperation(0, () -> outputs.get(info.fh.get()).flush());
  }

  @Override
  public int release(String path, FuseFileInfo info) {
    ChainFsOutputStream output = outputs.remove(info.fh.get());
    return output == null ? 0 : runOperation(0, output::close);
  }

  private static int runOperation(int result, Operation operation) {
    try {
      operation.run();
      return result;
    } catch (PathNotFoundException e) {
      return -ErrorCodes.ENOENT();
    } catch (IOException e) {
      return -ErrorCodes.EIO();
    }
  }
}
