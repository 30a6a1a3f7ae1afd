package io.chainfs.cli.support;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;

/**
 * Writes a block ID as a string if a parser that uses doubles would round it. Only a restore by
 * release 0.5.0 or later creates such IDs, so every value that earlier releases wrote keeps its
 * type.
 */
final class LongSerializer extends JsonSerializer<Long> {
  private static final long MAX_EXACT_INTEGER = (1L << 53) - 1;

  @Override
  public void serialize(Long value, JsonGenerator generator, SerializerProvider provider)
      throws IOException {
    if (value > MAX_EXACT_INTEGER
        && "block_id".equals(generator.getOutputContext().getCurrentName())) {
      generator.writeString(value.toString());
    } else {
      generator.writeNumber(value);
    }
  }
}
