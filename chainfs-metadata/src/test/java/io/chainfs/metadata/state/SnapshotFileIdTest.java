package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotFileIdTest {
  @Test
  void restoreSkipsTheIdsOfDiscardedSnapshots() throws ChainFsException {
    StateFixture discarded = new StateFixture();
    discarded.createClosedFile("/root/file", 10);
    discarded.applyCommand(SnapshotCommandsTest.createSnapshot("/root", "old"));
    long discardedId = discarded.locateBlocks("/root/.snapshot/old/file").getFile().getFileId();

    StateFixture restored = new StateFixture();
    restored.createClosedFile("/root/file", 20);
    restored.restoreState(1L << 50);
    restored.applyCommand(SnapshotCommandsTest.createSnapshot("/root", "new"));

    assertThat(restored.locateBlocks("/root/.snapshot/new/file").getFile().getFileId())
        .isBetween(discardedId + (1L << 40), 1L << 53);
    LocateBlocksRequest.Builder request = LocateBlocksRequest.newBuilder().setFileId(discardedId);
    assertThatThrownBy(() -> restored.locateBlocks(ADMIN, request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FILE_NOT_FOUND);
  }

  @Test
  void snapshotIsRefusedIfItsIdsWouldReachTwoToThe53() {
    StateFixture fixture = new StateFixture();
    fixture.createClosedFile("/root/file", 10);
    fixture.restoreState((1L << 52) - 2);

    fixture.assertRefused(
        SnapshotCommandsTest.createSnapshot("/root", "first"), ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void idsStayBelowTwoToThe53AfterRestoresAtAnEarlierLevel() throws ChainFsException {
    StateFixture fixture = new StateFixture(4);
    fixture.createClosedFile("/root/first", 10);
    fixture.restoreState(1_800_000_000_000_000L);
    fixture.createClosedFile("/root/second", 20);
    fixture.restoreState(1_810_000_000_000_000L);
    fixture.formatVersion = MetadataState.FORMAT_VERSION;

    fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/root", "0"));
    fixture.createClosedFile("/root/third", 30);
    for (int index = 1; index <= 10; index++) {
      fixture.applyCommand(SnapshotCommandsTest.createSnapshot("/root", String.valueOf(index)));
    }

    for (String name : List.of("first", "second", "third")) {
      FileInfo file = fixture.locateBlocks("/root/.snapshot/10/" + name).getFile();
      assertThat(file.getFileId()).isBetween(1L << 52, 1L << 53);
      LocateBlocksRequest.Builder request =
          LocateBlocksRequest.newBuilder().setFileId(file.getFileId());
      assertThat(fixture.locateBlocks(ADMIN, request).getFile()).isEqualTo(file);
    }
  }
}
