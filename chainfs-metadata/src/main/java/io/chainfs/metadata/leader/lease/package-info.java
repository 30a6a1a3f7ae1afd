/**
 * Expires and recovers leases, and decides the lengths of open blocks. Runs on the serving loop.
 */
package io.chainfs.metadata.leader.lease;
