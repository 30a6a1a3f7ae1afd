package io.chainfs.storage.store;

import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other nodes that the last heartbeat has named. A restore asks for them after the metadata is
 * lost, so they are kept in a file beside the journal. Confined to the loop of shard 0.
 */
public final class KnownNodes {
  private static final Logger LOG = LoggerFactory.getLogger(KnownNodes.class);
  private static final String FILE_NAME = "nodes";
  private static final String TEMPORARY_NAME = FILE_NAME + ".new";
  private static final int MAX_FILE_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Disk disk;
  private List<ReplicaLocation> nodes;
  private List<ReplicaLocation> storedNodes;
  private boolean writing;

  KnownNodes(EventLoop loop, Disk disk, List<ReplicaLocation> storedNodes) {
    this.loop = loop;
    this.disk = disk;
    this.storedNodes = storedNodes;
    nodes = storedNodes;
  }

  /** Blocks. Returns no node if the file is absent or damaged, because a heartbeat replaces it. */
  static List<ReplicaLocation> readFile(Directory directory) {
    try (DiskFile file = directory.open(FILE_NAME, Directory.Mode.READ)) {
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_FILE_BYTES));
      file.read(0, content);
      return decodeNodes(content.array());
    } catch (IOException error) {
      LOG.debug("Cannot read the known nodes", error);
      return List.of();
    }
  }

  /** Returns a CRC32C, followed by the message that it covers. */
  static byte[] encodeNodes(List<ReplicaLocation> nodes) {
    byte[] message = SurveyNodeResponse.newBuilder().addAllKnownNodes(nodes).build().toByteArray();
    return ByteBuffer.allocate(Integer.BYTES + message.length)
        .putInt(computeChecksum(ByteBuffer.wrap(message)))
        .put(message)
        .array();
  }

  static List<ReplicaLocation> decodeNodes(byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    if (content.length < Integer.BYTES || buffer.getInt() != computeChecksum(buffer.slice())) {
      throw new IOException("the file \"" + FILE_NAME + "\" has a wrong checksum");
    }
    return SurveyNodeResponse.parseFrom(buffer).getKnownNodesList();
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public List<ReplicaLocation> listNodes() {
    return nodes;
  }

  /** Stores the nodes in the background. After an error, the next call tries again. */
  public void setNodes(List<ReplicaLocation> newNodes) {
    nodes = newNodes;
    if (!writing && !newNodes.equals(storedNodes)) {
      writing = true;
      disk.call(loop, Disk.Queue.WRITE, directory -> writeFile(directory, newNodes))
          .whenComplete(
              (written, error) -> {
                writing = false;
                storedNodes = error == null ? written : storedNodes;
              });
    }
  }

  private static List<ReplicaLocation> writeFile(Directory directory, List<ReplicaLocation> nodes)
      throws IOException {
    byte[] content = encodeNodes(nodes);
    directory.delete(TEMPORARY_NAME);
    try (DiskFile file = directory.open(TEMPORARY_NAME, Directory.Mode.WRITE)) {
      file.write(0, ByteBuffer.wrap(content));
      file.sync();
    }
    directory.rename(TEMPORARY_NAME, FILE_NAME);
    directory.sync();
    return nodes;
  }
}
