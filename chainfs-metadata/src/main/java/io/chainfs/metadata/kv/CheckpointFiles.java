package io.chainfs.metadata.kv;

import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Describes and verifies the files of a RocksDB checkpoint. */
public final class CheckpointFiles {
  private static final Pattern NAME_PATTERN = Pattern.compile("\\w[\\w.-]*");

  /**
   * Bounds the start of a member with a large state. The other tables have their lengths checked,
   * and RocksDB verifies each of their blocks when it reads it.
   */
  private static final long MAX_VERIFIED_TABLE_BYTES = 512 << 20;

  private CheckpointFiles() {}

  /** Reads the whole file. */
  public static CheckpointFile describeFile(Path file) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      return CheckpointFile.newBuilder()
          .setName(file.getFileName().toString())
          .setLength(input.transferTo(OutputStream.nullOutputStream()))
          .setChecksum((int) input.getChecksum().getValue())
          .build();
    }
  }

  /**
   * Describes a checkpoint that has no recorded checksums, as in format version 1. RocksDB opens a
   * damaged MANIFEST as an earlier state, which shows as table files that it does not reference.
   */
  public static List<CheckpointFile> describeCheckpoint(Path directory) throws IOException {
    List<CheckpointFile> files = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.getFileName()
          .toString()
          .matches("CURRENT|(MANIFEST|OPTIONS)-\\d+|\\d+\\.(sst|log)")) {
        files.add(describeFile(file));
      }
    }
    Set<String> unreferencedNames = new TreeSet<>();
    files.stream()
        .filter(CheckpointFiles::isTable)
        .forEach(file -> unreferencedNames.add(file.getName()));
    try (RocksDbOptions options = new RocksDbOptions(0);
        RocksDB database =
            RocksDB.openReadOnly(
                options.getOptions().setCreateIfMissing(false), directory.toString())) {
      for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
        unreferencedNames.remove(Path.of(table.fileName()).getFileName().toString());
      }
    } catch (RocksDBException e) {
      throw new CorruptStateException(
          directory + " is not an intact checkpoint: " + e.getMessage());
    }
    if (!unreferencedNames.isEmpty()) {
      throw new CorruptStateException(
          "the MANIFEST in " + directory + " is damaged: it omits the tables " + unreferencedNames);
    }
    return files;
  }

  /** Returns the path of a file after checking its name and length. */
  public static Path checkLength(Path directory, CheckpointFile expected) throws IOException {
    Path file = resolveFile(directory, expected);
    if (Files.notExists(file) || Files.size(file) != expected.getLength()) {
      throw new CorruptStateException(
          file + " is missing or does not have the expected length " + expected.getLength());
    }
    return file;
  }

  static void verifyFiles(Path directory, List<CheckpointFile> files) throws IOException {
    long tableBytes = 0;
    for (CheckpointFile file : files) {
      checkLength(directory, file);
      tableBytes += file.getLength();
      if (!isTable(file) || tableBytes <= MAX_VERIFIED_TABLE_BYTES) {
        CheckpointReader reader = new CheckpointReader(directory, List.of(file));
        while (reader.hasNext()) {
          reader.readChunk();
        }
      }
    }
  }

  static void checkChecksum(Path file, CRC32C actual, CheckpointFile expected)
      throws CorruptStateException {
    if ((int) actual.getValue() != expected.getChecksum()) {
      throw new CorruptStateException(
          "checksum mismatch in %s: crc32c=%08x, but the manifest has %08x"
              .formatted(file, actual.getValue(), expected.getChecksum()));
    }
  }

  static Path resolveFile(Path directory, CheckpointFile file) throws IOException {
    if (!NAME_PATTERN.matcher(file.getName()).matches()) {
      throw new CorruptStateException(
          "the manifest contains the invalid file name '" + file.getName() + "'");
    }
    return directory.resolve(file.getName());
  }

  /** Tables are immutable, and checkpoints share them through hard links. */
  static boolean isTable(CheckpointFile file) {
    return file.getName().endsWith(".sst");
  }
}
