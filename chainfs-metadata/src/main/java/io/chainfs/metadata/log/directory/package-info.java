/**
 * Formats, verifies and repairs the files of metadata.directory. Blocks the calling thread, which
 * is the member's lifecycle thread unless a class says that it is thread-safe.
 */
package io.chainfs.metadata.log.directory;
