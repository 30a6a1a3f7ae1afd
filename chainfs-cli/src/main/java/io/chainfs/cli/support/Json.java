package io.chainfs.cli.support;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;

/** Converts records to and from JSON with snake_case property names. */
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
          .addModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addSerializer(long.class, new LongSerializer())
                  .addSerializer(Long.class, new LongSerializer())
                  .addSerializer(Message.class, new MessageSerializer()))
          .build();

  private Json() {}

  public static String format(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(file.toFile(), type);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is malformed: " + e.getOriginalMessage(), e);
    }
  }

  static JsonGenerator createGenerator(Writer output) throws IOException {
    return MAPPER.createGenerator(output);
  }
}
