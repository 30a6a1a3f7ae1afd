package io.chainfs.bench.bookkeeper;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendProvider;
import java.net.URI;
import java.util.Map;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** BookKeeper, with one ledger per file and one entry per flush. */
public final class BookKeeperProvider implements BackendProvider {
  @Override
  public String getName() {
    return "bookkeeper";
  }

  @Override
  public Backend createBackend(URI uri, Map<String, String> clientSettings) {
    ClientConfiguration configuration = new ClientConfiguration();
    configuration.setMetadataServiceUri(uri.toString());
    configuration.setUseV2WireProtocol(true);
    configuration.setThrottleValue(0);
    configuration.setNumIOThreads(12);
    configuration.setNumWorkerThreads(16);
    
    clientSettings.forEach(configuration::setProperty);
    return new BookKeeperBackend(configuration, uri.getAuthority());
  }
}
