package io.chainfs.client;

import io.chainfs.client.internal.read.ReadSettings;
import io.chainfs.client.internal.write.WriteSettings;
import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import io.chainfs.transport.rpc.ClusterLocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The configuration keys that {@link ChainFsClient#connect(String, Map)} accepts. */
public final class ClientSettings {
  /** Distinguishes these keys in a shared namespace, such as a Hadoop configuration. */
  public static final String KEY_PREFIX = "chainfs.";

  public static final Setting<Duration> METADATA_TIMEOUT =
      Setting.ofDuration(
              "client.metadata.timeout",
              "60s",
              "How long a namespace operation waits for a metadata leader before it fails. A client that has never reached a member, and whose connections are refused, fails after 3 s.")
          // Retries must end well within the hour for which the metadata service keeps results.
          .withRange("100ms", "30m");

  public static final List<Setting<?>> ALL =
      Stream.of(
              List.<Setting<?>>of(
                  METADATA_TIMEOUT,
                  TransportSettings.METADATA_ADDRESSES,
                  TransportSettings.TLS_DIRECTORY,
                  TransportSettings.USER_NAME,
                  TransportSettings.DELEGATED_SUBJECT),
              ReadSettings.ALL,
              WriteSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Pattern URI_PATTERN =
      Pattern.compile("chainfs://([^/]*)(/.*)?", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private static final Pattern LOGICAL_NAME = Pattern.compile("[^:,\\s]+");
  private static final Pattern CLUSTER_KEY =
      Pattern.compile("clusters\\." + LOGICAL_NAME + "\\.(addresses|tls\\.directory)");

  private ClientSettings() {}

  /** Removes the optional {@link #KEY_PREFIX} from the keys, and validates {@code values}. */
  public static Settings parseSettings(Map<String, String> values) {
    return parseSettings(values, Map.of());
  }

  /** {@code overrides} replace {@code values}, with or without the prefix on either side. */
  public static Settings parseSettings(Map<String, String> values, Map<String, String> overrides) {
    Settings settings =
        Settings.of(removePrefixes(values)).withOverrides(removePrefixes(overrides));
    List<Setting<?>> declaredSettings = new ArrayList<>(ALL);
    settings.asMap().keySet().stream()
        .filter(CLUSTER_KEY.asMatchPredicate())
        .map(
            key ->
                key.endsWith(".addresses")
                    ? createClusterSetting(key)
                    : Setting.ofPath(key, "", "The tls.directory for this logical name."))
        .forEach(declaredSettings::add);
    settings.validate(declaredSettings);
    return settings;
  }

  private static Map<String, String> removePrefixes(Map<String, String> values) {
    Map<String, String> unprefixedValues = new HashMap<>();
    Settings.of(values)
        .asMap()
        .forEach(
            (key, value) -> {
              String unprefixedKey =
                  key.startsWith(KEY_PREFIX) ? key.substring(KEY_PREFIX.length()) : key;
              String previous = unprefixedValues.put(unprefixedKey, value);
              if (previous != null && !previous.equals(value)) {
                throw new ConfigurationException(
                    "%s is set with and without the prefix '%s', to '%s' and to '%s'"
                        .formatted(unprefixedKey, KEY_PREFIX, previous, value));
              }
            });
    return unprefixedValues;
  }

  /** Returns the cluster that {@code uri} names, without contacting it. */
  public static ClusterLocator locateCluster(String uri, Settings settings)
      throws ChainFsException {
    Matcher matcher = URI_PATTERN.matcher(uri.strip());
    ClusterLocator locator =
        matcher.matches()
            ? resolveAuthority(matcher.group(1), settings)
            : ClusterLocator.of(List.of());
    if (locator.addresses().isEmpty()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid URI '%s': expected chainfs://host:port, or a name that chainfs.clusters.<name>.addresses declares"
              .formatted(uri));
    }
    for (String address : locator.listSeedAddresses()) {
      Addresses.parse(address);
    }
    return locator;
  }

  /**
   * Returns {@code settings} in which {@code clusters.<name>.tls.directory} replaces {@code
   * tls.directory}, if {@code uri} has that logical name. An empty value disables TLS.
   */
  public static Settings applyClusterSettings(String uri, Settings settings) {
    Matcher matcher = URI_PATTERN.matcher(uri.strip());
    String key = TransportSettings.TLS_DIRECTORY.key();
    String directory =
        matcher.matches() ? settings.asMap().get("clusters." + matcher.group(1) + "." + key) : null;
    return directory == null ? settings : settings.withOverrides(Map.of(key, directory));
  }

  private static ClusterLocator resolveAuthority(String authority, Settings settings) {
    List<String> defaultAddresses = settings.get(TransportSettings.METADATA_ADDRESSES);
    if (authority.isEmpty()) {
      return ClusterLocator.of(defaultAddresses);
    }
    if (!LOGICAL_NAME.matcher(authority).matches()) {
      return new ClusterLocator(
          TransportSettings.METADATA_ADDRESSES.parse(authority), defaultAddresses, "");
    }
    Setting<List<String>> declaration =
        createClusterSetting("clusters." + authority + ".addresses");
    return settings.contains(declaration)
        ? ClusterLocator.of(settings.get(declaration))
        : new ClusterLocator(defaultAddresses, List.of(), authority);
  }

  private static Setting<List<String>> createClusterSetting(String key) {
    return Setting.ofList(
        key, "", "The host:port of each metadata member of the cluster with this logical name.");
  }
}
