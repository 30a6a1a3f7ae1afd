package io.chainfs.gateway.s3;

import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Looks up access keys, and remembers those that exist for a short time. Thread-safe. */
final class AccessKeys {
  /** A deleted key is refused after this time, because an expired entry is never used. */
  private static final Duration CACHE_DURATION = Duration.ofSeconds(2);

  private static final int MAX_CACHED_COUNT = 1024;

  private record CachedKey(AccessKey key, long requestNanos) {}

  private final ChainFsClient client;
  private final Map<String, CachedKey> keysById = new ConcurrentHashMap<>();

  AccessKeys(ChainFsClient client) {
    this.client = client;
  }

  /** May block. */
  AccessKey requireKey(String accessKeyId) throws IOException {
    long nowNanos = System.nanoTime();
    CachedKey cached = keysById.get(accessKeyId);
    if (cached != null && nowNanos - cached.requestNanos() < CACHE_DURATION.toNanos()) {
      return cached.key();
    }
    AccessKey key =
        client
            .getAdmin()
            .callLeader(
                ObjectMethods.GET_ACCESS_KEY,
                AccessKeyRequest.newBuilder().setAccessKeyId(accessKeyId).build());
    if (key.getSecret().isEmpty()) {
      keysById.remove(accessKeyId);
      // The message omits the ID, which may be the secret by mistake.
      throw S3Error.INVALID_ACCESS_KEY_ID.createException("no access key has this ID");
    }
    if (keysById.size() >= MAX_CACHED_COUNT) {
      keysById.clear();
    }
    keysById.put(accessKeyId, new CachedKey(key, nowNanos));
    return key;
  }
}
