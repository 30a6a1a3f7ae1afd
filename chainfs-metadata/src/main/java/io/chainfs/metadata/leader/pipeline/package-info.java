/** Checks a writer's claims about its chain by asking the members. Runs on the serving loop. */
package io.chainfs.metadata.leader.pipeline;
