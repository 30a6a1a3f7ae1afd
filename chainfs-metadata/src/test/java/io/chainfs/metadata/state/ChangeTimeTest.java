package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.OpenWriterResponse;
import org.junit.jupiter.api.Test;

class ChangeTimeTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void closeNeitherBackdatesNorPostdatesAFile() throws ChainFsException {
    OpenWriterResponse writer = fixture.createFile("/log");
    long creationMillis = writer.getFile().getModificationTimeMillis();

    assertThat(closeFile(writer, -1).getModificationTimeMillis()).isEqualTo(creationMillis);

    writer = fixture.applyCommand(Commands.appendFile("/log")).getWriter();
    FileInfo file = closeFile(writer, Long.MAX_VALUE);
    assertThat(file.getModificationTimeMillis()).isEqualTo(file.getChangeTimeMillis());
  }

  @Test
  void closeKeepsAnExplicitTimeBesideTheChangeTime() throws ChainFsException {
    OpenWriterResponse writer = fixture.createFile("/log");
    Command.Builder setTime = Command.newBuilder();
    setTime.getSetAttributesBuilder().setPath("/log").setModificationTimeMillis(-5);
    fixture.applyCommand(setTime);

    FileInfo file = closeFile(writer, 0);

    assertThat(file.getModificationTimeMillis()).isEqualTo(-5);
    assertThat(file.getChangeTimeMillis()).isPositive();
  }

  private FileInfo closeFile(OpenWriterResponse writer, long timeMillis) throws ChainFsException {
    Command.Builder close = Commands.sealAndClose(writer, 1);
    close.getCommitBuilder().setModificationTimeMillis(timeMillis);
    fixture.applyCommand(close);
    return fixture.locateBlocks("/log").getFile();
  }
}
