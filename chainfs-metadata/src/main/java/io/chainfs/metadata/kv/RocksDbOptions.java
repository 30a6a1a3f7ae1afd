package io.chainfs.metadata.kv;

import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/** Owns the native objects that configure RocksDB. */
final class RocksDbOptions implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 64 << 20;
  private static final int MEMTABLE_COUNT = 4;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int TOMBSTONE_WINDOW_KEYS = 8192;

  private final LRUCache cache;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options;

  RocksDbOptions(long cacheBytes) {
    cache = new LRUCache(cacheBytes, -1, false, 0.5);
    // Queue tables are scanned from a deleted prefix. This option has no Java setter.
    Properties properties = new Properties();
    properties.setProperty("memtable_op_scan_flush_trigger", "20000");
    try (DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      options = new Options(databaseOptions, familyOptions);
    }
    // Partitioned indexes and filters are charged to the cache, so memory is independent of size.
    options
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true))
        .setCreateIfMissing(true)
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setMaxWriteBufferNumber(MEMTABLE_COUNT)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(4)
        .setMaxOpenFiles(2048)
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringShutdown(true)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(16 << 20)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(8 << 20)
        .setKeepLogFileNum(2);
    options.setTablePropertiesCollectorFactory(
        List.of(
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                TOMBSTONE_WINDOW_KEYS, TOMBSTONE_WINDOW_KEYS / 2, 0.5)));
  }

  Options getOptions() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    cache.close();
  }
}
