package io.chainfs.cli.cluster;

import java.util.List;
import java.util.Map;

/**
 * The share of the host that each node of one role receives.
 *
 * @param memoryBytes the estimated resident memory under load
 * @param threadCount the estimated thread count under load
 * @param diskBytes the disk space that an empty node needs
 */
record NodeSizing(
    long memoryBytes,
    int threadCount,
    long diskBytes,
    List<String> jvmOptions,
    Map<String, String> settings) {}
