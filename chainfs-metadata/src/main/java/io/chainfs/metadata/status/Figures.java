package io.chainfs.metadata.status;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The number formats of the status page. */
final class Figures {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss 'UTC'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private Figures() {}

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String formatRate(double perSecond) {
    return String.format(Locale.ROOT, perSecond < 10 ? "%.1f/s" : "%,.0f/s", perSecond);
  }

  static String formatLatency(long micros) {
    return micros == 0
        ? "-"
        : String.format(Locale.ROOT, micros < 10_000 ? "%.2f ms" : "%,.0f ms", micros / 1e3);
  }

  static String formatTime(long timeMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
  }
}
