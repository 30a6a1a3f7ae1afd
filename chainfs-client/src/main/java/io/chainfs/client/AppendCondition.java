package io.chainfs.client;

import org.jspecify.annotations.Nullable;

/**
 * What a file must be for an atomic append to start. A null component accepts any value.
 *
 * @param length lets at most one of several copies of an append take effect
 * @param fileId excludes another file at the same path
 */
public record AppendCondition(@Nullable Long length, @Nullable Long fileId) {
  public static final AppendCondition NONE = new AppendCondition(null, null);
}
