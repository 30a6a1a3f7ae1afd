package io.chainfs.client;

import io.chainfs.protocol.message.QuotaLimits;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.UsageInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts usage, quotas and retention policies between the API and the wire. */
final class UsageMessages {
  private UsageMessages() {}

  static DirectoryUsage convertUsage(UsageInfo info) {
    QuotaLimits quota = info.getQuota();
    RetentionRule rule = info.getRetention();
    return new DirectoryUsage(
        info.getSealedLength(),
        info.getFileCount(),
        info.getDirectoryCount(),
        new Quota(
            quota.hasMaxBytes() ? quota.getMaxBytes() : null,
            quota.hasMaxEntries() ? quota.getMaxEntries() : null),
        info.hasRetention()
            ? new RetentionPolicy(Duration.ofMillis(rule.getMaxAgeMillis()), rule.getSkipTrash())
            : null,
        info.getReservedBytes(),
        info.getTrashBytes());
  }

  static SetQuotaRequest.Builder createQuotaRequest(String path, Quota quota) {
    QuotaLimits.Builder limits = QuotaLimits.newBuilder();
    Optional.ofNullable(quota.maxBytes()).ifPresent(limits::setMaxBytes);
    Optional.ofNullable(quota.maxEntries()).ifPresent(limits::setMaxEntries);
    return SetQuotaRequest.newBuilder().setPath(path).setQuota(limits);
  }

  static SetRetentionRequest.Builder createRetentionRequest(
      String path, @Nullable RetentionPolicy policy) {
    SetRetentionRequest.Builder request = SetRetentionRequest.newBuilder().setPath(path);
    if (policy != null) {
      request.setRetention(
          RetentionRule.newBuilder()
              .setMaxAgeMillis(TimeUnit.MILLISECONDS.convert(policy.maxAge()))
              .setSkipTrash(policy.skipTrash()));
    }
    return request;
  }
}
