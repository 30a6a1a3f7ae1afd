package io.chainfs.cli.support;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Locale;

/**
 * Writes all fields of a protobuf message. Unlike protobuf's JSON mapping, it writes 64-bit sizes
 * and counts as numbers.
 */
public final class MessageSerializer extends JsonSerializer<Message> {
  @Override
  public void serialize(Message message, JsonGenerator generator, SerializerProvider provider)
      throws IOException {
    generator.writeStartObject();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      Object value = message.getField(field);
      if (value instanceof EnumValueDescriptor constant) {
        value = formatEnumName(constant.getName());
      } else if (field.getName().endsWith("storage_id")) {
        // A random 63-bit number would lose precision in parsers that use doubles.
        value = value.toString();
      }
      provider.defaultSerializeField(field.getName(), value, generator);
    }
    generator.writeEndObject();
  }

  /** Converts a name such as {@code NODE_HEALTHY} to {@code healthy}. */
  public static String formatEnumName(String name) {
    return name.replaceFirst("^NODE_", "").toLowerCase(Locale.ROOT);
  }
}
