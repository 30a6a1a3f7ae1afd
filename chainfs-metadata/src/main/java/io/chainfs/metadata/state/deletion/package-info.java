/** The tables of the trash, retention rules and deletions that await a fence. */
package io.chainfs.metadata.state.deletion;
