package io.chainfs.metadata.server;

import io.chainfs.config.Settings;
import io.chainfs.metadata.log.GroupSettings;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The JDK and Ratis report a full disk without a path. */
final class FullDiskErrors {
  private static final Pattern MESSAGE_PATTERN =
      Pattern.compile("No space left on device|Disk quota exceeded");

  private FullDiskErrors() {}

  /** Returns an error that names {@code directory} if a full disk caused {@code error}. */
  static Optional<IOException> describeError(Throwable error, String directory) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      Matcher message = MESSAGE_PATTERN.matcher(String.valueOf(cause.getMessage()));
      if (message.find()) {
        return Optional.of(
            new IOException(
                "the disk of %s is full (%s); free space and start again"
                    .formatted(directory, message.group()),
                error));
      }
    }
    return Optional.empty();
  }

  static Optional<IOException> describeError(Throwable error, Settings settings) {
    return describeError(error, "metadata.directory " + settings.get(GroupSettings.DIRECTORY));
  }
}
