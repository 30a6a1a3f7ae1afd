package io.chainfs.transport;

import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import java.util.List;

/** Configuration keys of listeners, connections and TLS. */
public final class TransportSettings {
  public static final Setting<String> LISTEN_ADDRESS =
      Setting.ofString("listen.address", "127.0.0.1:7400", "The host:port that the server binds.");
  public static final Setting<String> ADVERTISED_ADDRESS =
      Setting.ofString(
          "advertised.address",
          "",
          "The host:port that peers connect to. Empty selects listen.address.");
  public static final Setting<String> HTTP_ADDRESS =
      Setting.ofString(
          "http.address",
          "",
          "The host:port of the metrics and health endpoints. Empty disables them.");
  public static final Setting<List<String>> METADATA_ADDRESSES =
      Setting.ofList("metadata.addresses", "", "The host:port of each metadata member.");
  public static final Setting<Boolean> INSECURE =
      Setting.ofBoolean(
          "security.insecure", "false", "Allows a listener on a non-loopback address without TLS.");
  public static final Setting<String> TLS_DIRECTORY =
      Setting.ofPath(
          "tls.directory",
          "",
          "The directory with ca.pem, certificate.pem and key.pem. Empty disables TLS.");
  public static final Setting<String> DELEGATED_SUBJECT =
      Setting.ofString(
          "security.delegated.subject",
          "",
          "With an admin or node certificate, the subject to act as, such as CN=alice,OU=user,O=logs.");

  public static final Setting<String> USER_NAME =
      Setting.ofString(
          "security.user",
          "",
          "The user name claimed on connections without TLS. Empty selects the process owner.");

  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
              "network.max.connections",
              "16384",
              "Accepted connections per listener. Further connections are closed.")
          .withRange("1", "1000000");

  public static final Setting<String> IO_BACKEND =
      Setting.ofChoice(
          "network.io.backend",
          "auto",
          "The socket API. auto selects epoll where it is available, and otherwise nio.",
          List.of("auto", "epoll", "nio"));

  public static final List<Setting<?>> ALL =
      List.of(
          LISTEN_ADDRESS,
          ADVERTISED_ADDRESS,
          HTTP_ADDRESS,
          METADATA_ADDRESSES,
          INSECURE,
          TLS_DIRECTORY,
          USER_NAME,
          MAX_CONNECTIONS,
          IO_BACKEND);

  private TransportSettings() {}

  /** Returns the user name that connections without TLS claim. */
  public static String getUserName(Settings settings) {
    String configuredName = settings.get(USER_NAME);
    return configuredName.isEmpty() ? System.getProperty("user.name") : configuredName;
  }

  public static String getAdvertisedAddress(Settings settings) {
    String advertisedAddress = settings.get(ADVERTISED_ADDRESS);
    return advertisedAddress.isEmpty() ? settings.get(LISTEN_ADDRESS) : advertisedAddress;
  }
}
