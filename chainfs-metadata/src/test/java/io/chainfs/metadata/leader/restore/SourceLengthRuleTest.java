package io.chainfs.metadata.leader.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The restored state has committed the stamp 5. A replica is {@code LENGTH@STAMP} or {@code
 * LENGTH@sealed}, with {@code !} if damage may have shortened it, and with {@code +} if it is the
 * copy of an earlier restore. Each is on its own host.
 */
class SourceLengthRuleTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # replicas, committed length, lost hosts, failed directory, decided length, longest length
          '', 0, 2, false, 0, 0
          '', 10, 0, false, , 0
          '', 0, 3, false, , 0
          '', 0, 0, true, , 0
          20@5 10@sealed, 0, 3, true, 10, 10
          20@sealed 10@sealed, 0, 0, false, , 20
          5@sealed 20@5 20@5 20@5, 10, 0, false, 20, 20
          20@5 15@5 10@5, 0, 0, false, 20, 20
          20@5 15@5 10@5, 0, 3, true, 20, 20
          20@5 10@5, 0, 0, false, , 20
          20@5, 0, 2, false, 20, 20
          20@5, 0, 2, true, , 20
          20@5 20@5, 0, 3, false, , 20
          10@5 20@6 20@6, 0, 0, false, 20, 20
          20@5 10@6 10@6 10@6, 0, 0, false, , 20
          20@5 20@5 20@5 5@6, 10, 0, false, 20, 20
          30@0 30@4 20@5 20@5 20@5, 0, 0, false, 20, 20
          30@0 30@4, 0, 2, false, , 0
          20@5! 20@5! 10@5, 0, 0, false, , 20
          20@5 10@5! 10@5!, 0, 0, false, 20, 20
          20@sealed+, 10, 2, false, 20, 20
          20@sealed+, 10, 3, false, , 20
          20@9+ 30@0+, 10, 0, false, 20, 20
          20@9+!, 10, 2, false, , 20
          5@sealed+, 10, 0, false, , 0
          20@sealed+ 10@sealed+, 0, 0, false, 20, 20
          20@sealed+ 10@sealed, 0, 0, false, 10, 10
          20@sealed+ 10@5, 0, 2, false, 20, 20
          20@sealed+ 30@5, 0, 1, false, , 30
          20@sealed+ 30@5, 0, 2, false, , 30
          20@sealed+ 20@4 30@5, 0, 2, false, , 30
          20@sealed+ 20@5 20@6 30@7, 0, 0, false, , 30
          20@sealed+ 30@5 30@5, 0, 1, false, , 30
          5@sealed+ 30@5, 10, 2, false, , 30
          5@0+ 30@5, 0, 2, false, 30, 30
          10@5 15@6 20@7, 0, 3, false, , 20
          30@sealed+ 10@5 15@6 20@7, 0, 0, true, , 30
          10@sealed+ 20@5 20@5 20@5, 0, 0, false, 20, 20
          """)
  void evidenceGivesALength(
      String replicas,
      long committedLength,
      int lostHostCount,
      boolean directoryFailed,
      @Nullable Long decidedLength,
      long longestLength) {
    BlockRecord block = createBlock(committedLength);
    SourceEvidence evidence =
        new SourceEvidence(
            parseReplicas(replicas), lostHostCount, directoryFailed, /* sourceOutdated= */ false);

    assertThat(SourceLengthRule.decideLength(block, evidence))
        .isEqualTo(decidedLength == null ? OptionalLong.empty() : OptionalLong.of(decidedLength));
    assertThat(SourceLengthRule.chooseLongest(block, evidence, Long.MAX_VALUE))
        .isEqualTo(longestLength);
  }

  @Test
  void unreadableLengthYieldsToTheNextShorterOne() {
    SourceEvidence evidence =
        new SourceEvidence(
            parseReplicas("30@5 20@sealed 10@5"), 0, false, /* sourceOutdated= */ false);

    assertThat(SourceLengthRule.chooseLongest(createBlock(0), evidence, 20)).isEqualTo(10);
    assertThat(SourceLengthRule.chooseLongest(createBlock(0), evidence, 10)).isZero();
  }

  private static BlockRecord createBlock(long committedLength) {
    return BlockRecord.newBuilder().setLength(committedLength).setSourceStamp(5).build();
  }

  private static List<SourceEvidence.Replica> parseReplicas(String text) {
    List<SourceEvidence.Replica> replicas = new ArrayList<>();
    for (String word : text.isEmpty() ? new String[0] : text.split(" ", -1)) {
      String[] parts = word.split("[@+!]", -1);
      boolean sealed = parts[1].equals("sealed");
      ReplicaReport report =
          ReplicaReport.newBuilder()
              .setBlockId(word.contains("+") ? BlockIds.getReplacementId(1) : 1)
              .setLength(Long.parseLong(parts[0]))
              .setSealed(sealed)
              .setStamp(sealed ? 0 : Long.parseLong(parts[1]))
              .build();
      replicas.add(
          new SourceEvidence.Replica(
              ReplicaLocation.getDefaultInstance(),
              "host-" + replicas.size(),
              report,
              word.endsWith("!")));
    }
    return replicas;
  }
}
