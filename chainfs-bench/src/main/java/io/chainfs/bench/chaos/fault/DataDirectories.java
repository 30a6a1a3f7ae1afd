package io.chainfs.bench.chaos.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Modifies the files of a node that is not executing. */
final class DataDirectories {
  private static final int MAX_CORRUPTED_FILE_COUNT = 16;
  private static final int BIT_FLIPS_PER_FILE = 4;

  private DataDirectories() {}

  static void copyTree(Path source, Path destination) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, destination.resolve(source.relativize(path)));
    }
  }

  static void deleteContents(Path directory) throws IOException {
    List<Path> paths = listTree(directory);
    for (int index = paths.size() - 1; index > 0; index--) {
      Files.delete(paths.get(index));
    }
  }

  /** Deletes, truncates or flips bits in random files, which may be of any kind. */
  static void corruptFiles(Path directory, Random random) throws IOException {
    List<Path> files = new ArrayList<>(listTree(directory));
    files.removeIf(path -> !Files.isRegularFile(path) || path.toFile().length() == 0);
    Collections.shuffle(files, random);
    int fileCount = 1 + random.nextInt(Math.min(MAX_CORRUPTED_FILE_COUNT, 1 + files.size() / 8));
    if (!files.isEmpty() && random.nextBoolean()) {
      // The largest file is the journal or a log segment, which a uniform choice rarely selects.
      flipBits(
          Collections.max(files, Comparator.comparingLong(path -> path.toFile().length())), random);
    }
    for (Path path : files.subList(0, Math.min(fileCount, files.size()))) {
      switch (random.nextInt(6)) {
        case 0 -> Files.delete(path);
        case 1 -> truncateFile(path, random);
        default -> flipBits(path, random);
      }
    }
  }

  private static void truncateFile(Path path, Random random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(random.nextLong(file.length()));
    }
  }

  private static void flipBits(Path path, Random random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int index = 0; index < BIT_FLIPS_PER_FILE; index++) {
        long position = random.nextLong(file.length());
        file.seek(position);
        int value = file.read();
        file.seek(position);
        file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
      }
    }
  }

  /** Returns each directory before its entries, starting with {@code root}. */
  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
