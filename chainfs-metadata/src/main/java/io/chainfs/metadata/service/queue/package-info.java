/** Batches proposals and read barriers by request class. Runs on the serving loop. */
package io.chainfs.metadata.service.queue;
