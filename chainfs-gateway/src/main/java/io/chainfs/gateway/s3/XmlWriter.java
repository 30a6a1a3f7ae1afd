package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Builds a response document. Element names are constants, and all other text is escaped. */
final class XmlWriter {
  static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final StringBuilder text = new StringBuilder(DECLARATION);
  private final Deque<String> openElements = new ArrayDeque<>();

  XmlWriter(String rootName) {
    // botocore does not recognize an error in a namespace.
    text.append('<')
        .append(rootName)
        .append(
            rootName.equals("Error") ? ">" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    openElements.push(rootName);
  }

  XmlWriter openElement(String name) {
    text.append('<').append(name).append('>');
    openElements.push(name);
    return this;
  }

  XmlWriter closeElement() {
    text.append("</").append(openElements.pop()).append('>');
    return this;
  }

  /** Adds nothing for null. As S3 does, it writes a control character as a reference. */
  XmlWriter addElement(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    openElement(name);
    String content = value.toString();
    for (int index = 0; index < content.length(); index++) {
      char character = content.charAt(index);
      switch (character) {
        case '&' -> text.append("&amp;");
        case '<' -> text.append("&lt;");
        case '>' -> text.append("&gt;");
        case '"' -> text.append("&quot;");
        default -> {
          if (character < ' ' || character >= 0xfffe) {
            text.append("&#").append((int) character).append(';');
          } else {
            text.append(character);
          }
        }
      }
    }
    return closeElement();
  }

  XmlWriter addTime(String name, long timeMillis) {
    return addElement(
        name, TIME_FORMAT.format(Instant.ofEpochMilli(ObjectTimes.clampTime(timeMillis))));
  }

  XmlWriter addEtag(FileInfo file) {
    return addElement("ETag", '"' + ObjectKeys.getEtag(file, file.getSealedLength()) + '"');
  }

  XmlWriter addChecksum(ObjectAttributes.Header checksum) {
    ChecksumAlgorithm.findByHeader(checksum.getName())
        .ifPresent(algorithm -> addElement(algorithm.getElementName(), checksum.getValue()));
    return this;
  }

  XmlWriter addUser(String name, String user) {
    return openElement(name).addElement("ID", user).addElement("DisplayName", user).closeElement();
  }

  int getLength() {
    return text.length();
  }

  byte[] finishDocument() {
    while (!openElements.isEmpty()) {
      closeElement();
    }
    return text.toString().getBytes(UTF_8);
  }
}
