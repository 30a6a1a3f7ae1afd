package io.chainfs.metadata.status;

import io.chainfs.config.TerminalText;
import java.util.List;

/** Builds an HTML document in which every value is escaped. */
final class HtmlWriter {
  /** A table cell. */
  record Link(String text, String url) {}

  /** The value of a form field, which must be submitted again unchanged. */
  record Input(String text) {}

  private final StringBuilder html = new StringBuilder();

  /** Appends trusted markup, with each {@code {}} replaced by the next value as text. */
  void appendMarkup(String template, Object... values) {
    int offset = 0;
    for (Object value : values) {
      int placeholderIndex = template.indexOf("{}", offset);
      html.append(template, offset, placeholderIndex);
      appendText(
          value instanceof Input input ? input.text() : TerminalText.escape(value.toString()));
      offset = placeholderIndex + 2;
    }
    html.append(template, offset, template.length());
  }

  void appendTable(String title, List<String> headings, List<List<Object>> rows) {
    appendMarkup("<h2>{}</h2>", title);
    appendTable(headings, rows);
  }

  void appendTable(List<String> headings, List<List<Object>> rows) {
    if (rows.isEmpty()) {
      appendMarkup("<p class=\"muted\">None.</p>");
      return;
    }
    appendMarkup("<table><tr class=\"headings\">");
    headings.forEach(heading -> appendMarkup("<th>{}</th>", heading));
    for (List<Object> row : rows) {
      appendMarkup("</tr>\n<tr>");
      for (int index = 0; index < row.size(); index++) {
        appendMarkup("<td data-heading=\"{}\">", headings.get(index));
        if (row.get(index) instanceof Link link) {
          appendMarkup("<a href=\"{}\">{}</a></td>", link.url(), link.text());
        } else {
          appendMarkup("{}</td>", row.get(index));
        }
      }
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
