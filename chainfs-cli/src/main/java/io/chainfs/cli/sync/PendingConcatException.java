package io.chainfs.cli.sync;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A copy must stay, because the copy of a concat's target still lacks its bytes. */
final class PendingConcatException extends IOException {
  private static final long serialVersionUID = 1;

  /** The path of the target's job, or null if the sync may not list the target. */
  final @Nullable String targetPath;

  PendingConcatException(String copyPath, @Nullable String targetPath) {
    super(
        "keeping %s: a concat has moved its bytes to %s"
            .formatted(
                copyPath,
                targetPath == null
                    ? "a directory of the source that the sync cannot list"
                    : targetPath.substring(1) + ", whose copy lacks them"));
    this.targetPath = targetPath;
  }
}
