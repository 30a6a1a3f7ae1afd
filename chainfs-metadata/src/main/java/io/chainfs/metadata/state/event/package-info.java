/** The stored changes of the namespace, and the part of them that a watch sees. */
package io.chainfs.metadata.state.event;
