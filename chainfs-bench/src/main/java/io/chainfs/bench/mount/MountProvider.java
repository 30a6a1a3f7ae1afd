package io.chainfs.bench.mount;

import static java.util.Objects.requireNonNull;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendProvider;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;

/** The backend that writes through {@code chainfs mount}. */
public final class MountProvider implements BackendProvider {
  public static final String NAME = "mount";

  /** The client setting that names a mount of the cluster's root. */
  public static final String DIRECTORY_KEY = "mount.directory";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Backend createBackend(URI uri, Map<String, String> clientSettings) {
    MountClient client =
        new MountClient(Path.of(requireNonNull(clientSettings.get(DIRECTORY_KEY))));
    return () -> client;
  }
}
