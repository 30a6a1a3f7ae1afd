package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.Logging;
import io.chainfs.mount.Mount;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code mount} command. */
@Command(
    description = "Mount a directory with FUSE, until SIGTERM closes its files and unmounts it.",
    footer = "  chainfs mount /logs /mnt/logs")
public final class MountCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "PATH", description = "A directory of the cluster.")
  String path;

  @Parameters(index = "1", paramLabel = "MOUNT_POINT", description = "A local directory.")
  Path mountPoint;

  @Option(names = "--read-only", description = "Refuse every change.")
  boolean readOnly;

  @Option(
      names = "--allow-other",
      description = "Give every local user the access of the mount's certificate.")
  boolean allowOther;

  /**
   * Gains private mappings, execution and {@code sendfile}. Off, because the kernel can return old
   * content or zeros from the pages of a file that changes. Turn it on for files that do not change
   * while they are open. See "sendfile and the page cache" in journal/mount.md.
   */
  @Option(
      names = "--allow-page-cache",
      description = "Allow mmap, exec and sendfile. Only for files that do not change while open.")
  boolean allowPageCache;

  @Override
  protected void runCommand() throws IOException {
    Addresses.disableJvmCache();
    Logging.configureServer(null);
    RemotePath root = parsePath(path);
    Mount mount =
        new Mount(root.client(), root.path(), mountPoint, readOnly, allowOther, allowPageCache);
    try (Cleanup unused = Cleanup.registerServer("mount", mount)) {
      getErrorWriter().println("Mounted " + root + " at " + mountPoint);
      mount.awaitUnmount();
    }
  }
}
