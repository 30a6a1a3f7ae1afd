/** Records, keys, counters and the retry cache, on which all tables build. */
package io.chainfs.metadata.state.store;
