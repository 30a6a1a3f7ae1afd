package io.chainfs.protocol;

import java.util.OptionalInt;

/** The versions that a release supports, with both ends included. See docs/operate/upgrade.md. */
public record VersionRange(int min, int max) {
  /**
   * Each release from 0.5.0 on raises the maximum, so that HELLO identifies a client's release: 2
   * is 0.2.0 to 0.4.0, 3 is 0.5.0, and 4 is 0.6.0. A version may add frame types, but never
   * redefines one.
   */
  public static final VersionRange WIRE_VERSIONS = new VersionRange(2, 4);

  /** The levels at which this release serves. It opens the data of lower ones, and raises it. */
  public static final VersionRange FEATURE_LEVELS = new VersionRange(4, 6);

  /** Returns the highest version in both ranges. */
  public OptionalInt findCommonVersion(VersionRange other) {
    int version = Math.min(max, other.max);
    return version >= Math.max(min, other.min) ? OptionalInt.of(version) : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + ".." + max;
  }
}
