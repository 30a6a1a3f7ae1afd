/** The leader's part of snapshots: their calls, the lengths of open files, and schedules. */
package io.chainfs.metadata.service.snapshot;
