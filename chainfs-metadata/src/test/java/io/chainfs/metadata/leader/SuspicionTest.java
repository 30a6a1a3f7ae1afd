package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.EarlySuspicion;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change that copies the block needs a cause in proportion to its copies. */
class SuspicionTest {
  private final LeaderFixture cluster = new LeaderFixture(6, Map.of("block.size", "128MiB"));
  private final OpenWriterResponse writer = cluster.writeOpenFile("/log", 0, 0, 0);
  private final FakeStorageNode suspect = cluster.getMembers(writer.getPipeline()).get(1);

  @ParameterizedTest
  @CsvSource({"128,15,30", "128,15,150", "128,15,450", "16,15,50", "4,500,450"})
  void pauseThatIsShorterThanTheCopiesChangesNoChain(
      long ackedMebibytes, int streamCount, int pauseMillis) {
    CompletableFuture<Pipeline> pipeline = suspectPausedMember(ackedMebibytes, streamCount);
    cluster.simulation.schedule(Duration.ofMillis(pauseMillis), suspect.process::resume);

    assertThat(cluster.simulation.await(pipeline).getStamp()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,15,20", "16,15,90", "128,15,520", "4,500,520"})
  void longerSilenceIsGranted(long ackedMebibytes, int streamCount, int timeoutMillis) {
    CompletableFuture<Pipeline> pipeline = suspectPausedMember(ackedMebibytes, streamCount);

    cluster.simulation.runUntil(pipeline::isDone, Duration.ofMillis(timeoutMillis));

    assertThat(cluster.getMembers(pipeline.join())).hasSize(3).doesNotContain(suspect);
  }

  @ParameterizedTest
  @CsvSource({"40,false", "2,true", "0,true"})
  void bulkStreamLeavesASlowMemberOnlyIfItsBlockIsNotFullSoon(
      long mebibytesPerSecond, boolean expectedMove) {
    assertThat(requestBulkMove(40).getStamp()).isZero();
    cluster.runForSeconds(1);

    assertThat(requestBulkMove(40 + mebibytesPerSecond).getStamp() > 0).isEqualTo(expectedMove);
  }

  private Pipeline requestBulkMove(long ackedMebibytes) {
    return cluster.simulation.await(
        cluster.allocatePipeline(
            AllocatePipelineRequest.newBuilder()
                .setHandle(writer.getHandle())
                .setAckedLength(ackedMebibytes << 20)
                .addSuspectStorageIds(suspect.storageId)
                .setPlanned(true)
                .setBulk(true)));
  }

  private CompletableFuture<Pipeline> suspectPausedMember(long ackedMebibytes, int streamCount) {
    suspect.tailStreamCount = streamCount;
    cluster.runForSeconds(5);
    suspect.process.pause();
    return cluster.allocatePipeline(
        AllocatePipelineRequest.newBuilder()
            .setHandle(writer.getHandle())
            .setAckedLength(ackedMebibytes << 20)
            .addSuspectStorageIds(suspect.storageId)
            .setEarly(
                EarlySuspicion.newBuilder()
                    .addStorageIds(suspect.storageId)
                    .setWaitMicros(15_000)));
  }
}
