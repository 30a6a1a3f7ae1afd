package io.chainfs.bench.backend;

import java.io.IOException;
import java.util.List;

/** A storage system under test. Thread-safe. */
public interface Backend {
  /** Creates a client with its own identity and connections. */
  BackendClient connect() throws IOException;

  /** Returns the pipeline recoveries of all clients so far, if the system reports them. */
  default List<RecoveryEvent> listRecoveries() {
    return List.of();
  }
}
