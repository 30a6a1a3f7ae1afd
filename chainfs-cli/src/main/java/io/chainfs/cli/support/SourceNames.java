package io.chainfs.cli.support;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** Keeps one source of a command from replacing another in the destination directory. */
public final class SourceNames {
  private final Set<String> names = new HashSet<>();

  /** Returns {@code name} unless an earlier source had it. */
  public String requireUnique(String name) throws IOException {
    if (!names.add(name)) {
      throw new IOException("skipping a second source with the name '" + name + "'");
    }
    return name;
  }
}
