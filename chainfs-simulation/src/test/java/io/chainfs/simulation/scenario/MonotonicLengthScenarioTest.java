package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the writer keeps its lease, no reader gets a shorter length than an earlier reader. */
class MonotonicLengthScenarioTest extends Scenario {
  private final StorageHost head;
  private final StorageHost middle;
  private final StorageHost tail;
  private int readerCount;

  MonotonicLengthScenarioTest() {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    head = chain.get(0);
    middle = chain.get(1);
    tail = chain.get(2);
  }

  @Test
  void headDoesNotShortenTheLengthThatTheTailReported() {
    flushUntilTheTailAcks();

    assertThat(getLengthWithout(head, middle)).isEqualTo(150);
    assertThat(getLengthWithout(middle, tail)).isEqualTo(150);
    assertThat(file.verifyContent()).isEqualTo(150);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerOfALaterMemberGetsEachFlushWithoutAMetadataWrite(boolean atTail) {
    AsyncClient client = atTail ? startReaderWithout(head, middle) : startReaderWithout(head);
    var reader = simulation.await(client.open(file.getPath()));
    var record =
        interceptOnce(
            frame -> frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH), frame -> {});

    for (long length = 100; length < 1100; length += 10) {
      var growth = reader.awaitGrowth(length, Duration.ofSeconds(5));
      file.writeAndFlush(10);
      simulation.runUntil(growth::isDone, Duration.ofMillis(20));
      assertThat(growth.join()).isEqualTo(length + 10);
    }

    assertThat(record).isNotDone();
  }

  @Test
  void followerOfTheTailWaitsForBytesThatTheOtherMembersMayLack() {
    var reader = simulation.await(startReaderWithout(head, middle).open(file.getPath()));
    var growth = reader.awaitGrowth(100, Duration.ofSeconds(5));

    flushUntilTheTailAcks();

    assertThat(simulation.await(growth)).isEqualTo(100);
  }

  @Test
  void headDoesNotShortenTheLengthThatARestartedMemberReported() {
    flushUntilTheTailAcks();
    tail.restart();

    assertThat(getLengthWithout(head, middle)).isEqualTo(150);
    assertThat(getLengthWithout(middle, tail)).isEqualTo(150);
  }

  @Test
  void newMemberDoesNotShortenTheLengthThatTheOldHeadReported() {
    file.startFlush(50);
    holdNextFrame(
        frame -> frame.getType() == FrameType.ACK && frame.getSource().equals(head.getName()));
    assertThat(getLengthWithout(middle, tail)).isEqualTo(150);

    head.crash();
    holdNextFrame(frame -> frame.getType() == FrameType.PACKET && frame.getBytes().length > 50);
    simulation.runFor(Duration.ofMillis(50));
    file.getClient().pause();
    var status = startReaderWithout(middle, tail).getStatus(file.getPath(), LengthMode.FLUSHED);
    simulation.runFor(Duration.ofSeconds(2));
    network.heal();

    assertThat(simulation.await(status).length()).isEqualTo(150);
  }

  @Test
  void survivorOnAnOldDiskDoesNotShortenTheLengthBeforeTheResend() {
    List<SimulatedDisk.Snapshot> oldDisks = middle.takeSnapshot();
    file.startFlush(50);
    holdNextFrame(
        frame -> frame.getType() == FrameType.ACK && frame.getSource().equals(head.getName()));
    file.getClient().pause();
    assertThat(getLengthWithout(middle, tail)).isEqualTo(150);

    middle.rollBack(oldDisks);
    middle.start();
    simulation.runUntil(middle::isReady);
    network.addInterceptor(
        frame -> {
          if (matchDataPacketTo(middle).test(frame)) {
            file.getClient().pause();
            frame.hold();
          }
        });
    CompletableFuture<SimulatedFrame> resend =
        interceptOnce(matchDataPacketTo(middle), frame -> {});
    file.getClient().resume();
    simulation.await(resend);
    var status = startReaderWithout(head, tail).getStatus(file.getPath(), LengthMode.FLUSHED);
    simulation.runFor(Duration.ofSeconds(2));
    network.heal();

    assertThat(simulation.await(status).length()).isEqualTo(150);
  }

  @Test
  void listingWaitsForALeaderThatRecordsTheLengthLate() {
    flushUntilTheTailAcks();
    var page = startReaderWithout(head, middle).listDirectory("/", "", 0, LengthMode.FLUSHED);
    holdNextFrame(frame -> frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH)).release();
    cluster.getMetadataHosts().forEach(MetadataHost::pause);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getMetadataHosts().forEach(MetadataHost::resume);

    assertThat(simulation.await(page).entries().get(0).length()).isEqualTo(150);
  }

  @Test
  void onlyTheFirstReaderAfterARestartWaitsForAMissingMember() {
    file.getClient().crash();
    head.crash();
    middle.restart();
    tail.restart();
    assertThat(getLengthWithout()).isEqualTo(100);

    long startNanos = simulation.nanoTime();
    assertThat(getLengthWithout()).isEqualTo(100);
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void lengthThatNoNodeSignedIsRefused() {
    ClientHost client = cluster.getDefaultClient();
    RecordVisibleLengthRequest request =
        RecordVisibleLengthRequest.newBuilder()
            .setBlockId(simulation.await(client.locateBlocks(file.getPath())).get(0).getBlockId())
            .setAnswer(ReplicaLength.newBuilder().setLength(5000))
            .build();

    assertThat(
            simulation
                .awaitFailure(
                    client.getClient().call(NamespaceMethods.RECORD_VISIBLE_LENGTH, request))
                .getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(getLengthWithout()).isEqualTo(100);
  }

  /** Leaves the tail at length 150, the other members at 100, and the writer paused. */
  private void flushUntilTheTailAcks() {
    file.startFlush(50);
    holdNextFrame(
        frame -> frame.getType() == FrameType.ACK && frame.getSource().equals(tail.getName()));
    file.getClient().pause();
  }

  private long getLengthWithout(StorageHost... unreachableHosts) {
    return simulation
        .await(startReaderWithout(unreachableHosts).getStatus(file.getPath(), LengthMode.FLUSHED))
        .length();
  }

  private AsyncClient startReaderWithout(StorageHost... unreachableHosts) {
    ClientHost reader = cluster.startClient("reader-" + readerCount++);
    for (StorageHost host : unreachableHosts) {
      network.partition(reader.getName(), host.getName());
    }
    return reader.getClient();
  }
}
