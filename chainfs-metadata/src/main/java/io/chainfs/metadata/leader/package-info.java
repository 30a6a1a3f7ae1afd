/** Assembles the soft state and the jobs of one leadership. Runs on the serving loop. */
package io.chainfs.metadata.leader;
