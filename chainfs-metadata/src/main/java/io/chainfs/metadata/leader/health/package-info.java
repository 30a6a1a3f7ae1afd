/**
 * Tracks heartbeats, liveness and slow nodes. Only this package changes a {@code Node}. Runs on the
 * serving loop.
 */
package io.chainfs.metadata.leader.health;
