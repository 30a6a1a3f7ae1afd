/** The table of storage nodes. */
package io.chainfs.metadata.state.node;
