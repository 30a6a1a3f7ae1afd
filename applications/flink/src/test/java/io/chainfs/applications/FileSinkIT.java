package io.chainfs.applications;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.serialization.Encoder;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.filesystem.RollingPolicy;
import org.apache.flink.streaming.api.functions.sink.filesystem.bucketassigners.BasePathBucketAssigner;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.DefaultRollingPolicy;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.OnCheckpointRollingPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The output and the checkpoints are both on ChainFS. */
@Timeout(300)
class FileSinkIT {
  private static final String CLUSTER_URI = System.getProperty("cluster.uri");
  private static final int PARALLELISM = 2;
  private static final int RECORDS_PER_CHECKPOINT = 100;
  private static final int RECORD_COUNT = 20 * RECORDS_PER_CHECKPOINT;
  private static final int FAILURE_COUNT = 3;

  private static final AtomicInteger encodedRecordCount = new AtomicInteger();

  /** Fails the first attempts of one subtask after it has written records beyond a checkpoint. */
  static final class FailureInjector extends RichMapFunction<Long, Long>
      implements CheckpointListener {
    private int completedCheckpointCount;
    private int recordCount;

    @Override
    public Long map(Long value) throws IOException {
      var task = getRuntimeContext().getTaskInfo();
      // The source emits the same number of records between any two checkpoints.
      boolean betweenCheckpoints = ++recordCount % (RECORDS_PER_CHECKPOINT / PARALLELISM) == 20;
      if (task.getIndexOfThisSubtask() == 0
          && task.getAttemptNumber() < FAILURE_COUNT
          && completedCheckpointCount >= 2
          && betweenCheckpoints) {
        throw new IOException("injected failure");
      }
      return value;
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      completedCheckpointCount++;
    }
  }

  @Test
  void filesThatRollOnEachCheckpointHoldEachRecordOnce() throws Exception {
    assertThat(runJob("on-checkpoint", OnCheckpointRollingPolicy.build()))
        .hasSizeGreaterThan(PARALLELISM);
  }

  @Test
  void filesThatSpanCheckpointsAreTruncatedAndResumed() throws Exception {
    RollingPolicy<Long, String> policy =
        DefaultRollingPolicy.builder()
            .withRolloverInterval(Duration.ofHours(1))
            .withInactivityInterval(Duration.ofHours(1))
            .build();

    assertThat(runJob("default", policy)).hasSize(PARALLELISM);
  }

  /** Asserts that the committed files hold each record once, and returns all files. */
  private static FileStatus[] runJob(String name, RollingPolicy<Long, String> policy)
      throws Exception {
    Path outputDirectory = new Path(CLUSTER_URI + "/" + name);
    encodedRecordCount.set(0);
    Encoder<Long> durableEncoder =
        (value, output) -> {
          new SimpleStringEncoder<Long>().encode(value, output);
          output.flush();
          encodedRecordCount.incrementAndGet();
        };
    StreamExecutionEnvironment environment = createEnvironment();
    environment
        .fromSource(
            new DataGeneratorSource<>(
                index -> index,
                RECORD_COUNT,
                RateLimiterStrategy.perCheckpoint(RECORDS_PER_CHECKPOINT),
                Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "records")
        .map(new FailureInjector())
        .sinkTo(
            FileSink.forRowFormat(outputDirectory, durableEncoder)
                .withBucketAssigner(new BasePathBucketAssigner<>())
                .withRollingPolicy(policy)
                .build());
    environment.execute(name);

    assertThat(encodedRecordCount)
        .as("flushed records, including replayed ones")
        .hasValueGreaterThan(RECORD_COUNT);
    assertThat(readRecords(outputDirectory))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, RECORD_COUNT).boxed().toList());
    return outputDirectory.getFileSystem().listStatus(outputDirectory);
  }

  private static List<Long> readRecords(Path directory) throws Exception {
    return createEnvironment()
        .fromSource(
            FileSource.forRecordStreamFormat(new TextLineInputFormat(), directory).build(),
            WatermarkStrategy.noWatermarks(),
            "files")
        .map(Long::parseLong, Types.LONG)
        .executeAndCollect(2 * RECORD_COUNT);
  }

  private static StreamExecutionEnvironment createEnvironment() {
    return StreamExecutionEnvironment.createLocalEnvironment(
        PARALLELISM,
        Configuration.fromMap(
            Map.of(
                "jobmanager.bind-host", "127.0.0.1",
                "taskmanager.bind-host", "127.0.0.1",
                "rest.bind-address", "127.0.0.1",
                "execution.checkpointing.interval", "200ms",
                "execution.checkpointing.dir", CLUSTER_URI + "/checkpoints",
                "execution.checkpointing.data-inline-threshold", "0",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", Integer.toString(FAILURE_COUNT),
                "restart-strategy.fixed-delay.delay", "0s")));
  }
}
