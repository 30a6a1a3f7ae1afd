package io.chainfs.metadata.log;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Writes the chunks of an incoming snapshot. Ratis would neither sync the files nor replace the
 * previous snapshot atomically, so it receives the requests without their data.
 */
final class SnapshotReceiver {
  private final Path directory;
  private final MessageDigest digest = MD5FileUtil.newMD5();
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
      digest.reset();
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
    byte[] data = chunk.getData().toByteArray();
    Files.write(file, data, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    digest.update(data);
    if (chunk.getDone()) {
      if (!Arrays.equals(digest.digest(), chunk.getFileDigest().toByteArray())) {
        throw new IOException("digest mismatch in snapshot file " + file);
      }
      DurableFiles.sync(file);
    }
  }
}
