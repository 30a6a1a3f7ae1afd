package io.chainfs.metadata.state.replay;

import com.google.protobuf.TextFormat;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.state.MetadataState;
import java.util.Locale;

/** A state machine to which a workload applies its commands. */
interface CommandLog {
  CommandResult applyCommand(Command command);

  MetadataState getState();

  KeyValueStore getStore();

  /** Parses protobuf's text format. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static Command parseCommand(String format, Object... values) {
    try {
      return TextFormat.parse(String.format(Locale.ROOT, format, values), Command.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(format, e);
    }
  }
}
