package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/** One file on scripted servers, and a production client, in a simulation. */
final class FakeCluster {
  static final String CLUSTER_UUID = "fake";
  static final String PATH = "/file";

  String reportedPath = PATH;
  static final int BUDGET_BYTES = 12 << 20;

  /** A block as metadata records it. */
  static final class Block {
    final long blockId;
    final List<FakeNode> members = new ArrayList<>();
    long stamp = 1;
    int length;
    boolean sealed;

    Block(long blockId) {
      this.blockId = blockId;
    }

    /** Acts like a flush that all members have acknowledged. */
    void flush(int newLength) {
      members.forEach(member -> member.storeReplica(this, newLength));
    }

    void seal(int finalLength) {
      length = finalLength;
      sealed = true;
      flush(finalLength);
    }
  }

  final ExhaustibleNetwork transferNetwork;
  final Simulation simulation = new Simulation(1);
  final List<FakeNode> nodes = new ArrayList<>();
  final List<Block> blocks = new ArrayList<>();
  final List<Long> reportedReplicaIds = new ArrayList<>();
  final Semaphore budget = new Semaphore(BUDGET_BYTES);
  final SimulatedProcess process = simulation.startProcess("client");
  final AsyncClient client;
  boolean fileOpen;
  boolean fileDeleted;
  int locateCount;

  /** The time between the leader's read of the blocks and its response. */
  Duration locateDelay = Duration.ZERO;

  private final int blockSize;
  private long nextBlockId = 1;

  FakeCluster(int blockSize) {
    this.blockSize = blockSize;
    for (int storageId = 0; storageId < 6; storageId++) {
      nodes.add(new FakeNode(simulation, storageId));
    }
    SimulatedProcess metadata = simulation.startProcess("metadata");
    RpcServer server = new RpcServer(metadata.getEventLoop());
    server.register(
        NamespaceMethods.LOCATE_BLOCKS,
        (peer, request) -> {
          LocateBlocksResponse page = locateBlocks(request);
          return locateDelay.isZero()
              ? completedFuture(page)
              : metadata.getEventLoop().sleep(locateDelay).thenApply(elapsed -> page);
        });
    server.register(
        NamespaceMethods.GET_STATUS, (peer, request) -> completedFuture(getFile().build()));
    server.register(
        NamespaceMethods.LIST_DIRECTORY,
        (peer, request) ->
            completedFuture(
                fileDeleted
                    ? ListDirectoryResponse.getDefaultInstance()
                    : ListDirectoryResponse.newBuilder()
                        .addEntries(getFile().setPath("file"))
                        .build()));
    server.register(
        NamespaceMethods.REPORT_CORRUPT_REPLICA,
        (peer, request) -> {
          reportedReplicaIds.add(request.getReplicaId());
          return completedFuture(Empty.getDefaultInstance());
        });
    server.setClusterUuid(() -> CLUSTER_UUID);
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            completedFuture(MemberStatus.newBuilder().setClusterUuid(CLUSTER_UUID).build()));

