package io.chainfs.metadata.log;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Splits a snapshot into chunks. The iterator of Ratis takes the server's lock, which a leader that
 * steps down holds while it waits for its appenders.
 */
final class SnapshotReader {
  private static final int CHUNK_BYTES = 1 << 20;

  private final SnapshotInfo snapshot;
  private final String requestId = UUID.randomUUID().toString();
  private int requestIndex;
  private int fileIndex;
  private long offset;

  SnapshotReader(SnapshotInfo snapshot) {
    this.snapshot = snapshot;
  }

  static ByteString computeDigest(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return ByteString.copyFrom(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
  }

  boolean hasNext() {
    return fileIndex < snapshot.getFiles().size();
  }

  SnapshotChunkProto readChunk() throws IOException {
    Path file = snapshot.getFiles().get(fileIndex).getPath();
    ByteString data = ByteString.copyFrom(DurableFiles.readRange(file, offset, CHUNK_BYTES));
    FileChunkProto.Builder fileChunk =
        FileChunkProto.newBuilder()
            .setFilename(file.getFileName().toString())
            .setData(data)
            .setFileDigest(computeDigest(data))
            .setDone(data.size() < CHUNK_BYTES);
    offset += data.size();
    if (fileChunk.getDone()) {
      fileIndex++;
      offset = 0;
    }
    return SnapshotChunkProto.newBuilder()
        .setRequestId(requestId)
        .setRequestIndex(requestIndex++)
        .setTermIndex(snapshot.getTermIndex().toProto())
        .addFileChunks(fileChunk)
        .setDone(!hasNext())
        .build();
  }
}
