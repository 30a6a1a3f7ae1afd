/** The tables of blocks, extents and quarantined replicas. */
package io.chainfs.metadata.state.block;
