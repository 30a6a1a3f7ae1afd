/**
 * Runs Ratis. No other package of ChainFS imports it, and docs/operate/metadata-group.md lists its
 * workarounds. Peers' requests run on the thread raft-request, elections on raft-election, the
 * log's listener on the service's event loop, and the rest on the caller's thread or those of
 * Ratis.
 */
package io.chainfs.metadata.log.ratis;
