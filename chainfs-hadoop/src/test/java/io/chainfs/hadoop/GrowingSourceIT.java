package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.tools.DistCp;
import org.apache.hadoop.tools.GlobbedCopyListing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrowingSourceIT {
  private static final List<String> EXPECTED_COPIES = List.of("closed=5000", "idle=1", "log=2");

  @Test
  void distCpCopiesALogThatGrowsAfterItsListing(@TempDir File directory) throws Exception {
    assertGrowingLogIsCopied(directory, "SOURCE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-blocksperchunk 1 SOURCE",
        "-update -delete -pp -strategy dynamic SOURCE",
        "-update -f LIST",
        "viewfs://mounts/mount/logs",
        "-blocksperchunk 1 viewfs://mounts/mount/logs"
      })
  void distCpCopiesAGrowingLogWithOptions(String arguments, @TempDir File directory)
      throws Exception {
    assertGrowingLogIsCopied(directory, arguments);
  }

  @Test
  void distCpCopiesAGrowingLogFromTheGateway(@TempDir File directory) throws Exception {
    assertThat(copyGrowingLogFromGateway(directory, SharedCluster.createConfiguration()))
        .isEqualTo(EXPECTED_COPIES);
  }

  /** Reports the last block as a gateway does after a flush that follows the file's status. */
  public static final class GrownBlockFileSystem extends WebHdfsFileSystem {
    @Override
    public BlockLocation[] getFileBlockLocations(Path path, long offset, long length)
        throws IOException {
      BlockLocation[] locations = super.getFileBlockLocations(path, offset, length);
      BlockLocation last = locations[locations.length - 1];
      last.setLength(last.getLength() + 1);
      return locations;
    }
  }

  @Test
  void distCpJoinsTheChunksOfAFileThatGrowsDuringItsListing(@TempDir File directory)
      throws Exception {
    Configuration configuration = SharedCluster.createConfiguration();
    configuration.set("fs.webhdfs.impl", GrownBlockFileSystem.class.getName());
    configuration.setBoolean("fs.webhdfs.impl.disable.cache", true);

    assertThat(copyGrowingLogFromGateway(directory, "-blocksperchunk 1", configuration))
        .isEqualTo(EXPECTED_COPIES);
  }

  /** {@link OpenFileCopyListing} recognizes an open file by this difference. */
  @Test
  void suspendedLogConsumesMoreSpaceThanItsLengthAtTheGateway() throws Exception {
    String clusterUri = SharedCluster.CLUSTER.getUri().toString();
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (GatewayServer unused = GatewayServer.start(clusterUri, address, Settings.of(Map.of()));
          ChainFsClient client = ChainFsClient.connect(clusterUri, Map.of());
          FileSystem source =
              FileSystem.newInstance(URI.create("webhdfs://" + address), new Configuration())) {
        ChainFsOutputStream log = client.openResumable("/growing/suspended", UUID.randomUUID());
        log.write(1);
        log.suspendAsync().join();
        Path path = new Path("/growing/suspended");

        assertThat(source.getQuotaUsage(path).getSpaceConsumed()).isGreaterThan(3);
        client.recoverLease("/growing/suspended");
        assertThat(source.getQuotaUsage(path).getSpaceConsumed()).isEqualTo(3);
      }
    }
  }

  /** DistCp uses its own listing class if the connector is not on its class path. */
  @Test
  void ownListingOfDistCpMisnamesACopyFromTheGatewayAsFromALocalDisk(@TempDir File directory)
      throws Exception {
    Configuration configuration = SharedCluster.createConfiguration();
    configuration.set("distcp.copy.listing.class", GlobbedCopyListing.class.getName());
    Configuration localConfiguration = new Configuration(configuration);
    FileSystem.setDefaultUri(localConfiguration, "file:///");
    localConfiguration.setBoolean("fs.file.impl.disable.cache", true);

    List<String> localCopies =
        copyGrowingLog(
            directory,
            directory.toURI() + "local",
            "-update -skipcrccheck SOURCE",
            localConfiguration);

    assertThat(localCopies)
        .containsExactly("closed=5000", "idle=1", "log.____distcpSplit____0.1=1");
    assertThat(copyGrowingLogFromGateway(directory, configuration)).isEqualTo(localCopies);
  }

  private static List<String> copyGrowingLogFromGateway(File directory, Configuration configuration)
      throws Exception {
    return copyGrowingLogFromGateway(directory, "-update -skipcrccheck", configuration);
  }

  private static List<String> copyGrowingLogFromGateway(
      File directory, String options, Configuration configuration) throws Exception {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (GatewayServer unused =
          GatewayServer.start(
              SharedCluster.CLUSTER.getUri().toString(), address, Settings.of(Map.of()))) {
        return copyGrowingLog(
            directory,
            getClusterRoot(directory, configuration),
            "%s webhdfs://%s/growing/%s/logs".formatted(options, address, directory.getName()),
            configuration);
      }
    }
  }

  private static void assertGrowingLogIsCopied(File directory, String arguments) throws Exception {
    Configuration configuration = SharedCluster.createConfiguration();
    assertThat(
            copyGrowingLog(
                directory, getClusterRoot(directory, configuration), arguments, configuration))
        .isEqualTo(EXPECTED_COPIES);
  }

  private static String getClusterRoot(File directory, Configuration configuration) {
    return FileSystem.getDefaultUri(configuration) + "/growing/" + directory.getName();
  }

  /** Returns the name and the length of each copy. */
  private static List<String> copyGrowingLog(
      File directory, String root, String arguments, Configuration configuration) throws Exception {
    FileSystem.setDefaultUri(configuration, "file:///");
    configuration.set("fs.viewfs.mounttable.mounts.link./mount", root);
    configuration.setBoolean("fs.viewfs.impl.disable.cache", true);
    configuration.setBoolean("fs.viewfs.enable.inner.cache", false);
    configuration.set("hadoop.tmp.dir", directory.getPath());
    configuration.set("mapreduce.jobtracker.staging.root.dir", directory + "/staging");
    configuration.set("mapreduce.client.completion.pollinterval", "200");
    FileSystem fileSystem = new Path(root).getFileSystem(configuration);
    // The local file system could not flush a partial checksum chunk.
    fileSystem.setWriteChecksum(false);
    var sourceList = Files.writeString(directory.toPath().resolve("sources"), root + "/logs\n");
    try (FSDataOutputStream closed =
        fileSystem.create(new Path(root, "logs/closed"), false, 4096, (short) 3, 4096)) {
      closed.write(new byte[5000]);
    }
    try (FSDataOutputStream log = fileSystem.create(new Path(root, "logs/log"));
        FSDataOutputStream idleLog = fileSystem.create(new Path(root, "logs/idle"))) {
      idleLog.write(1);
      idleLog.hflush();
      log.write(1);
      log.hflush();
      DistCp distCp =
          new DistCp(configuration, null) {
            @Override
            protected Path createInputFileListing(Job job) throws IOException {
              Path listing = super.createInputFileListing(job);
              log.write(2);
              log.hflush();
              return listing;
            }
          };

      int exitStatus =
          distCp.run(
              (arguments + " " + root + "/backup")
                  .replace("SOURCE", root + "/logs")
                  .replace("LIST", sourceList.toUri().toString())
                  .split(" "));

      assertThat(exitStatus).isZero();
      return Stream.of(fileSystem.listStatus(new Path(root, "backup")))
          .map(status -> status.getPath().getName() + "=" + status.getLen())
          .sorted()
          .toList();
    }
  }
}
