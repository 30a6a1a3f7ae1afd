package io.chainfs.config;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The immutable declaration of one configuration key: its type, default and accepted values.
 *
 * @param <T> the type of the parsed value
 */
public final class Setting<T> {
  private static final List<Map.Entry<Pattern, String>> INVALID_PATH_PATTERNS =
      List.of(
          Map.entry(
              Pattern.compile("^\\[\\w+]"),
              "a storage type such as [DISK] is not supported; expected a plain path"),
          Map.entry(
              Pattern.compile("^\\p{Alpha}\\w*:/"),
              "a URI is not supported; expected a plain path"),
          Map.entry(
              Pattern.compile("\\$\\{|(^|/)\\$[\\w(]"),
              "variables are not expanded; expected a plain path"),
          Map.entry(
              Pattern.compile("^[\"']|[\"']$"), "quotes are not removed; expected a plain path"),
          Map.entry(Pattern.compile("\\s#"), "a comment must have a line of its own"),
          Map.entry(
              Pattern.compile("\\{|\\*"),
              "wildcards and braces are not expanded; expected each path in full"),
          Map.entry(Pattern.compile("[;:\\s]\\.{0,2}/|;$"), "only a comma separates paths"));

  private final String key;
  private final String defaultText;
  private final String description;
  private final String acceptedValues;
  private final Function<String, T> parser;
  private final @Nullable Comparator<T> comparator;
  private final T defaultValue;
  private final boolean reloadable;

  private Setting(
      String key,
      String defaultText,
      String description,
      String acceptedValues,
      Function<String, T> parser,
      @Nullable Comparator<T> comparator) {
    this(key, defaultText, description, acceptedValues, parser, comparator, false);
  }

  private Setting(
      String key,
      String defaultText,
      String description,
      String acceptedValues,
      Function<String, T> parser,
      @Nullable Comparator<T> comparator,
      boolean reloadable) {
    this.reloadable = reloadable;
    this.key = key;
    this.defaultText = defaultText;
    this.description = description;
    this.acceptedValues = acceptedValues;
    this.parser = parser;
    this.comparator = comparator;
    this.defaultValue = parse(defaultText);
  }

  /** Declares a byte count, written with a unit: {@code 8MiB}. */
  public static Setting<Long> ofSize(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, "size", Units::parseSize, Long::compare);
  }

  /** Declares a duration, written with a unit: {@code 500ms}. */
  public static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(
        key, defaultText, description, "duration", Units::parseDuration, Duration::compareTo);
  }

  /** Declares a duration after which data is deleted. */
  public static Setting<Duration> ofRetention(String key, String defaultText, String description) {
    return new Setting<>(
        key, defaultText, description, "duration", Units::parseRetention, Duration::compareTo);
  }

  public static Setting<Integer> ofInt(String key, String defaultText, String description) {
    return new Setting<>(
        key, defaultText, description, "integer", Setting::parseInteger, Integer::compare);
  }

  public static Setting<Boolean> ofBoolean(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, "true, false", Setting::parseBoolean, null);
  }

  public static Setting<String> ofString(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, "text", Function.identity(), null);
  }

  /** Declares a comma-separated list. Elements are stripped, and empty elements are dropped. */
  public static Setting<List<String>> ofList(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, "list", Setting::parseList, null);
  }

  /** Declares a local path. */
  public static Setting<String> ofPath(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, "path", Setting::parseConfiguredPath, null);
  }

  /** Declares a comma-separated list of local paths. */
  public static Setting<List<String>> ofPathList(
      String key, String defaultText, String description) {
    return new Setting<>(
        key,
        defaultText,
        description,
        "list of paths",
        text -> parseList(text).stream().map(Setting::parseConfiguredPath).toList(),
        null);
  }

  /** Each refused form is a valid path, which a server would create on the root file system. */
  private static String parseConfiguredPath(String text) {
    for (Map.Entry<Pattern, String> invalidPattern : INVALID_PATH_PATTERNS) {
      if (invalidPattern.getKey().matcher(text).find()) {
        throw new IllegalArgumentException(invalidPattern.getValue());
      }
    }
    return parsePath(text);
  }

  /** Refuses a leading tilde, which would name a directory below the working directory. */
  public static String parsePath(String text) {
    if (text.equals("~") || text.matches("~[\\w.-]*/.*")) {
      throw new IllegalArgumentException("~ is not expanded; expected an absolute path, or ./~");
    }
    return text;
  }

  /** Declares one of the lowercase {@code choices}. Values are case-insensitive. */
  public static Setting<String> ofChoice(
      String key, String defaultText, String description, List<String> choices) {
    String acceptedValues = String.join(", ", choices);
    Function<String, String> parser =
        text -> {
          String choice = text.toLowerCase(Locale.ROOT);
          if (!choices.contains(choice)) {
            throw new IllegalArgumentException("expected one of " + acceptedValues);
          }
          return choice;
        };
    return new Setting<>(key, defaultText, description, acceptedValues, parser, null);
  }

  /** Returns a copy of this size, duration or integer setting with inclusive bounds. */
  public Setting<T> withRange(String minimumText, String maximumText) {
    Comparator<T> order = Objects.requireNonNull(comparator, () -> key + " has no order");
    T minimum = parse(minimumText);
    T maximum = parse(maximumText);
    String range = minimumText + " to " + maximumText;
    Function<String, T> boundedParser =
        text -> {
          T value = parser.apply(text);
          if (order.compare(value, minimum) < 0 || order.compare(value, maximum) > 0) {
            throw new IllegalArgumentException("expected a value from " + range);
          }
          return value;
        };
    return new Setting<>(key, defaultText, description, range, boundedParser, order, reloadable);
  }

  /** Returns a copy that may change while a server runs, so its readers must not keep the value. */
  public Setting<T> asReloadable() {
    return new Setting<>(
        key, defaultText, description + " Reloadable.", acceptedValues, parser, comparator, true);
  }

  boolean isReloadable() {
    return reloadable;
  }

  public String key() {
    return key;
  }

  /** Returns the default as it is written in a configuration file. */
  public String defaultText() {
    return defaultText;
  }

  public T defaultValue() {
    return defaultValue;
  }

  public String description() {
    return description;
  }

  /** Returns the type, range or choices, for documentation. */
  public String acceptedValues() {
    return acceptedValues;
  }

  /**
   * Converts {@code text} to a value of this setting.
   *
   * @throws ConfigurationException naming the key, the text and the accepted values
   */
  public T parse(String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "invalid value '%s' for %s: %s".formatted(text, key, e.getMessage()), e);
    }
  }

  @Override
  public String toString() {
    return key;
  }

  private static Integer parseInteger(String text) {
    try {
      return Integer.valueOf(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected a 32-bit integer", e);
    }
  }

  private static Boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static List<String> parseList(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .toList();
  }
}
