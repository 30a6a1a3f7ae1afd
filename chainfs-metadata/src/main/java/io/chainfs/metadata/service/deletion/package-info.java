/**
 * Fences the writers of deleted files before a response shows the deletion. Runs on the serving
 * loop.
 */
package io.chainfs.metadata.service.deletion;
