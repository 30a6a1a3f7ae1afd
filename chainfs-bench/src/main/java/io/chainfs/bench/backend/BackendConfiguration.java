package io.chainfs.bench.backend;

import java.io.IOException;
import java.io.Serializable;
import java.net.URI;
import java.util.Map;
import java.util.ServiceLoader;

/** What a process needs to create a {@link Backend}. */
public record BackendConfiguration(String name, URI uri, Map<String, String> clientSettings)
    implements Serializable {
  public static final String CHAINFS = "chainfs";

  public Backend createBackend() throws IOException {
    if (name.equals(CHAINFS)) {
      return new ChainFsBackend(uri, clientSettings);
    }
    if (name.equals("gateway")) {
      return GatewayClient.createBackend(uri);
    }
    for (BackendProvider provider : ServiceLoader.load(BackendProvider.class)) {
      if (provider.getName().equals(name)) {
        return provider.createBackend(uri, clientSettings);
      }
    }
    throw new IOException("backend=" + name + " is not on the class path");
  }
}
