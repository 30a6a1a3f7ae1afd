package io.chainfs.bench.chaos.history;

/** The checked attributes of a path. Random modes distinguish entries that had the same name. */
public record NamespaceEntry(boolean directory, int mode) {}
