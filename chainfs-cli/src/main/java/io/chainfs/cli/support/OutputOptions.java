package io.chainfs.cli.support;

import com.fasterxml.jackson.core.JsonGenerator;
import io.chainfs.config.TerminalText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the printing of a report in the selected format. */
public final class OutputOptions {
  /** Produces the entries of a report that may be too large for memory. */
  public interface EntrySource<T> {
    /** Passes each entry to {@code consumer} and returns the report's other JSON properties. */
    Map<String, Object> produceEntries(IoConsumer<T> consumer) throws IOException;
  }

  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  private @Nullable String firstError;
  private long errorCount;
  private boolean printed;

  public void printReport(Object report, Consumer<PrintWriter> textPrinter) throws IOException {
    if (json) {
      getWriter().println(Json.format(report));
      printed = true;
    } else {
      textPrinter.accept(getWriter());
    }
  }

  /**
   * Prints one line per entry, or one JSON object with the entries under {@code arrayName}. If
   * errors have made the entries incomplete, the object also has {@code error} and {@code
   * error_count}.
   */
  public <T> void printEntries(
      String arrayName, Function<T, String> lineFormatter, EntrySource<T> source)
      throws IOException {
    if (!json) {
      source.produceEntries(entry -> printTextLine(lineFormatter.apply(entry)));
      return;
    }
    JsonGenerator generator = Json.createGenerator(getWriter());
    generator.writeStartObject();
    generator.writeArrayFieldStart(arrayName);
    Map<String, Object> properties;
    try {
      properties = source.produceEntries(generator::writeObject);
    } catch (IOException | RuntimeException e) {
      recordError(ErrorReporter.describeError(e));
      finishObject(generator, Map.of());
      throw e;
    }
    finishObject(generator, properties);
  }

  /** Like {@link #printEntries}, but text is not escaped, and NUL replaces the line break. */
  public <T> void printNulTerminatedEntries(
      String arrayName, Function<T, String> formatter, EntrySource<T> source) throws IOException {
    if (json) {
      printEntries(arrayName, formatter, source);
    } else {
      source.produceEntries(entry -> getWriter().print(formatter.apply(entry) + '\0'));
    }
  }

  /** Prints {@code line} unless the format is JSON. */
  public void printTextLine(String line) {
    if (!json) {
      getWriter().println(TerminalText.escape(line));
    }
  }

  synchronized void recordError(String message) {
    if (errorCount++ == 0) {
      firstError = message;
    }
  }

  boolean hasPrintedObject() {
    return printed;
  }

  private synchronized void finishObject(JsonGenerator generator, Map<String, Object> properties)
      throws IOException {
    generator.writeEndArray();
    for (Map.Entry<String, Object> property : new TreeMap<>(properties).entrySet()) {
      generator.writeObjectField(property.getKey(), property.getValue());
    }
    if (firstError != null) {
      generator.writeStringField("error", firstError);
      generator.writeNumberField("error_count", errorCount);
    }
    generator.writeEndObject();
    generator.close();
    getWriter().println();
    printed = true;
  }

  private PrintWriter getWriter() {
    return spec.commandLine().getOut();
  }
}
