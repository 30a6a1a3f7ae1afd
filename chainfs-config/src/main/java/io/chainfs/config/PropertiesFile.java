package io.chainfs.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes UTF-8 files in the syntax of {@link Properties}. */
final class PropertiesFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern TRAILING_COMMENT = Pattern.compile("(^|\\s)#");

  private PropertiesFile() {}

  static Map<String, String> read(Path file) throws IOException {
    Properties properties = new StrictProperties();
    try {
      properties.load(new StringReader(readText(file).replaceFirst("^\uFEFF", "")));
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + ": the file is not UTF-8 text", e);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
    Map<String, String> values = new TreeMap<>();
    properties.forEach((key, value) -> values.put(key.toString(), value.toString()));
    return values;
  }

  static void write(Path file, Map<String, String> values) throws IOException {
    Properties properties = new Properties();
    values.forEach(properties::setProperty);
    StringWriter text = new StringWriter();
    properties.store(text, null);
    Files.write(
        file, text.toString().lines().filter(line -> !line.startsWith("#")).sorted().toList());
  }

  private static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException("expected a properties file, found a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "the file exceeds the limit of " + Units.formatSize(MAX_FILE_BYTES));
      }
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
    }
  }

  /** Refuses the likely mistakes that {@link Properties} accepts silently. */
  private static final class StrictProperties extends Properties {
    private static final long serialVersionUID = 1;

    @Override
    public synchronized @Nullable Object put(Object key, Object value) {
      String text = value.toString().strip();
      if (TRAILING_COMMENT.matcher(text).find()) {
        throw new IllegalArgumentException(
            "the value '%s' of %s contains a comment, which needs its own line"
                .formatted(text, key));
      }
      if (text.startsWith("\"") || text.startsWith("'")) {
        throw new IllegalArgumentException(
            "the value %s of %s must be written without quotes".formatted(text, key));
      }
      Object previous = super.put(key, text);
      if (previous != null && !previous.equals(text)) {
        throw new IllegalArgumentException(
            "%s is set twice, to '%s' and to '%s'".formatted(key, previous, text));
      }
      return previous;
    }
  }
}
