package io.chainfs.metadata.log.snapshot;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CheckpointFiles;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.transport.DirectIo;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotScrubberTest {
  @TempDir Path directory;
  private SnapshotStore snapshots;

  @Test
  void scrubBypassesThePageCache() throws IOException {
    byte[] content = new byte[4 * DirectIo.PAGE_BYTES];
    Path table = publishTable(content);
    OpenOption direct =
        DirectIo.findOption(table, option -> FileChannel.open(table, option).close());
    assumeFalse(direct == null, "the file system has no O_DIRECT");
    try (FileChannel channel = FileChannel.open(table, WRITE, direct)) {
      channel.truncate(0).write(DirectIo.allocatePages(content.length));
    }
    assumeFalse(isCached(table), "the file system keeps files in memory");

    scrubSnapshot();

    assertThat(isCached(table)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20, (2 << 20) + 1})
  void scrubVerifiesTheLastByte(int length) throws IOException {
    byte[] content = new byte[length];
    new Random(1).nextBytes(content);
    Path table = publishTable(content);
    scrubSnapshot();

    content[length - 1]++;
    Files.write(table, content);

    assertThatThrownBy(this::scrubSnapshot).isInstanceOf(CorruptStateException.class);
  }

  private Path publishTable(byte[] content) throws IOException {
    Path source = Files.createDirectory(directory.resolve("source"));
    var file = CheckpointFiles.describeFile(Files.write(source.resolve("1.sst"), content));
    snapshots = SnapshotStore.create(directory.resolve("snapshots"));
    snapshots.publish(
        new Snapshot(
            source,
            Snapshot.createManifest(new LogPosition(1, 1), ByteString.EMPTY, List.of(file))));
    try (Stream<Path> paths = Files.walk(directory.resolve("snapshots"))) {
      return paths.filter(path -> path.endsWith(file.getName())).findFirst().orElseThrow();
    }
  }

  private void scrubSnapshot() throws IOException {
    SnapshotScrubber scrubber = new SnapshotScrubber(snapshots);
    do {
      scrubber.verifyNextChunk();
    } while (scrubber.getSnapshotIndex() != 0);
  }

  private static boolean isCached(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()).isLoaded();
    }
  }
}
