/** Keeps a standby replica ready for each open log block. */
package io.chainfs.metadata.leader.standby;
