package io.chainfs.bench.support;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Creates clients and closes all of them together. Thread-safe. */
public final class ClientPool implements Closeable {
  private final Backend backend;
  private final Queue<BackendClient> clients = new ConcurrentLinkedQueue<>();

  public ClientPool(Backend backend) {
    this.backend = backend;
  }

  public BackendClient connect() throws IOException {
    BackendClient client = backend.connect();
    clients.add(client);
    return client;
  }

  public List<BackendClient> connect(int clientCount) throws IOException {
    List<BackendClient> connected = new ArrayList<>();
    while (connected.size() < clientCount) {
      connected.add(connect());
    }
    return connected;
  }

  /** Counts the pipelines that the clients allocated but did not use. */
  public long countWastedReplacements() {
    return clients.stream()
        .flatMap(client -> client.findChainFsClient().stream())
        .mapToLong(client -> client.getMetrics().wastedReplacementCount())
        .sum();
  }

  @Override
  public void close() throws IOException {
    Tasks.closeAll(clients);
  }
}
