package io.chainfs.bench.chaos.workload;

import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;

/** Streams files, with occasional flushes that mix unlogged and logged appends. */
final class BulkWriter {
  private static final double FLUSH_PROBABILITY = 0.03;
  private static final double CRASH_PROBABILITY = 0.3;

  private final FilePool files;
  private final RecordingClient client;
  private final long maxFileBytes;
  private final byte[] buffer = new byte[1 << 20];

  BulkWriter(FilePool files, RecordingClient client, long maxFileBytes) {
    this.files = files;
    this.client = client;
    this.maxFileBytes = maxFileBytes;
  }

  void writeFile() throws InterruptedException {
    Random random = ThreadLocalRandom.current();
    RecordingWriter writer = files.createFile(client, "bulk");
    long fileBytes = random.nextLong(maxFileBytes + 1);
    while (writer.getLength() < fileBytes && !writer.hasFailed()) {
      writer.writeBytes(
          buffer,
          (int) Math.min(1L + random.nextInt(buffer.length), fileBytes - writer.getLength()));
      if (random.nextDouble() < FLUSH_PROBABILITY) {
        writer.flushAsync().join();
        client.readStatus(writer.getPath());
      }
    }
    if (random.nextDouble() < CRASH_PROBABILITY) {
      // Several blocks are usually open and incomplete at this point.
      writer.abandonFile();
      files.recoverFile(client, writer);
    } else {
      files.closeFile(client, writer);
    }
  }
}
