package io.chainfs.gateway.s3;

import java.util.Random;

/** Generates text with the characters that matter to the parsers. */
final class RandomText {
  private static final int[] CODE_POINTS =
      "ab019f-./ +%&=?#;:,<>\"'\\\t\r\n~\u00e9\uff21\ud83d\ude00".codePoints().toArray();

  private RandomText() {}

  static String createText(Random random, int maxLength) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(maxLength + 1), 0, CODE_POINTS.length)
        .forEach(index -> text.appendCodePoint(CODE_POINTS[index]));
    return text.toString();
  }

  /** Cuts the text, or replaces a short range of it. */
  static String mutateText(Random random, String text) {
    int start = random.nextInt(text.length() + 1);
    int end =
        random.nextInt(6) == 0 ? text.length() : Math.min(text.length(), start + random.nextInt(3));
    return text.substring(0, start) + createText(random, 2) + text.substring(end);
  }
}
