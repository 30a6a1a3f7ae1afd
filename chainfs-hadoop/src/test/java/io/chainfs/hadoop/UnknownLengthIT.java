package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.PrivilegedExceptionAction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.ContractTestUtils;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No call reports less than the flushed length of an open file whose storage nodes are down. */
@Timeout(180)
class UnknownLengthIT {
  private static final int CLOSED_LENGTH = 3;
  private static final int FLUSHED_LENGTH = 7;
  private static final String READ_TIMEOUT = "client.read.timeout";
  private static final String ERROR_MESSAGE = "cannot establish the length";

  private final Path directory = new Path("/unknown-" + UUID.randomUUID());
  private final Path logPath = new Path(directory, "log");
  private final Configuration configuration = SharedCluster.createConfiguration();
  private FileSystem writer;

  @BeforeEach
  void writeFiles() throws IOException {
    writer = FileSystem.newInstance(configuration);
    ContractTestUtils.createFile(
        writer, new Path(directory, "closed"), false, new byte[CLOSED_LENGTH]);
    FSDataOutputStream log = writer.create(logPath);
    log.write(new byte[FLUSHED_LENGTH]);
    log.hsync();
  }

  @AfterEach
  void restartNodes() throws IOException {
    SharedCluster.CLUSTER.start();
    writer.close();
  }

  @Test
  void listingsSucceedAndOnlyTheUnknownLengthThrows() throws IOException {
    configuration.set("chainfs." + READ_TIMEOUT, "2s");
    killStorageNodes();
    try (FileSystem reader = FileSystem.newInstance(configuration)) {
      FileContext context = FileContext.getFileContext(configuration);
      Path pattern = new Path(directory, "*");
      List<LocatedFileStatus> located = ContractTestUtils.toList(reader.listFiles(directory, true));

      for (List<? extends FileStatus> entries :
          List.of(
              located,
              Arrays.asList(reader.listStatus(directory)),
              Arrays.asList(SerializationUtils.clone(reader.listStatus(directory))),
              Arrays.asList(reader.globStatus(pattern)),
              Arrays.asList(context.util().globStatus(pattern)),
              ContractTestUtils.toList(context.listLocatedStatus(directory)))) {
        assertThat(entries).hasSize(2);
        assertThat(entries.get(0).getLen()).isEqualTo(CLOSED_LENGTH);
        FileStatus log = entries.get(1);
        assertThat(log.getPath()).isEqualTo(reader.makeQualified(logPath));
        assertThat(log.toString()).doesNotContain("length=0");
        assertThatThrownBy(log::getLen).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> new FileStatus(log)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> log.write(new DataOutputBuffer())).isInstanceOf(IOException.class);
      }
      assertThatThrownBy(located.get(1)::getBlockLocations).hasMessageContaining(ERROR_MESSAGE);
      assertThatThrownBy(() -> reader.getContentSummary(directory))
          .hasMessageContaining(ERROR_MESSAGE);
      assertThatThrownBy(() -> context.util().getContentSummary(directory))
          .hasMessageContaining(ERROR_MESSAGE);
    }
  }

  /** The shell returns 1 for an {@code IOException}, and -1 for a "Fatal internal error". */
  @Test
  void shellReportsAnUnknownLengthAsAnOrdinaryError() throws Exception {
    configuration.set("chainfs." + READ_TIMEOUT, "2s");
    killStorageNodes();
    UserGroupInformation user = UserGroupInformation.createRemoteUser("shell");
    PrivilegedExceptionAction<Integer> listDirectory =
        () -> new FsShell(configuration).run(new String[] {"-ls", directory.toString()});

    try {
      int exitCode = user.doAs(listDirectory);
      assertThat(exitCode).as("exitCode=%d", exitCode).isOne();
    } finally {
      FileSystem.closeAllForUGI(user);
    }
  }

  @Test
  void entryHasTheFlushedLengthOnceItsNodesReturn() throws IOException {
    killStorageNodes();
    LocatedFileStatus log = ContractTestUtils.toList(writer.listFiles(directory, true)).get(1);
    SharedCluster.CLUSTER.start();

    assertThat(log.getLen()).isEqualTo(FLUSHED_LENGTH);
    assertThat(log.getBlockLocations())
        .extracting(BlockLocation::getLength)
        .containsExactly((long) FLUSHED_LENGTH);
    assertThat(SerializationUtils.clone(log).getLen()).isEqualTo(FLUSHED_LENGTH);
  }

  @Test
  void webHdfsReportsTheFlushedLengthOrFails() throws IOException {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (GatewayServer unused =
              GatewayServer.start(
                  SharedCluster.CLUSTER.getUri().toString(),
                  address,
                  Settings.of(Map.of(READ_TIMEOUT, "1s")));
          FileSystem reader =
              FileSystem.newInstance(URI.create("webhdfs://" + address), new Configuration())) {
        assertThat(reader.getContentSummary(directory).getLength())
            .isEqualTo(CLOSED_LENGTH + FLUSHED_LENGTH);
        killStorageNodes();

        assertThatThrownBy(() -> reader.listStatus(directory)).hasMessageContaining(ERROR_MESSAGE);
        assertThatThrownBy(() -> reader.listStatusIterator(directory).next())
            .hasMessageContaining(ERROR_MESSAGE);
        assertThatThrownBy(() -> reader.getContentSummary(directory))
            .hasMessageContaining(ERROR_MESSAGE);
        assertThat(reader.getFileStatus(new Path(directory, "closed")).getLen())
            .isEqualTo(CLOSED_LENGTH);
      }
    }
  }

  private static void killStorageNodes() throws IOException {
    for (LocalNode node : SharedCluster.CLUSTER.getNodes(ServerRole.STORAGE)) {
      node.kill();
    }
  }
}
