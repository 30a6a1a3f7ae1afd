/** Compares inventories, and copies and removes sealed replicas. Runs on the management loop. */
package io.chainfs.metadata.leader.repair;
