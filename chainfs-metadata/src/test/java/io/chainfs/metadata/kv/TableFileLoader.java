package io.chainfs.metadata.kv;

import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows into table files with the production options, bypassing compaction. */
public final class TableFileLoader implements AutoCloseable {
  private static final long FILE_BYTES = 64 << 20;

  /** A key range that no other range overlaps. One thread at a time may use it. */
  public final class Range {
    private SstFileWriter writer;

    /** The keys must ascend, also from one call to the next. */
    public void appendRows(List<Mutation> rows) {
      try {
        if (writer == null) {
          writer = new SstFileWriter(environment, options.getOptions());
          writer.open(allocateFile());
        }
        for (Mutation row : rows) {
          writer.put(row.key(), row.value());
        }
        if (writer.fileSize() >= FILE_BYTES) {
          finishFile();
        }
      } catch (RocksDBException e) {
        throw new IllegalStateException("cannot write a table file in " + temporaryDirectory, e);
      }
    }

    private void finishFile() throws RocksDBException {
      if (writer != null) {
        writer.finish();
        writer.close();
        writer = null;
      }
    }
  }

  static {
    RocksDB.loadLibrary();
  }

  private final RocksDbOptions options = new RocksDbOptions(64 << 20);
  private final EnvOptions environment = new EnvOptions();
  private final List<Range> ranges = new ArrayList<>();
  private final List<String> files = new ArrayList<>();
  private final Path temporaryDirectory;

  public TableFileLoader(Path temporaryDirectory) {
    this.temporaryDirectory = temporaryDirectory;
  }

  public synchronized Range createRange() {
    Range range = new Range();
    ranges.add(range);
    return range;
  }

  /** Moves the files into a checkpoint on the same file system, and adds {@code unsortedRows}. */
  public synchronized void ingestFiles(Path checkpointDirectory, List<Mutation> unsortedRows)
      throws RocksDBException {
    for (Range range : ranges) {
      range.finishFile();
    }
    try (RocksDB database = RocksDB.open(options.getOptions(), checkpointDirectory.toString());
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions();
        FlushOptions flushOptions = new FlushOptions()) {
      if (!files.isEmpty()) {
        database.ingestExternalFile(files, ingestOptions.setMoveFiles(true));
      }
      for (Mutation row : unsortedRows) {
        database.put(row.key(), row.value());
      }
      database.flush(flushOptions);
    }
  }

  @Override
  public void close() {
    environment.close();
    options.close();
  }

  private synchronized String allocateFile() {
    String file = temporaryDirectory.resolve(files.size() + ".sst").toString();
    files.add(file);
    return file;
  }
}
