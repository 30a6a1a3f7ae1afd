package io.chainfs.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDirectoryTest {
  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 129, 130, 258, 1025})
  void uncachedAppendsJoinUnalignedSources(int pageCount) throws IOException {
    int appendBytes = pageCount * Disk.PAGE_BYTES;
    byte[] content = new byte[2 * appendBytes];
    new Random(pageCount).nextBytes(content);
    try (LocalDirectory directory = new LocalDirectory(path, 1)) {
      assertThat(directory.tryLock("lock")).isTrue();
      for (int position : new int[] {0, appendBytes}) {
        try (DiskFile file = directory.open("file", Directory.Mode.APPEND_UNCACHED)) {
          file.write(
              position,
              ByteBuffer.wrap(content, position, 1001),
              ByteBuffer.wrap(content, position + 1001, appendBytes - 1001));
        }
      }
    }
    assertThat(path.resolve("file")).hasBinaryContent(content);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 4096", "4095, 2", "1000, 1500000", "1600000, 1", "0, 1600001"})
  void uncachedReadsHaveAnyAlignment(int position, int length) throws IOException {
    byte[] content = new byte[1_600_001];
    new Random(position).nextBytes(content);
    Files.write(path.resolve("file"), content);
    try (LocalDirectory directory = new LocalDirectory(path, 1)) {
      directory.tryLock("lock");
      try (DiskFile file = directory.open("file", Directory.Mode.READ_UNCACHED)) {
        ByteBuffer destination = ByteBuffer.allocate(length);
        file.read(position, destination);
        assertThat(destination.flip()).isEqualTo(ByteBuffer.wrap(content, position, length));

        assertThatThrownBy(() -> file.read(content.length - length + 1, destination))
            .isInstanceOf(EOFException.class);
      }
    }
  }

  @Test
  void writtenRangeIsCachedButNoRangeBeyondTheEnd() throws IOException {
    Files.write(path.resolve("file"), new byte[100_000]);
    try (LocalDirectory directory = new LocalDirectory(path, 1);
        DiskFile file = directory.open("file", Directory.Mode.READ)) {
      assertThat(file.isCached(1, 99_999)).isTrue();
      assertThat(file.isCached(1, 100_000)).isFalse();
      assertThat(Path.of("/proc/self/maps")).content().doesNotContain(path.toString());
    }
  }

  @Test
  void unreadHoleIsNotCached() throws IOException {
    try (LocalDirectory directory = new LocalDirectory(path, 1)) {
      directory.tryLock("lock");
      try (DiskFile file = directory.open("file", Directory.Mode.WRITE)) {
        file.write(16 << 20, ByteBuffer.allocate(1));
      }
      try (DiskFile file = directory.open("file", Directory.Mode.READ)) {
        assertThat(file.isCached(0, 1 << 20)).isFalse();
      }
    }
  }

  @Test
  void unlinkedFileIsFreedInSteps() throws IOException {
    Path file = Files.write(path.resolve("file"), new byte[10 << 20]);
    try (LocalDirectory directory = new LocalDirectory(path, 1);
        DiskFile reader = directory.open("file", Directory.Mode.READ)) {
      directory.tryLock("lock");
      directory.unlink("file");
      directory.unlink("absent");
      assertThat(file).doesNotExist();

      assertThat(directory.freeSpace(4 << 20)).isTrue();
      assertThat(reader.getSize()).isEqualTo(6 << 20);
      assertThat(directory.freeSpace(4 << 20)).isTrue();
      assertThat(directory.freeSpace(4 << 20)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlinkKeepsTheContentOfALinkedFile(boolean symbolic) throws IOException {
    Path backup = Files.write(path.resolve("backup"), new byte[10 << 20]);
    Path file = path.resolve("file");
    if (symbolic) {
      Files.createSymbolicLink(file, backup);
    } else {
      Files.createLink(file, backup);
    }
    try (LocalDirectory directory = new LocalDirectory(path, 1)) {
      directory.tryLock("lock");
      directory.unlink("file");
      assertThat(directory.freeSpace(4 << 20)).isFalse();
    }
    assertThat(file).doesNotExist();
    assertThat(backup).hasSize(10 << 20);
  }

  @Test
  void bareMountPointIsNeitherWrittenNorTakenForEmpty() throws IOException {
    Path mountPoint = path.resolve("disk");
    try (LocalDirectory directory = new LocalDirectory(mountPoint, 1)) {
      directory.tryLock("lock");
      try (DiskFile buffered = directory.open("file", Directory.Mode.WRITE);
          DiskFile synchronous = directory.open("file", Directory.Mode.SYNCHRONOUS)) {
        List<ThrowingCallable> operations =
            new ArrayList<>(
                List.of(
                    buffered::sync,
                    () -> synchronous.write(0, LocalDisk.allocatePages(Disk.PAGE_BYTES)),
                    directory::sync,
                    directory::listFiles,
                    directory::getSpace,
                    () -> directory.rename("file", "renamed"),
                    () -> directory.delete("file"),
                    () -> directory.unlink("file"),
                    () -> directory.tryLock("second-lock")));
        for (Directory.Mode mode : Directory.Mode.values()) {
          operations.add(() -> directory.open("file", mode));
        }
        Files.move(mountPoint, path.resolve("hidden"));
        Files.createDirectory(mountPoint);

        assertThat(operations)
            .allSatisfy(
                operation ->
                    assertThatThrownBy(operation)
                        .isInstanceOf(DirectoryUnavailableException.class));
        assertThat(mountPoint).isEmptyDirectory();

        Files.move(path.resolve("hidden"), mountPoint, StandardCopyOption.REPLACE_EXISTING);
        buffered.sync();
        assertThat(directory.listFiles()).containsExactlyInAnyOrder("lock", "file");
      }
    }
  }

  @Test
  void anotherDirectoryWithTheSameLockFileIsRefusedForGood() throws IOException {
    try (LocalDirectory directory = new LocalDirectory(path, 1)) {
      directory.tryLock("lock");
      Files.delete(path.resolve("lock"));
      Files.createFile(path.resolve("lock"));

      assertThatThrownBy(() -> directory.open("file", Directory.Mode.WRITE))
          .hasMessageContaining("has been replaced")
          .isNotInstanceOf(RetryableIoException.class);
    }
  }
}
