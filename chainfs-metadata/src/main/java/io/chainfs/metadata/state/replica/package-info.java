/** The indexes of replicas by node and of blocks by repair priority. */
package io.chainfs.metadata.state.replica;
