package io.chainfs.cli.cluster;

import io.chainfs.transport.config.ConfigurationException;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/** Finds consecutive free loopback ports. */
final class PortRanges {
  private static final int FIRST_AUTOMATIC_PORT = 24_000;

  /** From this port on, an outgoing connection could take a stopped node's port. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_PORT = 65_535;
  private static final int MAX_ATTEMPTS = 100;

  private PortRanges() {}

  /** Checks the range that {@code spec} requests, or finds one, and returns its first port. */
  static int selectBasePort(ClusterSpec spec) throws IOException {
    int portCount = spec.countPorts();
    int basePort = spec.basePort();
    if (basePort == ClusterSpec.ANY_PORT) {
      return findFreeRange(portCount);
    }
    int maxBasePort = MAX_PORT - portCount + 1;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new ConfigurationException(
          "invalid base port %d: expected 1 to %d".formatted(basePort, maxBasePort));
    }
    OptionalInt boundPort = findBoundPort(basePort, portCount);
    if (boundPort.isPresent()) {
      throw new IOException(
          "port %d is not available; the cluster needs ports %d to %d"
              .formatted(boundPort.getAsInt(), basePort, basePort + portCount - 1));
    }
    return basePort;
  }

  static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }

  private static int findFreeRange(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(FIRST_AUTOMATIC_PORT, FIRST_EPHEMERAL_PORT - portCount);
      if (findBoundPort(basePort, portCount).isEmpty()) {
        return basePort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports between %d and %d; specify a base port"
            .formatted(portCount, FIRST_AUTOMATIC_PORT, FIRST_EPHEMERAL_PORT));
  }

  private static OptionalInt findBoundPort(int basePort, int portCount) throws IOException {
    for (int port = basePort; port < basePort + portCount; port++) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(Addresses.parse(formatAddress(port)));
      } catch (BindException e) {
        return OptionalInt.of(port);
      }
    }
    return OptionalInt.empty();
  }
}
