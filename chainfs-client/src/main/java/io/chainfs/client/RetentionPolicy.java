package io.chainfs.client;

import java.time.Duration;

/**
 * Expires the closed files below a directory, unless a deeper directory has its own policy.
 *
 * @param maxAge measured from a file's modification time; at least one second
 * @param skipTrash deletes expired files at once instead of moving them to the trash
 */
public record RetentionPolicy(Duration maxAge, boolean skipTrash) {}
