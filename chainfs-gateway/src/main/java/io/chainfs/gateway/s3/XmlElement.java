package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.MissingResourceException;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of a request document, without namespaces and attributes. */
record XmlElement(String name, String text, List<XmlElement> children) {
  private static final int MAX_DEPTH = 4;

  /** Limits the tree to a small multiple of its document's size. */
  private static final int MIN_BYTES_PER_ELEMENT = 12;

  /** Refuses a DTD, and thus every entity that XML does not predefine. */
  static XmlElement parse(byte[] document, String rootName) throws S3Exception {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(document)).toString();
      if (text.chars().filter(character -> character == '<').count()
          > 16 + 2L * document.length / MIN_BYTES_PER_ELEMENT) {
        throw new XMLStreamException("too many elements");
      }
      XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(text));
      reader.nextTag();
      XmlElement root = readElement(reader, 1);
      while (reader.hasNext()) {
        reader.next();
      }
      if (!root.name.equals(rootName)) {
        throw new XMLStreamException("expected the element " + rootName);
      }
      return root;
    } catch (XMLStreamException | CharacterCodingException | MissingResourceException e) {
      throw S3Error.MALFORMED_XML.createException("invalid XML: " + e.getMessage());
    }
  }

  Optional<String> findText(String childName) {
    return children.stream()
        .filter(child -> child.name.equals(childName))
        .map(XmlElement::text)
        .findFirst();
  }

  String requireText(String childName) throws S3Exception {
    return findText(childName)
        .orElseThrow(() -> S3Error.MALFORMED_XML.createException(name + " has no " + childName));
  }

  /** Refuses a child that would be ignored: an unknown one, or a repeated one with text. */
  void checkChildren(Set<String> supportedNames) throws S3Exception {
    Set<String> textNames = new HashSet<>();
    for (XmlElement child : children) {
      if (!supportedNames.contains(child.name)) {
        throw S3Error.NOT_IMPLEMENTED.createException(child.name + " is not supported in " + name);
      }
      if (child.children.isEmpty() && !textNames.add(child.name)) {
        throw S3Error.MALFORMED_XML.createException(child.name + " is repeated in " + name);
      }
    }
  }

  private static XmlElement readElement(XMLStreamReader reader, int depth)
      throws XMLStreamException {
    if (depth > MAX_DEPTH) {
      throw new XMLStreamException("elements are nested deeper than " + MAX_DEPTH);
    }
    String name = reader.getLocalName();
    StringBuilder text = new StringBuilder();
    List<XmlElement> children = new ArrayList<>();
    for (int event = reader.next();
        event != XMLStreamConstants.END_ELEMENT;
        event = reader.next()) {
      if (event == XMLStreamConstants.START_ELEMENT) {
        children.add(readElement(reader, depth + 1));
      } else if (event == XMLStreamConstants.CHARACTERS || event == XMLStreamConstants.CDATA) {
        text.append(reader.getText());
      }
    }
    // Markup within a key must not select the key without it.
    return new XmlElement(name, children.isEmpty() ? text.toString() : "", List.copyOf(children));
  }
}
