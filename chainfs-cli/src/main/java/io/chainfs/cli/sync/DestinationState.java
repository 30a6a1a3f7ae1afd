package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.RetentionPolicy;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** What the jobs need to know about the destination's cluster. Thread-safe. */
final class DestinationState {
  interface Clock {
    Instant readTime() throws IOException;
  }

  private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(10);
  private static final int ORIGIN_ID_FEATURE_LEVEL = 6;
  private static final int MAX_CACHED_POLICY_COUNT = 10_000;

  private final RemotePath root;
  private final Clock sourceClock;

  /** The effective policy by directory. It only selects the files that are worth a fresh read. */
  private final Map<String, Optional<RetentionPolicy>> cachedPolicies = new ConcurrentHashMap<>();

  private volatile boolean storesOriginIds;

  DestinationState(RemotePath root, Clock sourceClock) {
    this.root = root;
    this.sourceClock = sourceClock;
  }

  /** Call this before each scan. */
  void refreshState() throws IOException {
    cachedPolicies.clear();
    storesOriginIds = hasOriginFeatures(root.client());
  }

  /** Returns whether a cluster stores origin IDs and records concats. */
  static boolean hasOriginFeatures(ChainFsClient client) throws IOException {
    try {
      client.checkFeatureLevel(ORIGIN_ID_FEATURE_LEVEL);
      return true;
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.UNSUPPORTED_VERSION) {
        throw e;
      }
      return false;
    }
  }

  boolean storesOriginIds() {
    return storesOriginIds;
  }

  /** Returns a value that changes when the root is replaced or the metadata is restored. */
  String readHistory() throws IOException {
    FileStatus status = EntrySync.findStatus(root);
    return status == null ? "" : status.fileId() + " " + status.truncationCount();
  }

  Instant readTime() throws IOException {
    return readTime(root.client());
  }

  /** Returns the cluster's wall clock, or the local one if its release does not report it. */
  static Instant readTime(ChainFsClient client) throws IOException {
    long timeMillis = client.getAdmin().getClusterSummary().getTimeMillis();
    return timeMillis == 0 ? Instant.now() : Instant.ofEpochMilli(timeMillis);
  }

  /** Returns whether retention would delete a copy of {@code original} at {@code path} at once. */
  boolean isExpired(RemotePath path, FileStatus original) throws IOException {
    if (cachedPolicies.size() > MAX_CACHED_POLICY_COUNT) {
      cachedPolicies.clear();
    }
    if (original.open()
        || !exceedsAge(original, findPolicy(path.getParent(), cachedPolicies), Instant.now())) {
      return false;
    }
    Optional<RetentionPolicy> policy = findPolicy(path.getParent(), new ConcurrentHashMap<>());
    Instant time = readTime();
    if (!exceedsAge(original, policy, time)) {
      return false;
    }
    Instant sourceTime = sourceClock.readTime();
    if (!exceedsAge(original, policy, sourceTime.plus(MAX_CLOCK_OFFSET))) {
      throw new IOException(
          "cannot copy %s: the destination's retention policy would expire it at once, because the source's clock is %d s behind the destination's"
              .formatted(path, Duration.between(sourceTime, time).toSeconds()));
    }
    return true;
  }

  private static boolean exceedsAge(
      FileStatus file, Optional<RetentionPolicy> policy, Instant now) {
    Duration age = Duration.between(file.modificationTime(), now);
    return policy.isPresent() && age.compareTo(policy.get().maxAge()) > 0;
  }

  private static Optional<RetentionPolicy> findPolicy(
      RemotePath directory, Map<String, Optional<RetentionPolicy>> cache) throws IOException {
    Optional<RetentionPolicy> policy = cache.get(directory.path());
    if (policy != null) {
      return policy;
    }
    try {
      policy = Optional.ofNullable(directory.client().getUsage(directory.path()).retention());
    } catch (PathNotFoundException e) {
      policy = Optional.empty();
    } catch (PermissionDeniedException e) {
      // This directory's unknown policy would override those of its ancestors.
      return Optional.empty();
    }
    if (policy.isEmpty() && !directory.path().equals("/")) {
      policy = findPolicy(directory.getParent(), cache);
    }
    cache.put(directory.path(), policy);
    return policy;
  }
}
