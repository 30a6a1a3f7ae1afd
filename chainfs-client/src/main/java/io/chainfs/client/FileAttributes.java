package io.chainfs.client;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The argument of {@link ChainFsClient#setAttributes}. A null component leaves its attribute
 * unchanged.
 *
 * @param originTag see {@link FileStatus#originTag}
 * @param objectHeaders what the S3 endpoint sends with a file, by lowercase name
 * @param originId the value by which {@code chainfs sync} finds an original; needs feature level 6
 */
public record FileAttributes(
    @Nullable String owner,
    @Nullable String group,
    @Nullable Integer mode,
    @Nullable Instant modificationTime,
    @Nullable Instant accessTime,
    @Nullable Long originTag,
    @Nullable Map<String, String> objectHeaders,
    @Nullable Long originId) {
  public FileAttributes(
      @Nullable String owner,
      @Nullable String group,
      @Nullable Integer mode,
      @Nullable Instant modificationTime,
      @Nullable Instant accessTime,
      @Nullable Long originTag,
      @Nullable Map<String, String> objectHeaders) {
    this(owner, group, mode, modificationTime, accessTime, originTag, objectHeaders, null);
  }

  public FileAttributes(
      @Nullable String owner,
      @Nullable String group,
      @Nullable Integer mode,
      @Nullable Instant modificationTime,
      @Nullable Instant accessTime,
      @Nullable Long originTag) {
    this(owner, group, mode, modificationTime, accessTime, originTag, null);
  }
}
