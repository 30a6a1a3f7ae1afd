package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class SnapshotIT {
  @Test
  void connectorManagesSnapshots() throws IOException {
    try (FileSystem fileSystem = FileSystem.newInstance(SharedCluster.createConfiguration())) {
      verifySnapshots(fileSystem, new Path("/snapshots/connector"));
      FileContext context = FileContext.getFileContext(SharedCluster.createConfiguration());
      Path directory = new Path("/snapshots");
      assertThat(context.util().exists(context.createSnapshot(directory, "context"))).isTrue();
      context.deleteSnapshot(directory, "context");
    }
  }

  @Test
  void renameOutOfADirectoryWithSnapshotsNamesTheCause() throws IOException {
    try (FileSystem fileSystem = FileSystem.newInstance(SharedCluster.createConfiguration())) {
      Path child = new Path("/refused-rename/root/child");
      fileSystem.mkdirs(child);
      fileSystem.createSnapshot(child.getParent(), "first");

      assertThatThrownBy(() -> fileSystem.rename(child, new Path("/refused-rename/moved")))
          .hasMessageContaining("out of a directory with snapshots");
      assertThat(fileSystem.rename(child, new Path(child, "inner"))).isFalse();
      assertThat(fileSystem.rename(new Path("/"), child)).isFalse();
      fileSystem.deleteSnapshot(child.getParent(), "first");
    }
  }

  @Test
  void webHdfsClientManagesSnapshots() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (GatewayServer unused =
              GatewayServer.start(
                  SharedCluster.CLUSTER.getUri().toString(), address, Settings.of(Map.of()));
          FileSystem fileSystem =
              FileSystem.newInstance(URI.create("webhdfs://" + address), new Configuration())) {
        verifySnapshots(fileSystem, new Path("/snapshots/webhdfs"));
      }
    }
  }

  private static void verifySnapshots(FileSystem fileSystem, Path directory) throws IOException {
    Path file = new Path(directory, "file");
    try (OutputStream output = fileSystem.create(file)) {
      output.write(new byte[] {1, 2, 3});
    }
    Path named = fileSystem.createSnapshot(directory, "first");
    fileSystem.delete(file, false);
    Path unnamed = fileSystem.createSnapshot(directory);

    assertThat(named.toUri().getPath()).isEqualTo(directory + "/.snapshot/first");
    assertThat(fileSystem.listStatus(named.getParent()))
        .extracting(status -> status.getPath().getName())
        .containsExactly("first", unnamed.getName());
    assertThat(fileSystem.globStatus(new Path(directory, ".snapshot/*/file"))).hasSize(1);
    assertThat(fileSystem.listFiles(named, true).next().getBlockLocations()).hasSize(1);
    assertThat(fileSystem.getContentSummary(named).getLength()).isEqualTo(3);
    try (InputStream input = fileSystem.open(new Path(named, "file"))) {
      assertThat(input.readAllBytes()).containsExactly(1, 2, 3);
    }
    assertThatThrownBy(() -> fileSystem.delete(named, true))
        .isInstanceOf(AccessControlException.class);
    fileSystem.deleteSnapshot(directory, "first");
    fileSystem.deleteSnapshot(directory, unnamed.getName());
    assertThat(fileSystem.exists(named)).isFalse();
  }
}
