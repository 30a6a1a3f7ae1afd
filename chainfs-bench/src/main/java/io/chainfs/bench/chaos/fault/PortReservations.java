package io.chainfs.bench.chaos.fault;

import io.chainfs.bench.support.Tasks;
import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves loopback ports with sockets that are bound but do not listen. On Linux, a server with
 * SO_REUSEADDR can still bind such a port, and no outgoing connection takes it while it is down.
 */
final class PortReservations implements Closeable {
  static final String HOST = NetUtil.LOCALHOST4.getHostAddress();

  private static final int MAX_ATTEMPTS = 100;

  private final List<Socket> sockets = new ArrayList<>();

  /** Returns the first of {@code portCount} consecutive ports. */
  int reservePorts(int portCount) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int firstPort = reservePort(0);
      try {
        for (int index = 1; index < portCount; index++) {
          reservePort(firstPort + index);
        }
        return firstPort;
      } catch (BindException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    Tasks.closeAll(sockets);
  }

  private int reservePort(int port) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.bind(new InetSocketAddress(NetUtil.LOCALHOST4, port));
    // Set after the bind, which therefore fails for a port that is already reserved.
    socket.setReuseAddress(true);
    return socket.getLocalPort();
  }
}
