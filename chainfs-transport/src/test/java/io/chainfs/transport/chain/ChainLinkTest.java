package io.chainfs.transport.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainLinkTest {
  private static final String ADDRESS = "head:1";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess head = simulation.startProcess("head");
  private final SimulatedProcess writer = simulation.startProcess("writer");
  private final List<Boolean> silenceChanges = new ArrayList<>();
  private final ChainLink link;
  private Connection headConnection;
  private boolean awaitingAck = true;

  /** Whether an ack follows each pong, as on a link whose streams advance. */
  private boolean acking = true;

  private int pingCount;
  private int pollCount;

  ChainLinkTest() {
    head.listen(
        ADDRESS,
        connection ->
            new ConnectionHandler() {
              @Override
              public void onFrame(ByteBuf frame) {
                headConnection = connection;
                if (frame.readByte() == FrameType.PING) {
                  pingCount++;
                  connection.appendFrame(1).writeByte(FrameType.PONG);
                  if (acking) {
                    ByteBuf ack = connection.appendFrame(AckFrames.getFrameBytes(0));
                    AckFrames.finishFrame(ack, AckFrames.startFrame(ack));
                  }
                }
              }

              @Override
              public void onClosed(ChainFsException cause) {}
            });
    link =
        new ChainLinkPool(writer)
            .acquireLink(ReplicaLocation.newBuilder().setAddress(ADDRESS).build());
    link.openStream(OpenStream.getDefaultInstance(), new Listener());
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void peerThatAnswersPingsIsNeverSilent() {
    acking = false;
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(silenceChanges).isEmpty();
    assertThat(link.getRoundTripNanos()).isBetween(1L, 1_000_000L);
  }

  @Test
  void pausedPeerIsSilentUntilItResumes() {
    head.pause();
    simulation.runFor(Duration.ofMillis(25));
    assertThat(silenceChanges).containsExactly(true);

    head.resume();
    simulation.runFor(Duration.ofMillis(5));
    assertThat(silenceChanges).containsExactly(true, false);
  }

  @Test
  void linkWithPromptAcksFindsSilenceWithin10Milliseconds() {
    awaitingAck = false;
    simulation.runFor(Duration.ofSeconds(5));
    head.pause();
    awaitingAck = true;
    link.sendEmptyPacket(0, 0, 0);
    simulation.runFor(Duration.ofMillis(10));

    assertThat(silenceChanges).containsExactly(true);
  }

  @Test
  void promptAnswerOnAnIdleLinkCausesNoTick() {
    awaitingAck = false;
    simulation.runFor(Duration.ofSeconds(5));
    pollCount = 0;
    for (int index = 0; index < 10; index++) {
      link.sendPing();
      simulation.runFor(Duration.ofMillis(100));
    }

    // Each tick polls the stream, and so does each answer.
    assertThat(pollCount).isEqualTo(10);
  }

  @Test
  void idleLinkWithALongRoundTripFindsSilenceAfterItsTimeout() {
    simulation.getNetwork().setDelay("writer", "head", Duration.ofMillis(100));
    awaitingAck = false;
    simulation.runFor(Duration.ofSeconds(30));
    silenceChanges.clear();
    link.sendPing();
    simulation.runFor(Duration.ofMillis(500));
    head.pause();
    awaitingAck = true;
    link.sendEmptyPacket(0, 0, 0);

    simulation.runFor(Duration.ofMillis(300));
    assertThat(silenceChanges).isEmpty();
    simulation.runFor(Duration.ofMillis(250));
    assertThat(silenceChanges).containsExactly(true);
  }

  @Test
  void linkWithSlowAcksSoonReturnsToTheLongTimeout() {
    pingCount = 0;
    simulation.runFor(Duration.ofSeconds(10));

    // One ping per 15 ms, and at most 10 per second from the budget.
    assertThat(pingCount).isLessThan(667 + 100);
  }

  @Test
  void pingsBackOffWhileOnlyPongsArrive() {
    acking = false;
    pingCount = 0;
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(pingCount).isBetween(20, 30);

    head.pause();
    simulation.runFor(Duration.ofMillis(520));
    assertThat(silenceChanges).containsExactly(true);
  }

  @Test
  void ackEndsTheBackoff() {
    acking = false;
    simulation.runFor(Duration.ofSeconds(10));
    acking = true;
    link.sendPing();
    simulation.runFor(Duration.ofMillis(1));

    head.pause();
    simulation.runFor(Duration.ofMillis(25));

    assertThat(silenceChanges).containsExactly(true);
  }

  @Test
  void silentLinkTicksRarely() {
    head.pause();
    simulation.runFor(Duration.ofSeconds(1));
    pollCount = 0;
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(pollCount).isLessThanOrEqualTo(21);
  }

  @Test
  void ownPauseIsNotThePeersSilence() {
    // The answer ends any quiet period from before the pause.
    link.sendPing();
    simulation.runFor(Duration.ofMillis(1));
    link.sendPing();
    head.pause();
    writer.pause();
    simulation.runFor(Duration.ofSeconds(20));
    writer.resume();
    simulation.schedule(Duration.ofMillis(10), head::resume);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(silenceChanges).isEmpty();
  }

  @Test
  void acksOfAnEndedStreamDoNotHideAOneWayCut() {
    long endedStamp = 1;
    simulation.getNetwork().block("writer", "head");
    for (int index = 0; index < 10; index++) {
      simulation.runFor(Duration.ofMillis(100));
      ByteBuf frame = headConnection.appendFrame(AckFrames.getFrameBytes(1));
      int startIndex = AckFrames.startFrame(frame);
      AckFrames.writeEntry(frame, endedStamp, 0, 0, 0, 0);
      AckFrames.finishFrame(frame, startIndex);
    }

    assertThat(silenceChanges).containsExactly(true);
  }

  @Test
  void earlierStallDoesNotLengthenTheTimeout() {
    head.pause();
    simulation.runFor(Duration.ofSeconds(2));
    head.resume();
    simulation.runFor(Duration.ofMillis(5));

    head.pause();
    simulation.runFor(Duration.ofMillis(25));

    assertThat(silenceChanges).containsExactly(true, false, true);
  }

  @Test
  void timeoutFollowsALongRoundTrip() {
    simulation.getNetwork().setDelay("writer", "head", Duration.ofMillis(300));
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(silenceChanges).containsExactly(true, false, true, false);
  }

  @Test
  void idleLinkIsPingedRarelyAndClosedAfterALongSilence() {
    awaitingAck = false;
    pingCount = 0;
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(pingCount).isBetween(4, 5);

    head.pause();
    simulation.runFor(Duration.ofSeconds(9));
    assertThat(link.isOpen()).isTrue();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(link.isOpen()).isFalse();
  }

  private final class Listener implements ChainLink.StreamListener {
    @Override
    public void onAck(long ackedLength, long sendLimit, int flags, long timings) {}

    @Override
    public boolean isAwaitingAck() {
      pollCount++;
      return awaitingAck;
    }

    @Override
    public void onLivenessChanged() {
      silenceChanges.add(link.isSilent());
    }

    @Override
    public void onStreamError(int memberIndex, ChainFsException error) {}

    @Override
    public void onLinkClosed(ChainFsException cause) {}
  }
}
