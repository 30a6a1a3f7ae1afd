package io.chainfs.cli.cluster;

import io.chainfs.config.ConfigurationException;
import io.chainfs.transport.netty.Addresses;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.OptionalInt;

/** Finds consecutive free loopback ports. */
final class PortRanges {
  private static final int MAX_PORT = 65_535;

  private PortRanges() {}

  /** Checks the range that {@code spec} requests, or finds one, and returns its first port. */
  static int selectBasePort(ClusterSpec spec) throws IOException {
    int portCount = spec.countPorts();
    int basePort = spec.basePort();
    if (basePort == ClusterSpec.ANY_PORT) {
      try (PortReservations ports = new PortReservations()) {
        return ports.reserveNonEphemeralPorts(portCount);
      }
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
