package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.AccessLimit;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A leader of release 0.5.0 logs the fields of newer clients, but applies none of them. */
class LaterFieldsTest {
  private static final int LEVEL = 5;

  private final StateFixture oldMember = new StateFixture(LEVEL);
  private final StateFixture newMember = new StateFixture(LEVEL);

  @Test
  void deletionIgnoresItsConditions() {
    for (StateFixture member : List.of(oldMember, newMember)) {
      member.createCommittedFile("/first", 10);
      member.createCommittedFile("/second", 10);
    }

    verifyIgnored(
        Commands.deletePath("/first", false),
        command -> command.getDeleteBuilder().setTrashIfWritten(true));
    verifyIgnored(
        Commands.deletePath("/second", false),
        command -> command.getDeleteBuilder().setRefuseIfWritten(true));
  }

  @Test
  void originIdNeedsNoPermission() {
    for (StateFixture member : List.of(oldMember, newMember)) {
      member.createClosedFile("/file", 10);
      member.applyCommand(Commands.setAttributes("/file", "alice", "team", 0666));
    }
    Command.Builder change =
        Command.newBuilder().setCaller(Caller.newBuilder().setUser("bob").setRestricted(true));
    change.getSetAttributesBuilder().setPath("/file");

    verifyIgnored(change, command -> command.getSetAttributesBuilder().setOriginId(7));
  }

  @Test
  void objectChangeIgnoresTheTrashAndTheAccessLimit() {
    ChangeObjectRequest.Builder put =
        ChangeObjectRequest.newBuilder()
            .setChange(ChangeObjectRequest.Change.PUT_OBJECT)
            .setName(ObjectName.newBuilder().setBucket("/bucket").setKey("key"));
    for (StateFixture member : List.of(oldMember, newMember)) {
      member.createClosedFile("/bucket/key", 10);
      OpenWriterResponse writer =
          member
              .applyCommand(
                  Command.newBuilder()
                      .setCreateStaged(Commands.createFile("/bucket/key", true).getCreate()))
              .getWriter();
      member.applyCommand(Commands.sealAndClose(writer, 10));
      put.setHandle(writer.getHandle());
    }

    verifyIgnored(
        Command.newBuilder().setChangeObject(put),
        command ->
            command
                .getChangeObjectBuilder()
                .setUseTrash(true)
                .setAccessLimit(AccessLimit.newBuilder().setMode(0600)));
  }

  private void verifyIgnored(Command.Builder command, Consumer<Command.Builder> fieldSetter) {
    var expected = oldMember.applyCommand(command);
    fieldSetter.accept(command);

    assertThat(newMember.tryCommand(command)).isEqualTo(expected);
    for (Table<?> table : List.of(Table.DIRECTORY_ENTRIES, Table.TRASH_QUEUE, Table.SUMMARY)) {
      assertThat(newMember.loadTable(table)).isEqualTo(oldMember.loadTable(table));
    }
  }
}
