package io.chainfs.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ProbeStreamResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StallDiagnosisTest {
  private static final int SENT_FRAME_COUNT = 10;
  private static final ProbeStreamResponse HEALTHY =
      ProbeStreamResponse.newBuilder()
          .setOpen(true)
          .setReceivedFrameCount(SENT_FRAME_COUNT)
          .setAckedLength(100)
          .build();
  private static final ProbeStreamResponse SLOW_DISK =
      HEALTHY.toBuilder().setDiskWaitMillis(500).setNodeDiskWaitMillis(500).build();
  private static final ProbeStreamResponse BEHIND =
      HEALTHY.toBuilder().setReceivedFrameCount(SENT_FRAME_COUNT - 1).build();

  @Test
  void silentMembersAreBlamedOnlyIfAnotherAnswers() {
    assertThat(findBlamedIndexes(Map.of(1, HEALTHY), List.of())).containsExactly(0, 2);
    assertThat(findBlamedIndexes(Map.of(), List.of())).isEmpty();
  }

  @Test
  void silentMemberIsNotBlamedWhileItAcksOtherStreams() {
    ProbeStreamResponse active = HEALTHY.toBuilder().setDownstreamSilenceMillis(20).build();
    ProbeStreamResponse inactive = HEALTHY.toBuilder().setDownstreamSilenceMillis(200).build();
    assertThat(findBlamedIndexes(Map.of(0, active, 2, HEALTHY), List.of())).isEmpty();
    assertThat(findBlamedIndexes(Map.of(0, inactive, 2, HEALTHY), List.of())).containsExactly(1);
    assertThat(findBlamedIndexes(Map.of(1, active), List.of())).containsExactly(0);
  }

  @Test
  void diskGetsMoreTimeInARecoveryBurst() {
    ProbeStreamResponse burst = HEALTHY.toBuilder().addBurstCauseStorageIds(7).build();
    ProbeStreamResponse blocked = SLOW_DISK.toBuilder().setDiskWaitMillis(4000).build();
    assertThat(diagnoseRepeatedAnswers(burst, HEALTHY, SLOW_DISK)).isEmpty();
    assertThat(diagnoseRepeatedAnswers(burst, HEALTHY, blocked)).containsExactly(2);
  }

  @Test
  void stalledDiskIsBlamedUnlessAllNodesWait() {
    ProbeStreamResponse otherStreamsWait = HEALTHY.toBuilder().setNodeDiskWaitMillis(450).build();
    assertThat(diagnoseRepeatedAnswers(HEALTHY, HEALTHY, SLOW_DISK)).containsExactly(2);
    assertThat(diagnoseRepeatedAnswers(SLOW_DISK, SLOW_DISK, SLOW_DISK)).isEmpty();
    assertThat(diagnoseRepeatedAnswers(otherStreamsWait, SLOW_DISK, otherStreamsWait)).isEmpty();
  }

  @Test
  void lostPacketsNeedTwoRoundsWithoutBackpressure() {
    assertThat(findBlamedIndexes(Map.of(0, HEALTHY, 1, BEHIND, 2, BEHIND), List.of())).isEmpty();
    assertThat(diagnoseRepeatedAnswers(HEALTHY, BEHIND, BEHIND)).containsExactly(1);
    assertThat(diagnoseRepeatedAnswers(BEHIND, BEHIND, BEHIND)).containsExactly(0);
    assertThat(
            diagnoseRepeatedAnswers(HEALTHY, BEHIND.toBuilder().setThrottled(true).build(), BEHIND))
        .isEmpty();
  }

  @Test
  void lostAcksBlameTheirSender() {
    ProbeStreamResponse acked = HEALTHY.toBuilder().setAckedLength(200).build();
    assertThat(diagnoseRepeatedAnswers(HEALTHY, HEALTHY, acked)).containsExactly(2);
    assertThat(diagnoseRepeatedAnswers(acked, acked, acked)).containsExactly(0);
  }

  private static List<Integer> diagnoseRepeatedAnswers(
      ProbeStreamResponse head, ProbeStreamResponse middle, ProbeStreamResponse tail) {
    return findBlamedIndexes(Map.of(0, head, 1, middle, 2, tail), List.of(head, middle, tail));
  }

  private static List<Integer> findBlamedIndexes(
      Map<Integer, ProbeStreamResponse> answers, List<ProbeStreamResponse> previousAnswers) {
    Pipeline pipeline =
        Pipeline.newBuilder()
            .addAllMembers(Collections.nCopies(3, ReplicaLocation.getDefaultInstance()))
            .build();
    ChainFault fault =
        new StallDiagnosis(pipeline, SENT_FRAME_COUNT, 100, false, Duration.ofMillis(250))
            .findFault(new TreeMap<>(answers), previousAnswers);
    return fault == null ? List.of() : fault.memberIndexes();
  }
}
