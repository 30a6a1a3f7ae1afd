package io.chainfs.metadata.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Selects loopback addresses for members, which need two consecutive ports. */
public final class MemberAddresses {
  /** Outside the ranges of ephemeral ports and local clusters, so that a port stays free. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(61_000, 64_500));

  private MemberAddresses() {}

  public static String findFreeAddress() {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = NEXT_PORT.getAndAdd(2);
    try (ServerSocket rpcSocket = new ServerSocket(port, 1, host);
        ServerSocket raftSocket = new ServerSocket(port + 1, 1, host)) {
      return "127.0.0.1:" + port;
    } catch (BindException e) {
      return findFreeAddress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
