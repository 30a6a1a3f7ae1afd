package io.chainfs.bench.backend;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.Serializable;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.ServiceLoader;

/** What a process needs to create a {@link Backend}. */
public record BackendConfiguration(String name, URI uri, Map<String, String> clientSettings)
    implements Serializable {
  public static final String CHAINFS = "chainfs";
  public static final String MOUNT = "mount";

  /** The client setting of {@link #MOUNT}: a local directory that shows the cluster's root. */
  public static final String MOUNT_DIRECTORY = "mount.directory";

  public Backend createBackend() throws IOException {
    if (name.equals(CHAINFS)) {
      return new ChainFsBackend(uri, clientSettings);
    }
    if (name.equals("gateway")) {
      return GatewayClient.createBackend(uri);
    }
    if (name.equals(MOUNT)) {
      MountClient client =
          new MountClient(Path.of(requireNonNull(clientSettings.get(MOUNT_DIRECTORY))));
      return () -> client;
    }
    for (BackendProvider provider : ServiceLoader.load(BackendProvider.class)) {
      if (provider.getName().equals(name)) {
        return provider.createBackend(uri, clientSettings);
      }
    }
    throw new IOException("backend=" + name + " is not on the class path");
  }
}
