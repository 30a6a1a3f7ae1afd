/** Validates each command completely, and then applies it to the tables. */
package io.chainfs.metadata.state.command;
