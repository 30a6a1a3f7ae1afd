package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.UsageInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveCountTest {
  @ParameterizedTest
  @CsvSource({
    "4, /, 2, 1, 1",
    "4, /tree, 1, 2, 1",
    "4, /tree/first, 0, 0, 0",
    "4, /tree/second, 0, 3, 0",
    "3, /tree, 0, 0, 0"
  })
  void ancestorsCountMovesFromFeatureLevel4(
      int featureLevel, String path, long moveCount, long arrivalCount, long concatCount)
      throws ChainFsException {
    StateFixture fixture = new StateFixture(featureLevel);
    for (String file :
        List.of("/outside", "/deleted", "/tree/first/a", "/tree/first/b", "/tree/second/c")) {
      fixture.createClosedFile(file, 1);
    }

    fixture.applyCommand(Commands.renamePath("/tree/first/a", "/tree/second/c", true));
    fixture.applyCommand(Commands.renamePath("/outside", "/tree/second/d", false));
    fixture.applyCommand(Commands.moveToTrash("/deleted"));
    fixture.applyCommand(Commands.restoreFromTrash("/deleted", 0, "/tree/second/new/e"));
    fixture.applyCommand(Commands.concatFiles("/tree/second/c", "/tree/first/b"));
    fixture.reloadState();

    assertThat(fixture.getUsage(path))
        .extracting(
            UsageInfo::getInternalMoveCount,
            UsageInfo::getArrivalCount,
            UsageInfo::getInternalConcatCount)
        .containsExactly(moveCount, arrivalCount, concatCount);
  }
}
