/** Turns clients' calls into commands and queries. Runs on the serving loop. */
package io.chainfs.metadata.service.namespace;
