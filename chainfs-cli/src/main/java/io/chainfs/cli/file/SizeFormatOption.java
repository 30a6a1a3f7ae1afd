package io.chainfs.cli.file;

import io.chainfs.config.Units;
import picocli.CommandLine.Option;

/** The {@code -h} option. */
final class SizeFormatOption {
  @Option(
      names = {"-h", "--human-readable"},
      description = "Print sizes such as 1.5 GiB.")
  boolean humanReadable;

  String formatSize(long byteCount) {
    return humanReadable ? Units.formatSize(byteCount) : Long.toString(byteCount);
  }

  String formatSize(long byteCount, boolean lowerBound) {
    return (lowerBound ? ">=" : "") + formatSize(byteCount);
  }
}
