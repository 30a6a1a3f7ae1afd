package io.chainfs.cli.support;

import java.util.regex.Pattern;

/** Keeps users' text from breaking lines or controlling a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private TerminalText() {}

  /** Replaces each control character with a hexadecimal escape such as {@code \x1b}. */
  public static String escape(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }
}
