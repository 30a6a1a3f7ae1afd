package io.chainfs.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.master.HMaster;
import org.apache.hadoop.hbase.regionserver.HRegionServer;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HBaseIT {
  private static final TableName TABLE = TableName.valueOf("rows");
  private static final byte[] FAMILY = Bytes.toBytes("family");
  private static final int ROW_COUNT = 6000;

  private final AtomicInteger acknowledgedRowCount = new AtomicInteger();

  @Test
  @Timeout(180)
  void killedRegionServerLosesNoAcknowledgedRow() throws Exception {
    String uri = System.getProperty("cluster.uri");
    try (HBaseCluster cluster = new HBaseCluster(uri)) {
      cluster.startServer(HMaster.class);
      Process regionServer = cluster.startServer(HRegionServer.class);
      try (Connection connection = ConnectionFactory.createConnection(cluster.getConfiguration());
          Admin admin = connection.getAdmin()) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(TABLE)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());
        FutureTask<List<Integer>> writer = new FutureTask<>(() -> writeRows(connection));
        new Thread(writer, "writer").start();
        await().forever().until(() -> acknowledgedRowCount.get() >= ROW_COUNT / 3);

        // The rows are far below the memstore's flush size, so only the log holds them.
        regionServer.destroyForcibly().waitFor();
        assertThat(acknowledgedRowCount.get()).isLessThan(ROW_COUNT);
        cluster.startServer(HRegionServer.class);

        List<Integer> expectedValues = writer.get();
        assertThat(scanValues(connection)).isEqualTo(expectedValues);
      }
    }
  }

  private List<Integer> writeRows(Connection connection) throws IOException {
    List<Integer> values = IntStream.range(0, ROW_COUNT).boxed().toList();
    try (Table table = connection.getTable(TABLE)) {
      for (int value : values) {
        table.put(new Put(Bytes.toBytes(value)).addColumn(FAMILY, null, Bytes.toBytes(value)));
        acknowledgedRowCount.incrementAndGet();
      }
    }
    return values;
  }

  private static List<Integer> scanValues(Connection connection) throws IOException {
    List<Integer> values = new ArrayList<>();
    try (Table table = connection.getTable(TABLE);
        ResultScanner scanner = table.getScanner(FAMILY)) {
      scanner.forEach(row -> values.add(Bytes.toInt(row.value())));
    }
    return values;
  }
}
