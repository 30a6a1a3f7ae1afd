package io.chainfs.metadata.log;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.util.FileUtils;

/**
 * Writes the chunks of an incoming snapshot. Ratis would neither sync the files nor replace the
 * previous snapshot atomically, so it receives the requests without their data.
 */
final class SnapshotReceiver {
  private final Path directory;
  private String requestId = "";
  private int nextRequestIndex;

  SnapshotReceiver(Path directory) {
    this.directory = directory;
  }

  /** Stores the request's data and returns the request without it. */
  InstallSnapshotRequestProto receive(InstallSnapshotRequestProto request) throws IOException {
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    if (chunk.getRequestIndex() == 0) {
      FileUtils.deleteFully(directory);
      Files.createDirectory(directory);
      requestId = chunk.getRequestId();
    } else if (!chunk.getRequestId().equals(requestId)
        || chunk.getRequestIndex() != nextRequestIndex) {
      throw new IOException(
          "snapshot chunk "
              + chunk.getRequestIndex()
              + " of transfer "
              + chunk.getRequestId()
              + " is out of order");
    }
    for (FileChunkProto fileChunk : chunk.getFileChunksList()) {
      writeChunk(fileChunk);
    }
    nextRequestIndex = chunk.getRequestIndex() + 1;
    return request.toBuilder().setSnapshotChunk(chunk.toBuilder().clearFileChunks()).build();
  }

  private void writeChunk(FileChunkProto chunk) throws IOException {
    Path file = directory.resolve(Path.of(chunk.getFilename()).getFileName());
    if (!SnapshotReader.computeDigest(chunk.getData()).equals(chunk.getFileDigest())) {
      throw new IOException("checksum mismatch in a chunk of snapshot file " + file);
    }
    Files.write(
        file, chunk.getData().toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (chunk.getDone()) {
      DurableFiles.sync(file);
    }
  }
}
