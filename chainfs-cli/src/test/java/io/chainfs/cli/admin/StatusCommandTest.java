package io.chainfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.ClusterSummary;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ClusterSummary SUMMARY =
      ClusterSummary.newBuilder().setMissingBlockCount(2).setSnapshotsUnchecked(true).build();

  @Test
  void countsABlockThatTwoSnapshotsHaveLostOnce() {
    BlockProblem problem = BlockProblem.newBuilder().setBlockId(7).build();
    CheckFileResponse page =
        CheckFileResponse.newBuilder().addProblems(problem).addProblems(problem).build();

    assertThat(
            StatusCommand.addSnapshotLosses(
                SUMMARY,
                request ->
                    request.hasSnapshotCursor()
                        ? page
                        : CheckFileResponse.newBuilder().setUnrestricted(true).build(),
                TIMEOUT))
        .isEqualTo(ClusterSummary.newBuilder().setMissingBlockCount(3).build());
  }

  @Test
  void snapshotsStayUncheckedForAUserAfterAnErrorAndAfterTheTimeout() {
    assertThat(
            StatusCommand.addSnapshotLosses(
                SUMMARY, request -> CheckFileResponse.getDefaultInstance(), TIMEOUT))
        .isEqualTo(SUMMARY);
    assertThat(
            StatusCommand.addSnapshotLosses(
                SUMMARY,
                request -> {
                  throw new IOException("timeout");
                },
                TIMEOUT))
        .isEqualTo(SUMMARY);
    CheckFileResponse endlessPage =
        CheckFileResponse.newBuilder().setUnrestricted(true).setHasMore(true).build();
    assertThat(
            StatusCommand.addSnapshotLosses(SUMMARY, request -> endlessPage, Duration.ofMillis(10)))
        .isEqualTo(SUMMARY);
  }
}
