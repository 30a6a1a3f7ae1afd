/** What a leader may use during one leadership, and the bridge to the management loop. */
package io.chainfs.metadata.service.context;
