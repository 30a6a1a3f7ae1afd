package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static io.chainfs.protocol.message.ErrorCode.PRECONDITION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.PathCondition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PreconditionTest {
  private static final String PATH = "/directory/file";

  private final StateFixture fixture = new StateFixture();
  private long sequence;

  static Stream<Command.Builder> listMutations() {
    return Stream.of(
        Commands.createFile(PATH, true),
        Commands.appendFile(PATH),
        Command.newBuilder().setAppendStaged(AppendCommand.newBuilder().setPath(PATH)),
        Commands.createDirectories("/directory/child"),
        Commands.renamePath(PATH, "/renamed", false),
        Commands.deletePath(PATH, false),
        Commands.setAttributes(PATH, "owner", "group", 0600),
        Commands.truncateFile(PATH, 4));
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void mutationNeedsEveryValue(Command.Builder mutation) throws ChainFsException {
    fixture.createClosedFile(PATH, 10);
    FileInfo file = fixture.locateBlocks(PATH).getFile();
    PathCondition exact =
        createCondition(PATH)
            .setFileId(file.getFileId())
            .setDirectory(false)
            .setLength(10)
            .setTruncationCount(0)
            .build();
    for (PathCondition.Builder wrong :
        List.of(
            exact.toBuilder().setFileId(file.getFileId() + 1),
            exact.toBuilder().setDirectory(true),
            exact.toBuilder().setLength(9),
            exact.toBuilder().setTruncationCount(1),
            exact.toBuilder().setPath("/absent"))) {
      fixture.assertRefused(addConditions(mutation, exact.toBuilder(), wrong), PRECONDITION_FAILED);
      assertThat(fixture.locateBlocks(PATH).getFile()).isEqualTo(file);
    }
    Command.Builder accepted = addConditions(mutation, exact.toBuilder());
    // The retry of an applied call does not check its conditions again.
    assertThat(fixture.applyCommand(accepted)).isEqualTo(fixture.applyCommand(accepted));
  }

  @Test
  void undecidableConditionsHaveTheirOwnErrors() {
    fixture.createFile(PATH);
    Command.Builder mutation = Commands.createDirectories("/new");
    fixture.assertRefused(addConditions(mutation, createCondition("/absent")), FILE_NOT_FOUND);
    fixture.assertRefused(addConditions(mutation, createCondition(PATH).setLength(0)), LEASE_HELD);
    PathCondition.Builder[] tooMany =
        Stream.generate(() -> createCondition(PATH))
            .limit(Limits.MAX_PRECONDITIONS + 1)
            .toArray(PathCondition.Builder[]::new);
    fixture.assertRefused(addConditions(mutation, tooMany), LIMIT_EXCEEDED);
    fixture.applyCommand(Commands.setAttributes("/directory", "owner", "group", 0700));
    fixture.assertRefused(
        addConditions(mutation, createCondition(PATH).setFileId(1))
            .setCaller(Caller.newBuilder().setUser("other").setRestricted(true)),
        PERMISSION_DENIED);
  }

  private static PathCondition.Builder createCondition(String path) {
    return PathCondition.newBuilder().setPath(path);
  }

  private Command.Builder addConditions(
      Command.Builder command, PathCondition.Builder... conditions) {
    CallId.Builder call = CallId.newBuilder().setClientId("client").setSequence(++sequence);
    Stream.of(conditions).forEach(call::addPreconditions);
    return command.clone().setCall(call);
  }
}
