package io.chainfs.cli.support;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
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

  public void printReport(Object report, Consumer<PrintWriter> textPrinter) throws IOException {
    if (json) {
      getWriter().println(Json.format(report));
    } else {
      textPrinter.accept(getWriter());
    }
  }

  /** Prints one line per entry, or one JSON object with the entries under {@code arrayName}. */
  public <T> void printEntries(
      String arrayName, Function<T, String> lineFormatter, EntrySource<T> source)
      throws IOException {
    if (!json) {
      source.produceEntries(entry -> printTextLine(lineFormatter.apply(entry)));
      return;
    }
    // Not closed on failure, so that an error before the first entry prints nothing.
    JsonGenerator generator = Json.createGenerator(getWriter());
    generator.writeStartObject();
    generator.writeArrayFieldStart(arrayName);
    Map<String, Object> properties = new TreeMap<>(source.produceEntries(generator::writeObject));
    generator.writeEndArray();
    for (Map.Entry<String, Object> property : properties.entrySet()) {
      generator.writeObjectField(property.getKey(), property.getValue());
    }
    generator.writeEndObject();
    generator.close();
    getWriter().println();
  }

  /** Prints {@code line} unless the format is JSON. */
  public void printTextLine(String line) {
    if (!json) {
      getWriter().println(TerminalText.escape(line));
    }
  }

  private PrintWriter getWriter() {
    return spec.commandLine().getOut();
  }
}
