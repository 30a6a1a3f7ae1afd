package io.chainfs.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The argument of {@link ChainFsClient#setAttributes}. A null component leaves its attribute
 * unchanged.
 *
 * @param originTag see {@link FileStatus#originTag}
 */
public record FileAttributes(
    @Nullable String owner,
    @Nullable String group,
    @Nullable Integer mode,
    @Nullable Instant modificationTime,
    @Nullable Instant accessTime,
    @Nullable Long originTag) {}
