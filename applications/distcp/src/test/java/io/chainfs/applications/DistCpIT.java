package io.chainfs.applications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.tools.DistCp;
import org.apache.hadoop.tools.mapred.CopyMapper.Counter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Runs the commands of docs/use/hdfs.md against a NameNode and a DataNode in this JVM. */
class DistCpIT {
  private static final String CHECKSUM_MODE_KEY = "dfs.checksum.combine.mode";
  private static final int BLOCK_BYTES = 1 << 20;

  private static MiniDFSCluster hdfsCluster;
  private static FileSystem hdfs;
  private static FileSystem chainfs;

  private final Configuration configuration = new Configuration();
  private final Random random = new Random(1);
  private Path directory;
  private Path largeFile;

  @BeforeAll
  static void startHdfs() throws IOException {
    Configuration configuration = new Configuration();
    configuration.setLong("dfs.blocksize", BLOCK_BYTES);
    configuration.setInt("dfs.replication", 1);
    configuration.set(CHECKSUM_MODE_KEY, "COMPOSITE_CRC");
    hdfsCluster = new MiniDFSCluster.Builder(configuration, new File("target/hdfs")).build();
    hdfs = hdfsCluster.getFileSystem();
    chainfs = FileSystem.get(URI.create(System.getProperty("cluster.uri")), configuration);
  }

  @AfterAll
  static void stopHdfs() {
    hdfsCluster.shutdown(/* deleteDfsDir= */ true);
  }

  @BeforeEach
  void createSourceFiles(TestInfo test) throws IOException {
    configuration.set(CHECKSUM_MODE_KEY, "COMPOSITE_CRC");
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    configuration.set("hadoop.tmp.dir", new File("target/hadoop").getAbsolutePath());
    configuration.set("mapreduce.jobtracker.staging.root.dir", "${hadoop.tmp.dir}/staging");
    configuration.setInt("mapreduce.client.completion.pollinterval", 100);
    directory = new Path("/" + test.getTestMethod().orElseThrow().getName());
    largeFile = new Path(directory, "a b/large");
    writeRandomBytes(hdfs.create(largeFile), 7 * BLOCK_BYTES + 123);
    writeRandomBytes(hdfs.create(new Path(directory, "small")), 700);
    hdfs.createNewFile(new Path(directory, "empty"));
  }

  @Test
  void updateCopiesOnlyTheFileWhoseContentDiffers() throws Exception {
    runDistCp("-update");
    // The target is newer and has the same length.
    writeRandomBytes(chainfs.create(new Path(directory, "small")), 700);

    Counters counters = runDistCp("-update");

    assertThat(counters.findCounter(Counter.COPY).getValue()).isEqualTo(1);
    assertThat(counters.findCounter(Counter.SKIP).getValue()).isEqualTo(2);
  }

  @Test
  void chunksAreConcatenatedAndAttributesArePreserved() throws Exception {
    hdfs.setOwner(largeFile, "ingest", "logs");
    hdfs.setPermission(largeFile, new FsPermission("640"));

    Counters counters = runDistCp("-update", "-pugpt", "-blocksperchunk", "2");

    assertThat(counters.findCounter(Counter.COPY).getValue())
        .as("four chunks and two files")
        .isEqualTo(6);
    assertThat(chainfs.getFileStatus(largeFile))
        .extracting(FileStatus::getOwner, FileStatus::getGroup, FileStatus::getPermission)
        .containsExactly("ingest", "logs", new FsPermission("640"));
    assertThat(runDistCp("-update", "-pugpt").findCounter(Counter.COPY).getValue()).isZero();
    assertThat(chainfs.getFileStatus(largeFile).getModificationTime())
        .isEqualTo(hdfs.getFileStatus(largeFile).getModificationTime());
  }

  @Test
  void appendCopiesOnlyTheSuffixAndDeleteRemovesOtherFiles() throws Exception {
    runDistCp("-update");
    writeRandomBytes(hdfs.append(largeFile), 5000);

    assertThat(runDistCp("-update", "-append").findCounter(Counter.BYTESCOPIED).getValue())
        .isEqualTo(5000);

    hdfs.delete(largeFile, false);
    runDistCp("-update", "-delete");

    assertThat(chainfs.exists(largeFile)).isFalse();
  }

  @Test
  void incomparableChecksumFailsTheJob() {
    configuration.set(CHECKSUM_MODE_KEY, "MD5MD5CRC");

    assertThatThrownBy(() -> runDistCp("-update"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("DistCp failure");
  }

  /** Also asserts that both trees are equal afterward. */
  private Counters runDistCp(String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add(hdfs.makeQualified(directory).toString());
    arguments.add(chainfs.makeQualified(directory).toString());
    Counters counters = new Counters();
    DistCp distCp =
        new DistCp(configuration, null) {
          @Override
          public void waitForJobCompletion(Job job) throws Exception {
            super.waitForJobCompletion(job);
            counters.incrAllCounters(job.getCounters());
          }
        };
    if (distCp.run(arguments.toArray(String[]::new)) != 0) {
      throw new IOException("DistCp failure with arguments=" + arguments);
    }

    assertThat(chainfs.getContentSummary(directory).getFileCount())
        .isEqualTo(hdfs.getContentSummary(directory).getFileCount());
    for (var files = hdfs.listFiles(directory, true); files.hasNext(); ) {
      Path path = Path.getPathWithoutSchemeAndAuthority(files.next().getPath());
      try (InputStream actual = chainfs.open(path);
          InputStream expected = hdfs.open(path)) {
        assertThat(Arrays.mismatch(actual.readAllBytes(), expected.readAllBytes()))
            .as("%s", path)
            .isEqualTo(-1);
      }
      // HDFS gives an empty file an MD5 checksum in every mode.
      if (hdfs.getFileStatus(path).getLen() > 0) {
        assertThat(chainfs.getFileChecksum(path)).isEqualTo(hdfs.getFileChecksum(path));
      }
    }
    return counters;
  }

  private void writeRandomBytes(OutputStream output, int byteCount) throws IOException {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    try (output) {
      output.write(content);
    }
  }
}
