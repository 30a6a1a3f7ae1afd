package io.chainfs.client;

/**
 * The state of a lease recovery.
 *
 * @param closed whether the recovery has closed the file
 * @param pendingReason what the recovery waits for, if the leader knows
 */
public record LeaseRecoveryStatus(boolean closed, String pendingReason) {}
