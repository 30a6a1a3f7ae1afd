package io.chainfs.bench.backend;

import java.io.IOException;
import java.net.URI;
import java.util.Map;

/** The {@link java.util.ServiceLoader} interface through which a peer module adds its backend. */
public interface BackendProvider {
  /** Returns the value of {@code --backend} that selects this provider. */
  String getName();

  Backend createBackend(URI uri, Map<String, String> clientSettings) throws IOException;
}
