/** Applies log entries, and serves calls while this member leads. Runs on the serving loop. */
package io.chainfs.metadata.service;
