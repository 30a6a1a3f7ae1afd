package io.chainfs.simulation.history;

import java.util.Optional;

/**
 * A finished call on the shared test directory.
 *
 * @param result empty if the call timed out, so that it may take effect at any later time or never
 */
public record NamespaceCall(
    String client,
    NamespaceOperation operation,
    Optional<String> result,
    long startNanos,
    long endNanos) {}
