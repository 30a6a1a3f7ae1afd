package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ConcatTarget;
import io.chainfs.protocol.message.FindConcatTargetsRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConcatTargetTest {
  private static final Caller USER =
      Caller.newBuilder().setUser("user").setRestricted(true).build();

  private StateFixture fixture = new StateFixture();

  @Test
  void followsConcatsAndRenamesWhileTheBytesExist() throws ChainFsException {
    long fileId = createFile("/part", 10);
    createFile("/first", 200);
    createFile("/directory/second", 3000);
    fixture.applyCommand(Commands.concatFiles("/first", "/part"));
    fixture.applyCommand(Commands.concatFiles("/directory/second", "/first"));
    fixture.applyCommand(Commands.renamePath("/directory", "/renamed", false));
    fixture.applyCommand(Commands.createDirectories("/other"));

    ConcatTarget target = findTargets(USER, "/", fileId).get(0);
    assertThat(target.getFile().getPath()).isEqualTo("/renamed/second");
    assertThat(target.getEndOffset()).isEqualTo(3210);
    assertThat(findTargets(USER, "/other", fileId)).isEmpty();

    fixture.applyCommand(Commands.truncateFile("/renamed/second", 3205));
    assertThat(findTargets(USER, "/", fileId))
        .map(ConcatTarget::getEndOffset)
        .containsExactly(3205L);
    fixture.applyCommand(Commands.truncateFile("/renamed/second", 3200));
    assertThat(findTargets(USER, "/", fileId)).isEmpty();
    fixture.applyCommand(Commands.moveToTrash("/renamed"));
    assertThat(findTargets(USER, "/", fileId + 1)).isEmpty();
  }

  @Test
  void describesNoTargetThatTheCallerCannotList() throws ChainFsException {
    long fileId = createFile("/part", 10);
    createFile("/private/target", 10);
    fixture.applyCommand(Commands.setAttributes("/private", "other", "other", 0711));
    fixture.applyCommand(Commands.concatFiles("/private/target", "/part"));

    assertThat(findTargets(USER, "/", fileId))
        .containsExactly(ConcatTarget.newBuilder().setSourceFileId(fileId).build());
    assertThatThrownBy(() -> findTargets(USER, "/private", fileId))
        .hasMessageContaining("permission denied");
  }

  @Test
  void repeatedConcatsIntoEmptyFilesLeaveABoundedRecord() throws ChainFsException {
    long fileId = createFile("/0", 10);
    for (int count = 1; count <= Limits.MAX_CONCAT_DEPTH + 1; count++) {
      assertThat(findTargets(USER, "/", fileId)).hasSize(count == 1 ? 0 : 1);
      fixture.applyCommand(Commands.closeFile(fixture.createFile("/" + count).getHandle(), 0));
      fixture.applyCommand(Commands.concatFiles("/" + count, "/" + (count - 1)));
    }

    assertThat(findTargets(USER, "/", fileId)).isEmpty();
    assertThat(fixture.loadTable(Table.CONCATS)).hasSize(Limits.MAX_CONCAT_DEPTH);
    fixture.applyCommand(Commands.truncateFile("/" + (Limits.MAX_CONCAT_DEPTH + 1), 0));
    assertThat(fixture.loadTable(Table.CONCATS)).isEmpty();
  }

  @Test
  void recordsNothingBeforeTheFinalization() throws ChainFsException {
    fixture = new StateFixture(5);
    createFile("/part", 10);
    createFile("/target", 10);
    fixture.applyCommand(Commands.concatFiles("/target", "/part"));

    assertThat(fixture.loadTable(Table.CONCATS)).isEmpty();
    assertThat(fixture.loadTable(Table.BLOCKS))
        .allMatch(block -> block.getConcatenatedFileIdsCount() == 0);
  }

  private long createFile(String path, long length) throws ChainFsException {
    fixture.createClosedFile(path, length);
    return fixture.locateBlocks(path).getFile().getFileId();
  }

  private List<ConcatTarget> findTargets(Caller caller, String path, long fileId)
      throws ChainFsException {
    return fixture
        .state
        .getReader()
        .getConcats()
        .findTargets(
            caller, FindConcatTargetsRequest.newBuilder().setPath(path).addFileIds(fileId).build())
        .getTargetsList();
  }
}
