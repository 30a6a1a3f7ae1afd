package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.IS_A_DIRECTORY;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExtentTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void eachBlockHasTheCapacityOfItsRequestUpToTheBlockSize() throws ChainFsException {
    OpenWriterResponse writer = createFile("/log", 100_000, 5000);
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 0));
    int blockIndex = 1;
    for (long capacity : List.of(1L, 0L, 200_000L)) {
      Command.Builder allocate =
          Commands.allocatePipeline(writer.getHandle(), blockIndex, 0, Commands.FIRST_CHAIN);
      allocate.getAllocatePipelineBuilder().getRequestBuilder().setCapacity(capacity);
      Pipeline pipeline = fixture.applyCommand(allocate).getPipeline();
      fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), blockIndex++, pipeline, 0));
    }

    List<LocatedBlock> blocks = fixture.locateBlocks("/log").getBlocksList();
    assertThat(blocks)
        .map(LocatedBlock::getCapacity)
        .containsExactly(5000L, 4096L, 100_000L, 100_000L);
    assertThat(blocks).map(LocatedBlock::getFileOffset).containsExactly(0L, 5000L, 9096L, 109_096L);
  }

  @Test
  void firstExtentMayBeLongerThanTheBlockSize() throws ChainFsException {
    fixture.applyCommand(Commands.sealAndClose(createFile("/source", 100_000, 0), 90_000));
    fixture.createClosedFile("/target", 0);

    fixture.applyCommand(Commands.concatFiles("/target", "/source"));

    assertThat(
            fixture
                .locateBlocks(
                    StateFixture.ADMIN,
                    LocateBlocksRequest.newBuilder().setPath("/target").setOffset(80_000))
                .getBlocksList())
        .map(LocatedBlock::getLength)
        .containsExactly(90_000L);
  }

  @Test
  void invalidEditsChangeNothing() {
    fixture.createClosedFile("/a", 10);
    fixture.createClosedFile("/b", 10);
    fixture.createFile("/open");

    fixture.assertRefused(Commands.truncateFile("/a", 11), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.truncateFile("/a", -1), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.truncateFile("/open", 0), LEASE_HELD);
    fixture.assertRefused(Commands.truncateFile("/", 0), IS_A_DIRECTORY);
    fixture.assertRefused(Commands.concatFiles("/a"), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.concatFiles("/a", "/b", "//b"), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.concatFiles("/a", "/b", "/a"), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.concatFiles("/a", "/b", "/open"), LEASE_HELD);
    fixture.assertRefused(Commands.concatFiles("/open", "/b"), LEASE_HELD);
    fixture.assertRefused(Commands.concatFiles("/a", "/b", "/absent"), FILE_NOT_FOUND);
  }

  @Test
  void oneCommandEditsABoundedNumberOfBlocks() {
    fixture.createClosedFile("/target", 0);
    fixture.createClosedFile("/large", 1);
    for (int count = 0; count < Limits.MAX_EDITED_BLOCKS; count++) {
      fixture.applyCommand(
          Commands.sealAndClose(
              fixture.applyCommand(Commands.appendFile("/large")).getWriter(), 1));
    }

    fixture.assertRefused(Commands.truncateFile("/large", 0), LIMIT_EXCEEDED);
    fixture.assertRefused(Commands.concatFiles("/target", "/large"), LIMIT_EXCEEDED);
    fixture.applyCommand(Commands.truncateFile("/large", Limits.MAX_EDITED_BLOCKS));
    fixture.applyCommand(Commands.concatFiles("/target", "/large"));
    fixture.applyCommand(Commands.truncateFile("/target", 0));

    assertThat(fixture.state.getSummary().getBlockCount()).isZero();
  }

  private OpenWriterResponse createFile(String path, long blockSize, long firstBlockCapacity) {
    Command.Builder create = Commands.createFile(path);
    create
        .getCreateBuilder()
        .getRequestBuilder()
        .setBlockSize(blockSize)
        .setFirstBlockCapacity(firstBlockCapacity);
    return fixture.applyCommand(create).getWriter();
  }
}
