/**
 * Admits storage nodes whose directories are the recorded or accepted ones. Runs on the serving
 * loop.
 */
package io.chainfs.metadata.leader.registration;
