package io.chainfs.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps users' text from breaking lines, reordering a page or controlling a terminal. */
public final class TerminalText {
  /** The two joiners are format characters too, but many scripts need them. */
  private static final Pattern ESCAPED_CHARACTER =
      Pattern.compile("[\\\\\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\x{200c}\\x{200d}]]");

  private TerminalText() {}

  /**
   * Doubles backslashes, and replaces control and format characters with hexadecimal escapes such
   * as {@code \x1b}.
   */
  public static String escape(String text) {
    return ESCAPED_CHARACTER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(formatEscape(match.group().codePointAt(0))));
  }

  private static String formatEscape(int codePoint) {
    if (codePoint == '\\') {
      return "\\\\";
    }
    return "\\"
        + (codePoint <= 0xff ? "x%02x" : codePoint <= 0xffff ? "u%04x" : "U%08x")
            .formatted(codePoint);
  }
}
