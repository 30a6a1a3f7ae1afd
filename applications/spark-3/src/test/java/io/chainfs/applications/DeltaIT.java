package io.chainfs.applications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.delta.storage.HDFSLogStore;
import io.delta.storage.LogStore;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.VersionInfo;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class DeltaIT {
  private static final String CLUSTER_URI = System.getProperty("cluster.uri");

  private static SparkSession spark;

  @BeforeAll
  static void startSpark() {
    spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.sql.sources.parallelPartitionDiscovery.parallelism", 2)
            .config("spark.databricks.delta.snapshotPartitions", 2)
            .config("spark.databricks.delta.retentionDurationCheck.enabled", false)
            .config("spark.sql.warehouse.dir", "target/warehouse")
            // The settings of docs/use/hadoop.md.
            .config("spark.hadoop.fs.AbstractFileSystem.chainfs.impl", "io.chainfs.hadoop.ChainFs")
            .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
            .config(
                "spark.sql.catalog.spark_catalog",
                "org.apache.spark.sql.delta.catalog.DeltaCatalog")
            .getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.close();
  }

  @Test
  void hdfsRemainsAvailableOnSparksOwnHadoop() throws Exception {
    assertThat(VersionInfo.getVersion()).isEqualTo("3.3.4");
    assertThat(FileSystem.getFileSystemClass("hdfs", new Configuration()).getSimpleName())
        .isEqualTo("DistributedFileSystem");
  }

  @Test
  void tableSurvivesConcurrentAppendsADeletionAndCompaction() throws Exception {
    String path = CLUSTER_URI + "/delta";
    String table = "delta.`" + path + "`";
    createRows(0, 1000).write().format("delta").option("delta.checkpointInterval", 2).save(path);
    IntStream.rangeClosed(1, 4)
        .parallel()
        .forEach(
            index ->
                createRows(index * 1000, (index + 1) * 1000)
                    .write()
                    .format("delta")
                    .mode("append")
                    .save(path));
    spark.sql("DELETE FROM " + table + " WHERE id < 700");

    assertSameRows(spark.sql("SELECT * FROM " + table + " VERSION AS OF 4"), createRows(0, 5000));

    spark.sql("OPTIMIZE " + table);
    spark.sql("VACUUM " + table + " RETAIN 0 HOURS");

    assertSameRows(spark.table(table), createRows(700, 5000));
    Path dataFiles = new Path(path + "/*.parquet");
    assertThat(dataFiles.getFileSystem(new Configuration()).globStatus(dataFiles)).hasSize(1);
  }

  @Test
  void secondCommitOfOneVersionIsRefused() throws Exception {
    Configuration configuration = spark.sparkContext().hadoopConfiguration();
    LogStore store = new HDFSLogStore(configuration);
    Path commit = new Path(CLUSTER_URI + "/commit.json");
    store.write(commit, List.of("first").iterator(), false, configuration);

    assertThatThrownBy(
            () -> store.write(commit, List.of("second").iterator(), false, configuration))
        .isInstanceOf(FileAlreadyExistsException.class);
    try (var lines = store.read(commit, configuration)) {
      assertThat(lines.next()).isEqualTo("first");
    }
  }

  @Test
  void restartedStreamingQueryCopiesEachParquetRowOnce() throws Exception {
    String source = CLUSTER_URI + "/stream/source";
    String target = CLUSTER_URI + "/stream/target";
    for (int startId = 0; startId < 2000; startId += 1000) {
      createRows(startId, startId + 1000).write().mode("append").parquet(source);
      spark
          .readStream()
          .schema("id LONG, digest STRING")
          .parquet(source)
          .writeStream()
          .format("delta")
          .option("checkpointLocation", CLUSTER_URI + "/stream/checkpoint")
          .trigger(Trigger.AvailableNow())
          .start(target)
          .awaitTermination();
    }

    assertSameRows(spark.read().format("delta").load(target), createRows(0, 2000));
  }

  private static Dataset<Row> createRows(int startId, int endId) {
    return spark
        .range(startId, endId, 1, 2)
        .selectExpr("id", "sha2(cast(id as string), 256) as digest");
  }

  private static void assertSameRows(Dataset<Row> actual, Dataset<Row> expected) {
    assertThat(actual.collectAsList())
        .containsExactlyInAnyOrderElementsOf(expected.collectAsList());
  }
}
