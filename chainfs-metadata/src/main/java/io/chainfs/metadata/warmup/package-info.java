/** Runs the service on temporary state at a start, so that the first calls run compiled code. */
package io.chainfs.metadata.warmup;
