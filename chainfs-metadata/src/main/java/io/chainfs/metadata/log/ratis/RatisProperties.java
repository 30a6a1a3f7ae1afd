package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.ReplicatedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which ChainFS departs from the defaults of Ratis. */
public final class RatisProperties {
  /** Bounds the uncommitted tail of a log. */
  public static final int MAX_PENDING_ENTRIES = 256;

  private static final SizeInBytes MAX_BATCH_SIZE =
      SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 4096);

  private RatisProperties() {}

  public static RaftProperties create(Path raftDirectory, Duration electionTimeout) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RaftRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(raftDirectory.toFile()));

    // A follower checks for silence once per timeout, so detection takes up to twice the maximum.
    TimeDuration timeout = TimeDuration.valueOf(electionTimeout.toMillis(), TimeUnit.MILLISECONDS);
    TimeDuration maxTimeout =
        TimeDuration.valueOf(electionTimeout.toMillis() * 7 / 5, TimeUnit.MILLISECONDS);
    Rpc.setTimeoutMin(properties, timeout);
    Rpc.setTimeoutMax(properties, maxTimeout);
    // Both the time without elections after losing a majority, and the pause that deposes a leader.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, maxTimeout);
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, maxTimeout.multiply(8));

    // An entry that records the commit index would double the number of syncs.
    Log.setLogMetadataEnabled(properties, false);
    // RaftEndpoint already serializes appends.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.Appender.setBufferByteLimit(properties, MAX_BATCH_SIZE);
    Log.Appender.setBufferElementLimit(properties, 1024);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("16MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Write.setElementLimit(properties, MAX_PENDING_ENTRIES);
    // Proposals are never retried; clients' retries are deduplicated in the replicated state.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    return properties;
  }
}
