/**
 * The calls between members, and functions on their IDs and addresses. The calls run on the Raft
 * port's event loop, and may be started on any thread.
 */
package io.chainfs.metadata.log.peer;
