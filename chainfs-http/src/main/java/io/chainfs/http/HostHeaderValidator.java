package io.chainfs.http;

import io.chainfs.config.Settings;
import io.chainfs.transport.TransportSettings;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Keeps another web site from reading pages through a host name of its own that resolves to this
 * server (DNS rebinding). Under TLS the browser's certificate check does that.
 */
final class HostHeaderValidator {
  private final boolean tls;
  private final List<String> hostNames;

  HostHeaderValidator(Settings settings) {
    tls = !settings.get(TransportSettings.TLS_DIRECTORY).isEmpty();
    hostNames =
        Stream.of(
                "localhost",
                settings.get(TransportSettings.HTTP_ADDRESS),
                TransportSettings.getAdvertisedAddress(settings))
            .map(HostHeaderValidator::parseHost)
            .toList();
  }

  boolean isAllowed(String hostHeader) {
    String host = parseHost(hostHeader);
    return tls
        || hostNames.contains(host)
        || NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host);
  }

  Page createRefusal() {
    return new Page(
        HttpResponseStatus.MISDIRECTED_REQUEST,
        "text/plain",
        "The Host header must be localhost, an IP address, or the host of http.address or advertised.address.\n");
  }

  private static String parseHost(String address) {
    return address.replaceFirst("\\.?(:\\d+)?$", "").toLowerCase(Locale.ROOT);
  }
}
