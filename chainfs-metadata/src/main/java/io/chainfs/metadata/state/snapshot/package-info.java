/** The snapshots of directory trees, and the rows and blocks that only they need. */
package io.chainfs.metadata.state.snapshot;
