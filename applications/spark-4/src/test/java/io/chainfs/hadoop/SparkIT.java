package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.spark.Partition;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.TaskLocation;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import scala.jdk.javaapi.CollectionConverters;

class SparkIT {
  private static final int ROW_COUNT = 1_000_000;

  @Test
  void writesAndReadsParquetWithLocalityHints() throws IOException {
    String table = System.getProperty("cluster.uri") + "/table";
    try (SparkSession spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.sql.shuffle.partitions", 4)
            .config("spark.sql.warehouse.dir", "target/warehouse")
            .getOrCreate()) {
      Dataset<Row> expected =
          spark
              .range(0, ROW_COUNT, 1, 2)
              .selectExpr(
                  "id", "sha2(cast(id as string), 256) as digest", "cast(id % 2 as int) as bucket");
      expected.write().mode("overwrite").partitionBy("bucket").parquet(table);

      Dataset<Row> actual = spark.read().parquet(table);

      assertThat(actual.count()).isEqualTo(ROW_COUNT);
      assertThat(expected.exceptAll(actual).count()).isZero();
      RDD<Row> scan = actual.rdd();
      assertThat(scan.partitions().length).isGreaterThan(1);
      for (Partition partition : scan.partitions()) {
        assertThat(
                CollectionConverters.asJava(
                    spark.sparkContext().getPreferredLocs(scan, partition.index())))
            .extracting(TaskLocation::host)
            .containsOnly("127.0.0.1");
      }
    }
  }
}
