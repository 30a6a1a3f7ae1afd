package io.chainfs.metadata.state.store;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ChainFsException;
import java.util.Locale;

/** Validation of command arguments. */
public final class Arguments {
  /** The most block updates, invalidated replicas or acknowledged deletions in one command. */
  public static final int MAX_BATCH_SIZE = 4096;

  /** The limit for user, group, client, host and rack names and for addresses. */
  public static final int MAX_LABEL_BYTES = 512;

  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private Arguments() {}

  public static void checkLimit(String name, long value, long limit) throws ChainFsException {
    if (value > limit) {
      throw new ChainFsException(
          LIMIT_EXCEEDED,
          String.format(Locale.ROOT, "%s is %d, above the limit of %d", name, value, limit));
    }
  }

  public static void checkTextLength(String name, String text, int maxBytes)
      throws ChainFsException {
    if (text.length() > maxBytes / MAX_UTF8_BYTES_PER_CHAR) {
      checkLimit(name + " length in bytes", text.getBytes(UTF_8).length, maxBytes);
    }
  }

  public static String checkLabel(String name, String text) throws ChainFsException {
    if (text.isEmpty()) {
      throw new ChainFsException(INVALID_ARGUMENT, name + " is empty");
    }
    checkTextLength(name, text, MAX_LABEL_BYTES);
    return text;
  }

  public static void checkRange(String name, long value, long minimum, long maximum)
      throws ChainFsException {
    if (value < minimum || value > maximum) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT, "%s=%d is outside the range %d to %d", name, value, minimum, maximum));
    }
  }
}
