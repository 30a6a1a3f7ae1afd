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
  /** Below the ephemeral range, so that no connection takes the port of a stopped member. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(24_000, 32_000));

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
