package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ClientSettings;
import io.chainfs.transport.rpc.PinnedNetwork;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The clients of {@code FileContext}s, one per cluster and identity. Programs create a context for
 * each commit, and cannot close it.
 */
final class ContextClients {
  private record Key(URI uri, Map<String, String> settings) {}

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final Map<Key, ChainFsClient> sharedClients = new HashMap<>();
  private static final Map<ChainFsClient, Key> fileSystemClients = new WeakHashMap<>();

  private ContextClients() {}

  static ChainFsClient getClient(URI uri, Map<String, String> settings) throws IOException {
    ChainFsClient client = getOrCreateClient(uri, settings);
    String address =
        ClientSettings.locateCluster(uri.toString(), ClientSettings.parseSettings(settings))
            .addresses()
            .get(0);
    try {
      client.getAdmin().getMemberStatus(address, PROBE_TIMEOUT);
    } catch (IOException e) {
      // A member that is down changes nothing, but the URI may name another cluster by now.
      if (PinnedNetwork.isRefusalOfOtherCluster(e)) {
        removeCluster(new Key(uri, settings), client);
        return getOrCreateClient(uri, settings);
      }
    }
    return client;
  }

  private static synchronized void removeCluster(Key key, ChainFsClient client) {
    if (sharedClients.remove(key, client)) {
      fileSystemClients.values().removeIf(key::equals);
    }
  }

  /** A new client starts with the members that a file system of the same cluster has discovered. */
  private static synchronized ChainFsClient getOrCreateClient(URI uri, Map<String, String> settings)
      throws IOException {
    Key key = new Key(uri, settings);
    ChainFsClient client = sharedClients.get(key);
    if (client == null) {
      var sibling =
          fileSystemClients.entrySet().stream()
              .filter(entry -> entry.getValue().equals(key))
              .map(Map.Entry::getKey)
              .findAny();
      client =
          sibling.isPresent()
              ? sibling.get().createSibling(settings)
              : ChainFsClient.connect(uri, settings);
      sharedClients.put(key, client);
    }
    return client;
  }

  static synchronized void addFileSystemClient(
      ChainFsClient client, URI uri, Map<String, String> settings) {
    fileSystemClients.put(client, new Key(uri, settings));
  }

  static synchronized void removeFileSystemClient(ChainFsClient client) {
    fileSystemClients.remove(client);
  }
}
