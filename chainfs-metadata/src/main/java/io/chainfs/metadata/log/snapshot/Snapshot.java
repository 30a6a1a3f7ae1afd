package io.chainfs.metadata.log.snapshot;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CheckpointReader;
import io.chainfs.metadata.kv.ChecksumTrailer;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.message.SnapshotManifest;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A RocksDB checkpoint with its manifest. It includes every entry up to its position, and possibly
 * later committed ones.
 */
public record Snapshot(Path directory, SnapshotManifest manifest) {
  private static final String MANIFEST_NAME = "chainfs-snapshot.manifest";

  /** {@code configuration} is as in {@link SnapshotManifest#getConfiguration}. */
  public static SnapshotManifest createManifest(
      LogPosition position, ByteString configuration, List<CheckpointFile> files) {
    return SnapshotManifest.newBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setConfiguration(configuration)
        .addAllFiles(files)
        .build();
  }

  /** Reads and verifies the manifest, but not the files that it lists. */
  public static Snapshot read(Path directory) throws IOException {
    return new Snapshot(
        directory,
        SnapshotManifest.parseFrom(ChecksumTrailer.readFile(directory.resolve(MANIFEST_NAME))));
  }

  public void writeManifest() throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(MANIFEST_NAME), ChecksumTrailer.appendChecksum(manifest.toByteArray()));
  }

  public CheckpointReader createReader() {
    return new CheckpointReader(directory, manifest.getFilesList());
  }

  CheckpointReader createReader(CheckpointReader.RangeReader rangeReader) {
    return new CheckpointReader(directory, manifest.getFilesList(), rangeReader);
  }

  public LogPosition getPosition() {
    return new LogPosition(manifest.getTerm(), manifest.getIndex());
  }

  public long getIndex() {
    return manifest.getIndex();
  }

  @Override
  public String toString() {
    return directory.toString();
  }
}
