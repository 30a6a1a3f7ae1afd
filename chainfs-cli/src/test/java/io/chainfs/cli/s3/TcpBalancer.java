package io.chainfs.cli.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards each connection to the first loopback port that accepts it. */
final class TcpBalancer implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong byteCount = new AtomicLong();
  private final List<Integer> ports;
  private final long faultOffset;
  private final Callable<?> fault;

  /** Runs {@code fault} once, when {@code faultOffset} bytes have been forwarded. */
  TcpBalancer(List<Integer> ports, long faultOffset, Callable<?> fault) throws IOException {
    this.ports = ports;
    this.faultOffset = faultOffset;
    this.fault = fault;
    executor.submit(this::acceptConnections);
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdown();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket server = connectServer(0);
      executor.submit(() -> copyBytes(client, server));
      executor.submit(() -> copyBytes(server, client));
    }
  }

  private Socket connectServer(int index) {
    try {
      return new Socket(InetAddress.getLoopbackAddress(), ports.get(index));
    } catch (IOException e) {
      return connectServer(index + 1);
    }
  }

  private Void copyBytes(Socket source, Socket destination) throws Exception {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        long offset = byteCount.getAndAdd(count);
        if (offset <= faultOffset && faultOffset < offset + count) {
          fault.call();
        }
        destination.getOutputStream().write(buffer, 0, count);
      }
      return null;
    }
  }
}
