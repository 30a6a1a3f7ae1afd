package io.chainfs.metadata.leader.admin;

import java.util.List;

/** Builds an HTML document in which every value is escaped. */
final class HtmlWriter {
  private final StringBuilder html = new StringBuilder();

  /** Appends trusted markup, with each {@code {}} replaced by the next value as text. */
  void appendMarkup(String template, Object... values) {
    int offset = 0;
    for (Object value : values) {
      int placeholderIndex = template.indexOf("{}", offset);
      html.append(template, offset, placeholderIndex);
      appendText(value.toString());
      offset = placeholderIndex + 2;
    }
    html.append(template, offset, template.length());
  }

  void appendTable(String title, List<String> headings, List<List<Object>> rows) {
    appendMarkup("<h2>{}</h2>", title);
    if (rows.isEmpty()) {
      appendMarkup("<p class=\"muted\">None.</p>");
      return;
    }
    appendMarkup("<table><tr>");
    headings.forEach(heading -> appendMarkup("<th>{}</th>", heading));
    for (List<Object> row : rows) {
      appendMarkup("</tr>\n<tr>");
      row.forEach(cell -> appendMarkup("<td>{}</td>", cell));
    }
    appendMarkup("</tr></table>\n");
  }

  private void appendText(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '&' -> html.append("&amp;");
        case '<' -> html.append("&lt;");
        case '>' -> html.append("&gt;");
        case '"' -> html.append("&quot;");
        case '\'' -> html.append("&#39;");
        default -> html.append(character);
      }
    }
  }

  @Override
  public String toString() {
    return html.toString();
  }
}
