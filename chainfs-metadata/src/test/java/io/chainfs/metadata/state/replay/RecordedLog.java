package io.chainfs.metadata.state.replay;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.metadata.message.LogEntry;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Log entries that a release applied to {@code initialRows}, with the digest after each. */
record RecordedLog(String name, long initialIndex, List<Mutation> initialRows, List<Step> steps) {
  record Step(LogEntry entry, long digest) {}

  InMemoryKeyValueStore createInitialStore() {
    InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    store.write(initialRows, initialIndex);
    return store;
  }

  static void writeLogs(Path file, List<RecordedLog> logs) throws IOException {
    try (var output = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
      output.writeInt(logs.size());
      for (RecordedLog log : logs) {
        output.writeUTF(log.name);
        output.writeLong(log.initialIndex);
        output.writeInt(log.initialRows.size());
        for (Mutation row : log.initialRows) {
          writeBytes(output, row.key());
          writeBytes(output, row.value());
        }
        output.writeInt(log.steps.size());
        for (Step step : log.steps) {
          step.entry.writeDelimitedTo(output);
          output.writeLong(step.digest);
        }
      }
    }
  }

  static List<RecordedLog> readLogs(Path file) throws IOException {
    List<RecordedLog> logs = new ArrayList<>();
    try (var input = new DataInputStream(new GZIPInputStream(Files.newInputStream(file)))) {
      for (int logCount = input.readInt(); logCount > 0; logCount--) {
        var log =
            new RecordedLog(
                input.readUTF(), input.readLong(), new ArrayList<>(), new ArrayList<>());
        for (int rowCount = input.readInt(); rowCount > 0; rowCount--) {
          log.initialRows.add(new Mutation(readBytes(input), readBytes(input)));
        }
        for (int stepCount = input.readInt(); stepCount > 0; stepCount--) {
          log.steps.add(new Step(LogEntry.parseDelimitedFrom(input), input.readLong()));
        }
        logs.add(log);
      }
    }
    return logs;
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }

  @Override
  public String toString() {
    return name;
  }
}
