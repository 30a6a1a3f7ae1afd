package io.chainfs.metadata.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/**
 * One event of the audit log. It is immutable, so the logger's thread can format it.
 *
 * @param logIndex 0 unless the event is an applied command
 */
record AuditRecord(
    long timeMillis,
    long logIndex,
    String user,
    String address,
    String operation,
    String result,
    Message arguments) {
  static final String SUCCESS = "OK";

  private static final JsonFactory JSON = new JsonFactory();

  @Override
  public String toString() {
    StringWriter line = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(line)) {
      generator.writeStartObject();
      generator.writeStringField("time", Instant.ofEpochMilli(timeMillis).toString());
      if (logIndex != 0) {
        generator.writeNumberField("log_index", logIndex);
      }
      generator.writeStringField("user", user);
      generator.writeStringField("address", address);
      generator.writeStringField("operation", operation);
      generator.writeStringField("result", result);
      writeFields(generator, arguments);
      generator.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString();
  }

  /** Omits the call ID, and binary fields such as tokens. */
  private static void writeFields(JsonGenerator generator, Message message) throws IOException {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if ((!field.hasPresence() || message.hasField(field))
          && field.getType() != FieldDescriptor.Type.BYTES
          && !field.getName().equals("call")) {
        // A second "user" would hide the caller from a JSON parser.
        generator.writeFieldName(field.getName().equals("user") ? "target_user" : field.getName());
        writeValue(generator, message.getField(field));
      }
    }
  }

  /** Cuts values at the size of the largest valid ones. */
  private static void writeValue(JsonGenerator generator, Object value) throws IOException {
    if (value instanceof List<?> elements) {
      generator.writeStartArray();
      for (Object element :
          elements.subList(0, Math.min(elements.size(), Limits.MAX_CONCAT_SOURCES))) {
        writeValue(generator, element);
      }
      generator.writeEndArray();
    } else if (value instanceof Message message) {
      generator.writeStartObject();
      writeFields(generator, message);
      generator.writeEndObject();
    } else if (value instanceof Number || value instanceof Boolean) {
      generator.writeObject(value);
    } else {
      String text = value.toString();
      generator.writeString(text.substring(0, Math.min(text.length(), Limits.MAX_PATH_BYTES)));
    }
  }
}
