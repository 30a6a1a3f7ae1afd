package io.chainfs.bench.support;

import io.chainfs.config.Units;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsing and validation of option values. */
public final class OptionValues {
  /** Adapts a parser that throws {@link IllegalArgumentException} to picocli. */
  public abstract static class Converter<T> implements ITypeConverter<T> {
    private final Function<String, T> parser;

    protected Converter(Function<String, T> parser) {
      this.parser = parser;
    }

    @Override
    public final T convert(String text) {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException error) {
        throw new TypeConversionException(error.getMessage());
      }
    }
  }

  /** Parses a size such as {@code 8MiB}. */
  public static final class SizeConverter extends Converter<Long> {
    public SizeConverter() {
      super(Units::parseSize);
    }
  }

  /** Parses a duration such as {@code 500ms}. */
  public static final class DurationConverter extends Converter<Duration> {
    public DurationConverter() {
      super(Units::parseDuration);
    }
  }

  private OptionValues() {}

  /** Returns the spelling of {@code value} on the command line. */
  public static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static <E extends Enum<E>> E parseEnum(String text, E[] values) {
    for (E value : values) {
      if (formatEnum(value).equalsIgnoreCase(text)) {
        return value;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not one of %s"
            .formatted(text, Arrays.stream(values).map(OptionValues::formatEnum).toList()));
  }

  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  public static void checkRange(String option, long value, long minimum, long maximum) {
    checkArgument(
        value >= minimum && value <= maximum,
        "%s=%d is outside the range [%d, %d]".formatted(option, value, minimum, maximum));
  }

  public static void checkPositive(String option, Duration value) {
    checkArgument(value.compareTo(Duration.ZERO) > 0, option + " must be greater than 0");
  }
}
