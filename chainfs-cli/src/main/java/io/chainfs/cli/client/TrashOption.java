package io.chainfs.cli.client;

import io.chainfs.client.error.PathExistsException;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The option of the commands that delete or replace files in a cluster. */
public final class TrashOption {
  @Option(
      names = {"--skip-trash", "-skipTrash"},
      description = "Destroy deleted or replaced files, instead of moving them to the trash.")
  boolean skipTrash;

  public boolean usesTrash() {
    return !skipTrash;
  }

  /** Explains why a replacement that uses the trash was refused. */
  public static IOException createFeatureLevelError(
      RemotePath destination, PathExistsException cause) {
    return new IOException(
        "moving the replaced %s to the trash needs featureLevel=5; run 'admin upgrade --finalize', or add --skip-trash"
            .formatted(destination),
        cause);
  }
}
