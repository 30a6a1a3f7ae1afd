package io.chainfs.cli.support;

import io.chainfs.config.TerminalText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Left-aligned columns of escaped text. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  /** Creates a table with a header row, or without one if there are no {@code headings}. */
  public Table(String... headings) {
    if (headings.length > 0) {
      rows.add(List.of(headings));
    }
  }

  public Table addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> TerminalText.escape(cell.toString())).toList());
    return this;
  }

  public void print(PrintWriter output) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        line.append(cell).append(" ".repeat(widths[column] - cell.length() + 2));
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
