package io.chainfs.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Configuration values, read through their {@link Setting} declarations. Thread-safe. Only {@link
 * #reloadValue} changes one.
 */
public final class Settings {

  /** Ignored keys of 0.2.0, whose launcher has stored them in its clusters' directories. */
  private static final Set<String> REMOVED_KEYS =
      Set.of("client.write.log.block.size", "rebuild.budget", "storage.bulk.disk.percent");

  private final SortedMap<String, String> values;

  private final @Nullable Source source;

  /** Takes precedence over {@link #values}, and is shared with derived instances. */
  private final Map<String, String> reloadedValues;

  private record Source(Path file, Map<String, String> overrides) {}

  private Settings(
      SortedMap<String, String> values,
      @Nullable Source source,
      Map<String, String> reloadedValues) {
    this.source = source;
    this.reloadedValues = reloadedValues;
    this.values = Collections.unmodifiableSortedMap(values);
  }

  public static Settings empty() {
    return new Settings(new TreeMap<>(), null, new ConcurrentHashMap<>());
  }

  public static Settings of(Map<String, String> values) {
    return empty().withOverrides(values);
  }

  /**
   * Reads the UTF-8 properties file {@code file} and applies {@code overrides}.
   *
   * @throws ConfigurationException if the file is malformed or assigns two values to one key
   */
  public static Settings load(Path file, Map<String, String> overrides) throws IOException {
    return new Settings(
        of(PropertiesFile.read(file)).withOverrides(overrides).values,
        new Source(file, Map.copyOf(overrides)),
        new ConcurrentHashMap<>());
  }

  /** Repeats the {@link #load} call that created this instance, if there was one. */
  public Settings readSource() throws IOException {
    return source == null ? this : load(source.file(), source.overrides());
  }

  /**
   * Takes the value of {@code setting} from {@code current}. Returns false if that needs a restart.
   */
  public boolean reloadValue(Setting<?> setting, Settings current) {
    if (setting.isReloadable()) {
      reloadedValues.put(
          setting.key(), current.values.getOrDefault(setting.key(), setting.defaultText()));
    }
    return setting.isReloadable();
  }

  /** Writes the explicit values to {@code file} in the format that {@link #load} reads. */
  public void store(Path file) throws IOException {
    PropertiesFile.write(file, values);
  }

  /** Returns a copy in which {@code overrides} replace existing values. */
  public Settings withOverrides(Map<String, String> overrides) {
    SortedMap<String, String> merged = new TreeMap<>(values);
    overrides.forEach((key, value) -> merged.put(key.strip(), value.strip()));
    return new Settings(merged, source, reloadedValues);
  }

  /**
   * Returns the configured value or the default. Each call parses the text, so callers on a hot
   * path keep the result.
   *
   * @throws ConfigurationException if the configured value is invalid
   */
  public <T> T get(Setting<T> setting) {
    String text = reloadedValues.getOrDefault(setting.key(), values.get(setting.key()));
    return text == null ? setting.defaultValue() : setting.parse(text);
  }

  /** Returns whether {@code setting} has an explicit value. */
  public boolean contains(Setting<?> setting) {
    return values.containsKey(setting.key());
  }

  /** Returns the explicit values, sorted by key. */
  public SortedMap<String, String> asMap() {
    return values;
  }

  /**
   * Checks every explicit value against {@code declaredSettings}.
   *
   * @throws ConfigurationException for the first unknown key or invalid value
   */
  public void validate(Collection<? extends Setting<?>> declaredSettings) {
    List<String> declaredKeys =
        declaredSettings.stream().map(Setting::key).distinct().sorted().toList();
    for (String key : values.keySet()) {
      if (!declaredKeys.contains(key) && !REMOVED_KEYS.contains(key)) {
        throw new ConfigurationException(
            "unknown configuration key '%s'; %s".formatted(key, suggestKeys(key, declaredKeys)));
      }
    }
    declaredSettings.forEach(this::get);
  }

  /** Lists the declared keys that share the longest dot-separated prefix with {@code key}. */
  private static String suggestKeys(String key, List<String> declaredKeys) {
    for (int end = key.lastIndexOf('.'); end > 0; end = key.lastIndexOf('.', end - 1)) {
      String prefix = key.substring(0, end + 1);
      List<String> candidates =
          declaredKeys.stream().filter(candidate -> candidate.startsWith(prefix)).toList();
      if (!candidates.isEmpty()) {
        return "accepted " + prefix + "* keys: " + String.join(", ", candidates);
      }
    }
    return "accepted keys: " + String.join(", ", declaredKeys);
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
