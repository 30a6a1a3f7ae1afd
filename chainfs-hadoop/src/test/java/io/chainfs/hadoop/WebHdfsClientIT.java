package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.ChainFsClient;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Hadoop's own {@code webhdfs://} client against the gateway. */
@Timeout(180)
class WebHdfsClientIT {
  private static final int BLOCK_BYTES = 1 << 20;

  @Test
  void hadoopClientUsesGateway() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (GatewayServer unused =
              GatewayServer.start(
                  SharedCluster.CLUSTER.getUri().toString(), address, Settings.of(Map.of()));
          FileSystem fileSystem =
              FileSystem.newInstance(URI.create("webhdfs://" + address), new Configuration())) {
        Path directory = new Path("/webhdfs client");
        Path file = new Path(directory, "a+b;c=d%e");
        verifyContentOperations(fileSystem, file);
        verifyLegacyBlockLocations(fileSystem, file);
        verifyNamespaceOperations(fileSystem, directory, file);
        verifyShell(fileSystem);
        verifyReaderStaysInItsVersion(fileSystem);
      }
    }
  }

  private static void verifyContentOperations(FileSystem fileSystem, Path file) throws IOException {
    byte[] content = new byte[3 * BLOCK_BYTES];
    new Random(1).nextBytes(content);
    try (OutputStream output = fileSystem.create(file, false, 4096, (short) 3, BLOCK_BYTES)) {
      output.write(content, 0, BLOCK_BYTES + 100);
    }
    assertThat(fileSystem.truncate(file, BLOCK_BYTES)).isTrue();
    try (OutputStream output = fileSystem.append(file)) {
      output.write(content, BLOCK_BYTES, BLOCK_BYTES);
    }
    Path lastPart = file.suffix(".part");
    try (OutputStream output = fileSystem.create(lastPart)) {
      output.write(content, 2 * BLOCK_BYTES, BLOCK_BYTES);
    }
    fileSystem.concat(file, new Path[] {lastPart});

    try (FSDataInputStream input = fileSystem.open(file)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
      byte[] range = new byte[10];
      input.readFully(BLOCK_BYTES - 5, range);
      assertThat(range).isEqualTo(Arrays.copyOfRange(content, BLOCK_BYTES - 5, BLOCK_BYTES + 5));
    }
    assertThat(fileSystem.getFileBlockLocations(file, 0, 1)[0].getNames()).hasSize(3);
    assertThat(fileSystem.getContentSummary(file.getParent()).getLength())
        .isEqualTo(content.length);
    assertThatThrownBy(() -> fileSystem.create(file, false))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  /** Hadoop sends GET_BLOCK_LOCATIONS before 3.4, and later only as a fallback. */
  private static void verifyLegacyBlockLocations(FileSystem fileSystem, Path file)
      throws Exception {
    BlockLocation[] expected = fileSystem.getFileBlockLocations(file, 0, Long.MAX_VALUE);
    Field usesCurrentOperation = WebHdfsFileSystem.class.getDeclaredField("isServerHCFSCompatible");
    usesCurrentOperation.setAccessible(true);
    usesCurrentOperation.set(fileSystem, false);
    assertThat(fileSystem.listFiles(file, false).next().getBlockLocations())
        .hasSameSizeAs(expected)
        .allSatisfy(
            block ->
                assertThat(block)
                    .extracting(BlockLocation::getLength)
                    .isEqualTo((long) BLOCK_BYTES))
        .allSatisfy(block -> assertThat(block.toString().split(",")).hasSize(5));
  }

  private static void verifyReaderStaysInItsVersion(FileSystem fileSystem) throws IOException {
    Path file = new Path("/webhdfs-replaced");
    try (OutputStream output = fileSystem.create(file)) {
      output.write(new byte[] {1, 1, 1});
    }
    try (FSDataInputStream input = fileSystem.open(file)) {
      assertThat(input.read()).isOne();
      try (OutputStream output = fileSystem.append(file)) {
        output.write(1);
      }
      input.seek(0);
      assertThat(input.read()).isOne();
      try (OutputStream output = fileSystem.create(file)) {
        output.write(new byte[] {2, 2, 2});
      }
      input.seek(2);
      assertThatThrownBy(input::read).isInstanceOf(IOException.class);
    }
  }

  private static void verifyShell(FileSystem fileSystem) throws Exception {
    Path file = fileSystem.makeQualified(new Path("/webhdfs-shell"));
    fileSystem.createNewFile(file);
    FsShell shell = new FsShell(new Configuration());
    assertThat(shell.run(new String[] {"-test", "-r", file.toString()})).isZero();
    assertThat(shell.run(new String[] {"-rm", file.toString()})).isZero();
    assertThat(fileSystem.exists(file)).isFalse();
    try (ChainFsClient client = ChainFsClient.connect(SharedCluster.CLUSTER.getUri())) {
      client.getTrash().restore("/webhdfs-shell");
    }
    assertThat(fileSystem.delete(file, false)).isTrue();
  }

  private static void verifyNamespaceOperations(FileSystem fileSystem, Path directory, Path file)
      throws IOException {
    Path child = new Path(directory, "child");
    assertThat(fileSystem.mkdirs(child)).isTrue();
    fileSystem.setPermission(file, new FsPermission((short) 0640));
    fileSystem.setOwner(file, "alice", null);
    fileSystem.setTimes(file, 1234, -1);
    assertThat(fileSystem.rename(file, child)).isTrue();
    assertThat(fileSystem.rename(file, child)).isFalse();

    FileStatus status = fileSystem.listStatusIterator(child).next();
    assertThat(status.getPath().getName()).isEqualTo(file.getName());
    assertThat(status.getPermission().toShort()).isEqualTo((short) 0640);
    assertThat(status.getOwner()).isEqualTo("alice");
    assertThat(status.getModificationTime()).isEqualTo(1234);
    assertThat(fileSystem.listStatus(status.getPath())).containsExactly(status);
    assertThat(fileSystem.getQuotaUsage(directory).getFileAndDirectoryCount()).isEqualTo(3);
    assertThat(fileSystem.getStatus().getCapacity()).isPositive();

    assertThat(fileSystem.delete(directory, true)).isTrue();
    assertThat(fileSystem.delete(directory, true)).isFalse();
    assertThatThrownBy(() -> fileSystem.getFileStatus(child))
        .isInstanceOf(FileNotFoundException.class);
  }
}
