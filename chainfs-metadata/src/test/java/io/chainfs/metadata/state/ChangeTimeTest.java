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
  void closeIgnoresATimeBeforeTheLastModificationOrAfterItself() throws ChainFsException {
    for (long timeMillis : new long[] {-1, Long.MAX_VALUE}) {
      OpenWriterResponse writer = fixture.createFile("/log");
      Command.Builder setTime = Command.newBuilder();
      setTime.getSetAttributesBuilder().setPath("/log").setModificationTimeMillis(0);
      fixture.applyCommand(setTime);

      FileInfo file = closeFile(writer, timeMillis);

      assertThat(file.getModificationTimeMillis())
          .isPositive()
          .isEqualTo(file.getChangeTimeMillis());
      fixture.applyCommand(Commands.deletePath("/log", false));
    }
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
