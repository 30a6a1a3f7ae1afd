/** The directory tree, its permissions and its usage. */
package io.chainfs.metadata.state.namespace;
