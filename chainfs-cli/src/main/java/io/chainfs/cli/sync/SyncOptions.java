package io.chainfs.cli.sync;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide what a sync changes. */
final class SyncOptions {
  @Option(
      names = "--delete",
      description = "Move the entries that SOURCE lacks to the destination's trash.")
  boolean delete;

  @Option(names = "--follow", description = "Keep mirroring, open logs included.")
  boolean follow;

  @Option(
      names = {"-n", "--dry-run"},
      description = "Print the changes, and make none.")
  boolean dryRun;

  @Option(
      names = "--checksum",
      description = "Also compare the bytes of the files that an earlier sync has verified.")
  boolean checksum;

  @Option(
      names = "--no-owner",
      description = "Copy no owners and groups. With TLS, only an administrator may set them.")
  boolean noOwner;

  @Option(
      names = "--confirm-source",
      paramLabel = "ID",
      description = "Continue after the restore or replacement of the source that printed ID.")
  @Nullable String confirmation;
}
