/** The settings, timers and metrics that the leader's jobs share. */
package io.chainfs.metadata.leader.runtime;
