package io.chainfs.cli.support;

import java.io.IOException;

/** A consumer that performs I/O. */
public interface IoConsumer<T> {
  void accept(T value) throws IOException;
}