    server.register(
        NamespaceMethods.RECORD_VISIBLE_LENGTH,
        (peer, request) -> completedFuture(Empty.getDefaultInstance()));
    metadata.listen("metadata:1", server::accept);
    transferNetwork = new ExhaustibleNetwork(process);
    client =
        new AsyncClient(
            new PinnedNetwork(process, ClusterLocator.of(List.of("metadata:1"))),
            Settings.empty(),
            WriteResources.createForOneLoop(process, 0),
            new ReadResources(budget, unused -> List.of(transferNetwork)));
  }

  /** Adds an open block on the first three nodes. */
  Block addOpenBlock(int flushedLength) {
    Block block = new Block(nextBlockId++);
    block.members.addAll(nodes.subList(0, 3));
    block.flush(flushedLength);
    blocks.add(block);
    fileOpen = true;
    return block;
  }

  void addSealedBlocks(int blockCount, int length) {
    for (int index = 0; index < blockCount; index++) {
      addOpenBlock(0).seal(length);
    }
    fileOpen = false;
  }

  /** Commits a pipeline on the last three nodes. The old members keep their replicas. */
  void moveBlock(Block block, int length) {
    block.stamp++;
    block.members.clear();
    block.members.addAll(nodes.subList(3, 6));
    block.flush(length);
  }

  FileReader openReader() {
    return simulation.await(client.open(PATH));
  }

  /** Reads to the cursor's end, compares each byte with the file, and returns the final offset. */
  long verifyContent(ReadCursor cursor, long startOffset) {
    long offset = startOffset;
    for (int byteCount; (byteCount = verifyNextRead(cursor, offset)) > 0; ) {
      offset += byteCount;
    }
    return offset;
  }

  long verifyContent(FileReader reader) {
    return verifyContent(reader.createCursor(Long.MAX_VALUE), 0);
  }

  int verifyNextRead(ReadCursor cursor, long offset) {
    ByteBuf data = simulation.await(cursor.read(offset, 1));
    byte[] actual = ByteBufUtil.getBytes(data);
    data.release();
    assertThat(Arrays.mismatch(actual, getContent(offset, actual.length)))
        .as("first wrong index from offset=%d", offset)
        .isEqualTo(-1);
    return actual.length;
  }

  Duration measureDuration(Runnable action) {
    long startNanos = simulation.nanoTime();
    action.run();
    return Duration.ofNanos(simulation.nanoTime() - startNanos);
  }

  List<ReadReplicaRequest> listReadRequests() {
    return nodes.stream().flatMap(node -> node.readRequests.stream()).toList();
  }

  /** Lets idle cursors expire, and checks that every buffer and permit is returned. */
  void checkNoLeaks() {
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(process.getAllocator().getLiveBufferCount()).isZero();
    assertThat(budget.availablePermits()).isEqualTo(BUDGET_BYTES);
  }

  private byte[] getContent(long offset, int length) {
    ByteBuffer content = ByteBuffer.allocate(length);
    long blockOffset = offset;
    for (Block block : blocks) {
      int blockLength = block.sealed ? block.length : blockSize;
      if (blockOffset < blockLength) {
        content.put(
            FakeNode.generateContent(
                block.blockId,
                blockOffset,
                (int) Math.min(content.remaining(), blockLength - blockOffset)));
      }
      blockOffset = Math.max(0, blockOffset - blockLength);
    }
    return content.array();
  }

  private FileInfo.Builder getFile() throws ChainFsException {
    if (fileDeleted) {
      throw new ChainFsException(ErrorCode.FILE_NOT_FOUND, "no such file");
    }
    return FileInfo.newBuilder()
        .setPath(reportedPath)
        .setFileId(1)
        .setBlockSize(blockSize)
        .setOpen(fileOpen)
        .setSealedLength(blocks.stream().mapToLong(block -> block.sealed ? block.length : 0).sum());
  }

  private LocateBlocksResponse locateBlocks(LocateBlocksRequest request) throws ChainFsException {
    locateCount++;
    LocateBlocksResponse.Builder page = LocateBlocksResponse.newBuilder().setFile(getFile());
    long offset = 0;
    for (Block block : blocks) {
      if (!block.sealed || offset + block.length > request.getOffset()) {
        if (block.sealed && page.getBlocksCount() == request.getLimit()) {
          return page.setHasMore(true).build();
        }
        page.addBlocksBuilder()
            .setBlockId(block.blockId)
            .setFileOffset(offset)
            .setLength(block.length)
            .setSealed(block.sealed)
            .setCapacity(block.sealed ? 0 : blockSize)
            .setStamp(block.stamp)
            .setToken(FakeNode.createToken(simulation))
            .addAllReplicas(
                block.members.stream().map(member -> member.getLocation(block)).toList());
      }
      offset += block.sealed ? block.length : blockSize;
    }
    return page.build();
  }
}
