package io.chainfs.metadata.log.member;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Forwards TCP connections, and limits the rate of each direction of each one. */
final class ThrottlingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final URI target;
  private final int bytesPerSecond;

  ThrottlingProxy(String targetAddress, int bytesPerSecond) throws IOException {
    target = URI.create("tcp://" + targetAddress);
    this.bytesPerSecond = bytesPerSecond;
    threads.execute(this::acceptConnections);
  }

  String getAddress() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** Each open connection ends when one of its peers closes it. */
  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> forwardConnection(client));
      }
    } catch (IOException expected) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket server = new Socket(target.getHost(), target.getPort())) {
      threads.execute(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException expected) {
      // The target is down.
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[32 << 10];
    try (destination) {
      int byteCount;
      while ((byteCount = source.getInputStream().read(buffer)) > 0) {
        destination.getOutputStream().write(buffer, 0, byteCount);
        TimeUnit.MICROSECONDS.sleep(1_000_000L * byteCount / bytesPerSecond);
      }
    } catch (IOException | InterruptedException expected) {
      // A peer has closed the connection.
    }
  }
}
