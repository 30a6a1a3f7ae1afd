package io.chainfs.transport.netty;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.TransportSettings;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses and resolves {@code host:port} addresses. An IPv6 host is written in brackets. */
public final class Addresses {
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Never blocks. The result is unresolved unless the host is an IP address. */
  public static InetSocketAddress parse(String address) throws ChainFsException {
    Matcher matcher = ADDRESS.matcher(address);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid address '%s': expected host:port with a port from 1 to %d"
              .formatted(address, MAX_PORT));
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(matcher.group(1));
    return literal == null
        ? InetSocketAddress.createUnresolved(matcher.group(1), port)
        : new InetSocketAddress(literal, port);
  }

  /** Resolves a listener's address, and refuses to expose it beyond loopback without protection. */
  public static InetSocketAddress resolveListenAddress(String address, Settings settings)
      throws ChainFsException {
    InetSocketAddress resolved = resolve(parse(address)).get(0);
    if (!resolved.getAddress().isLoopbackAddress()
        && settings.get(TransportSettings.TLS_DIRECTORY).isEmpty()
        && !settings.get(TransportSettings.INSECURE)) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot listen on %s: a non-loopback address requires %s or %s=true"
              .formatted(address, TransportSettings.TLS_DIRECTORY, TransportSettings.INSECURE));
    }
    return resolved;
  }

  /**
   * Lets a server see a peer's new address at once. The transport keeps the results of lookups
   * itself. It has an effect only before the JVM's first lookup.
   */
  public static void disableJvmCache() {
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
  }

  /** Blocks while it looks up a host name. */
  static List<InetSocketAddress> resolve(InetSocketAddress address) throws ChainFsException {
    try {
      return Stream.of(InetAddress.getAllByName(address.getHostString()))
          .map(host -> new InetSocketAddress(host, address.getPort()))
          .toList();
    } catch (UnknownHostException e) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "unknown host " + address.getHostString(), e);
    }
  }
}
