/** The long polls of watches. */
package io.chainfs.metadata.service.watch;
