package io.chainfs.storage.server;

import static io.chainfs.storage.control.NodeSettings.READ_BUFFER_SIZE;
import static io.chainfs.storage.control.NodeSettings.TRANSFER_BUFFER_SIZE;
import static io.chainfs.storage.store.StoreSettings.BUFFER_SIZE;
import static io.chainfs.storage.store.StoreSettings.CACHE_SIZE;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.storage.store.StoreSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fits the sum of a node's buffers to the JVM's limit of direct memory. */
final class MemoryBudgets {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryBudgets.class);
  private static final long MIB = 1 << 20;

  private static final List<Setting<Long>> BUDGETS =
      List.of(CACHE_SIZE, BUFFER_SIZE, TRANSFER_BUFFER_SIZE, READ_BUFFER_SIZE);

  /** The rest is for the buffer pools' free memory and rounding. */
  private static final double USABLE_FRACTION = 0.8;

  /** No budget is reduced below this, which is a few packets of a bulk stream. */
  private static final long MIN_BUDGET_BYTES = 2 * MIB;

  private static final double REDUCTION_STEP = 0.95;

  /** Socket buffers and the warm-up. */
  private static final long BASE_BYTES = 24 * MIB;

  /** The log's batches, and the last read and copies, which may exceed their budgets. */
  private static final long BYTES_PER_SHARD = 24 * MIB;

  /** Four closed batches of 4 MiB saturate a log, and one more is open. */
  private static final long LARGE_BATCH_BYTES_PER_SHARD = 20 * MIB;

  /** An aligned buffer, and the JDK's copy of a heap buffer. */
  private static final long BYTES_PER_DISK_THREAD = 2 * MIB;

  /** Credit for bulk streams and logs, and the three kinds of copies. */
  private static final double TRANSFER_BUFFERS_PER_SHARD = 2.5;

  private MemoryBudgets() {}

  /**
   * Returns {@code settings} with the budgets reduced by a common factor, if that is necessary.
   *
   * @throws ConfigurationException if even the smallest budgets exceed {@code limitBytes}
   */
  static Settings fitToLimit(Settings settings, int shardCount, long limitBytes) {
    Settings smallest = scaleBudgets(settings, 0);
    long minLimitBytes = computeRequiredLimit(smallest, shardCount);
    if (minLimitBytes > limitBytes) {
      throw new ConfigurationException(
          ("the JVM has %d MiB of direct memory, but a node with storage.shards=%d and these data"
                  + " directories needs %d MiB; raise -XX:MaxDirectMemorySize, whose default is -Xmx")
              .formatted(limitBytes / MIB, shardCount, minLimitBytes / MIB + 1));
    }
    Settings fitted = settings;
    double factor = 1;
    while (computeRequiredLimit(fitted, shardCount) > limitBytes) {
      factor *= REDUCTION_STEP;
      fitted = scaleBudgets(settings, factor);
    }
    if (factor < 1) {
      LOG.info(
          "Reduced the cache and buffers to {}% of their settings, which need -XX:MaxDirectMemorySize={}m instead of {}m",
          Math.round(100 * factor),
          computeRequiredLimit(settings, shardCount) / MIB + 1,
          limitBytes / MIB);
    }
    return fitted;
  }

  private static Settings scaleBudgets(Settings settings, double factor) {
    Map<String, String> values = new TreeMap<>();
    for (Setting<Long> budget : BUDGETS) {
      long bytes = settings.get(budget);
      long scaledBytes = Math.max((long) (bytes * factor), Math.min(bytes, MIN_BUDGET_BYTES));
      values.put(budget.key(), scaledBytes + "B");
    }
    return settings.withOverrides(values);
  }

  private static long computeRequiredLimit(Settings settings, int shardCount) {
    int directoryCount = Math.max(1, settings.get(StoreSettings.DATA_DIRECTORIES).size());
    int partitionCount = shardCount * directoryCount;
    double bytes =
        BASE_BYTES
            + shardCount * BYTES_PER_SHARD
            + (StoreSettings.allowsLargeBatches(settings, shardCount)
                ? shardCount * LARGE_BATCH_BYTES_PER_SHARD
                : 0)
            + directoryCount * 2L * settings.get(StoreSettings.DISK_THREADS) * BYTES_PER_DISK_THREAD
            + settings.get(CACHE_SIZE)
            + partitionCount * StoreSettings.getPartitionBufferBytes(settings, partitionCount)
            + shardCount * TRANSFER_BUFFERS_PER_SHARD * settings.get(TRANSFER_BUFFER_SIZE)
            + settings.get(READ_BUFFER_SIZE);
    return (long) (bytes / USABLE_FRACTION);
  }
}
