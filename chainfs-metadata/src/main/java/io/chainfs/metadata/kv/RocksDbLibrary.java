package io.chainfs.metadata.kv;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Extracts and loads the native library of RocksDB. */
final class RocksDbLibrary {
  /** Extracts the library into a directory and loads it from there. */
  interface Loader {
    void loadFrom(String directory) throws IOException;
  }

  private RocksDbLibrary() {}

  static void loadLibrary(Path workingDirectory) throws IOException {
    loadLibrary(workingDirectory, NativeLibraryLoader.getInstance()::loadLibrary);
    RocksDB.loadLibrary();
  }

  /** Prefers {@code workingDirectory}, where a killed process leaves no copy behind for good. */
  static void loadLibrary(Path workingDirectory, Loader loader) throws IOException {
    try {
      loader.loadFrom(workingDirectory.toString());
    } catch (UnsatisfiedLinkError workingDirectoryError) {
      Path temporaryDirectory = Files.createTempDirectory("chainfs-rocksdb");
      try {
        loader.loadFrom(temporaryDirectory.toString());
      } catch (UnsatisfiedLinkError e) {
        throw new IOException(
            "cannot load the RocksDB library from %s or java.io.tmpdir=%s (%s); set java.io.tmpdir to a directory that is not mounted noexec"
                .formatted(workingDirectory, temporaryDirectory.getParent(), e.getMessage()),
            e);
      } finally {
        // A loaded library stays mapped after its file is deleted.
        DurableFiles.deleteTree(temporaryDirectory);
      }
    }
  }
}
