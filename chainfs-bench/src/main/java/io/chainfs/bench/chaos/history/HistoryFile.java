package io.chainfs.bench.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A saved history: gzip over a version line and one JSON line per entry. Not thread-safe. */
public final class HistoryFile implements Closeable {
  private static final String VERSION_LINE = "{\"historyFormatVersion\":1}";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  static {
    MAPPER.registerSubtypes(
        Stream.of(Event.class.getClasses()).filter(Class::isRecord).toArray(Class<?>[]::new));
  }

  private final BufferedWriter writer;

  /** Creates {@code file}, which must not exist. */
  public HistoryFile(Path file) throws IOException {
    OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    writer =
        new BufferedWriter(new OutputStreamWriter(new GZIPOutputStream(output, 1 << 16), UTF_8));
    writer.write(VERSION_LINE + "\n");
  }

  /** Passes each entry to {@code consumer}. A truncated file ends at its last complete entry. */
  public static void readEntries(Path file, Consumer<HistoryEntry> consumer) throws IOException {
    long lineNumber = 1;
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(new InputStreamReader(new GZIPInputStream(input), UTF_8))) {
      if (!VERSION_LINE.equals(reader.readLine())) {
        throw new IOException(file + " does not start with " + VERSION_LINE);
      }
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        consumer.accept(MAPPER.readValue(line, HistoryEntry.class));
      }
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IOException(
          "invalid entry in line %d of %s: %s".formatted(lineNumber, file, e.getMessage()), e);
    } catch (EOFException truncated) {
      // The checker reports the missing final event.
    }
  }

  public void appendEntry(HistoryEntry entry) throws IOException {
    writer.write(MAPPER.writeValueAsString(entry));
    writer.write('\n');
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
