package io.chainfs.client.internal.read;

import io.chainfs.config.Settings;
import io.chainfs.transport.Network;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** What the readers of many clients share. */
public final class ReadResources {
  private final ReadAheadBudget readAheadBudget;
  private final Function<Settings, List<Network>> transferNetworkFactory;

  /**
   * @param readAheadPermits one permit per byte that a stream holds beyond its caller's request
   * @param transferNetworkFactory returns a network on each transfer loop, for a client's settings
   */
  public ReadResources(
      Semaphore readAheadPermits, Function<Settings, List<Network>> transferNetworkFactory) {
    readAheadBudget = new ReadAheadBudget(readAheadPermits);
    this.transferNetworkFactory = transferNetworkFactory;
  }

  ReadAheadBudget getReadAheadBudget() {
    return readAheadBudget;
  }

  List<Network> createTransferNetworks(Settings settings) {
    return transferNetworkFactory.apply(settings);
  }
}
