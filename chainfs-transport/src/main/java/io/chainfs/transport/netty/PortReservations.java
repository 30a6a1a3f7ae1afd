package io.chainfs.transport.netty;

import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;

/**
 * Reserves loopback ports with sockets that are bound but do not listen. On Linux, a server with
 * SO_REUSEADDR can still bind such a port, but no other reservation in any process takes it, even
 * while that server is down. Thread-safe.
 */
public final class PortReservations implements Closeable {
  public static final String HOST = NetUtil.LOCALHOST4.getHostAddress();

  private static final int FIRST_PORT = 24_000;
  private static final int MAX_PORT = 65_535;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int MAX_ATTEMPTS = 100;

  private record PortRange(int firstPort, int lastPort) {
    int countPorts() {
      return lastPort - firstPort + 1;
    }
  }

  private final List<Socket> sockets = new ArrayList<>();

  /** Returns the first of a few consecutive ports, which the kernel selects. */
  public int reservePorts(int portCount) throws IOException {
    return reserveRange(portCount, () -> 0);
  }

  /**
   * Returns the first of {@code portCount} consecutive ports. They are outside the kernel's
   * ephemeral range if they fit there, so that no outgoing connection takes one after the
   * reservation ends.
   */
  public int reserveNonEphemeralPorts(int portCount) throws IOException {
    String[] ephemeralBounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).split("\\s+", -1);
    PortRange below = new PortRange(FIRST_PORT, Integer.parseInt(ephemeralBounds[0]) - 1);
    PortRange above = new PortRange(Integer.parseInt(ephemeralBounds[1]) + 1, MAX_PORT);
    PortRange larger = below.countPorts() >= above.countPorts() ? below : above;
    PortRange range =
        larger.countPorts() >= portCount ? larger : new PortRange(FIRST_PORT, MAX_PORT);
    int candidateCount = range.countPorts() - portCount + 1;
    return reserveRange(
        portCount, () -> range.firstPort() + ThreadLocalRandom.current().nextInt(candidateCount));
  }

  @Override
  public synchronized void close() throws IOException {
    releasePorts(0);
  }

  private synchronized int reserveRange(int portCount, IntSupplier candidates) throws IOException {
    int earlierCount = sockets.size();
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      try {
        int firstPort = reservePort(candidates.getAsInt());
        for (int index = 1; index < portCount; index++) {
          reservePort(firstPort + index);
        }
        return firstPort;
      } catch (BindException e) {
        releasePorts(earlierCount);
      }
    }
    throw new IOException("found no " + portCount + " consecutive free loopback ports");
  }

  private int reservePort(int port) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.bind(new InetSocketAddress(NetUtil.LOCALHOST4, port));
    // Set after the bind, which therefore fails for a port that is already reserved.
    socket.setReuseAddress(true);
    return socket.getLocalPort();
  }

  private void releasePorts(int retainedCount) throws IOException {
    while (sockets.size() > retainedCount) {
      sockets.remove(sockets.size() - 1).close();
    }
  }
}
