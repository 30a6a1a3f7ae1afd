/** Reads across the tables. Queries may run in parallel while the serving loop waits. */
package io.chainfs.metadata.state.query;
