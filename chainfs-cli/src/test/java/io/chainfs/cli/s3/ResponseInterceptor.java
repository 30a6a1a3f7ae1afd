package io.chainfs.cli.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A loopback proxy of a single metadata member that runs actions before chosen responses. */
final class ResponseInterceptor implements AutoCloseable {
  interface Task {
    void run() throws IOException;
  }

  private record Action(String responseText, Task task) {}

  private final ServerSocket listener;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Queue<Action> actions = new ConcurrentLinkedQueue<>();
  private final int memberPort;

  ResponseInterceptor(int port, int memberPort) throws IOException {
    listener = new ServerSocket(port, 128, InetAddress.getLoopbackAddress());
    this.memberPort = memberPort;
    executor.submit(this::acceptConnections);
  }

  /** After the earlier actions, runs {@code task} before a response with that text is forwarded. */
  void addAction(String responseText, Task task) {
    actions.add(new Action(responseText, task));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdown();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      executor.submit(() -> forwardConnection(client));
    }
  }

  private Void forwardConnection(Socket client) throws IOException {
    try (client;
        Socket member = new Socket(InetAddress.getLoopbackAddress(), memberPort)) {
      executor.submit(() -> client.getInputStream().transferTo(member.getOutputStream()));
      byte[] buffer = new byte[64 << 10];
      for (int count; (count = member.getInputStream().read(buffer)) >= 0; ) {
        Action action = actions.peek();
        if (action != null
            && new String(buffer, 0, count, ISO_8859_1).contains(action.responseText())
            && actions.remove(action)) {
          action.task().run();
        }
        client.getOutputStream().write(buffer, 0, count);
      }
      return null;
    }
  }
}
