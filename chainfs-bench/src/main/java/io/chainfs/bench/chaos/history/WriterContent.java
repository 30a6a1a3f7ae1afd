package io.chainfs.bench.chaos.history;

import io.chainfs.bench.support.Content;

/** Defines the bytes of each writer, so that a history does not have to contain them. */
public final class WriterContent {
  private WriterContent() {}

  public static Content create(String path, long writerId) {
    return new Content(path + "#" + writerId);
  }
}
