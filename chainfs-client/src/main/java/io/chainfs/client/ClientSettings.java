package io.chainfs.client;

import io.chainfs.client.internal.read.ReadSettings;
import io.chainfs.client.internal.write.WriteSettings;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
              "How long a namespace operation waits for a metadata leader before it fails. A client that has never reached a member fails after 3 s.")
          // Retries must end well within the hour for which the metadata service keeps results.
          .withRange("100ms", "30m");

  public static final List<Setting<?>> ALL =
      Stream.of(
              List.<Setting<?>>of(
                  METADATA_TIMEOUT,
                  TransportSettings.METADATA_ADDRESSES,
                  TransportSettings.TLS_DIRECTORY,
                  TransportSettings.USER_NAME),
              ReadSettings.ALL,
              WriteSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Pattern URI_PATTERN =
      Pattern.compile("chainfs://([^/]*)(/.*)?", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private ClientSettings() {}

  /**
   * Validates {@code values}, and adds the members in {@code uri} to {@code metadata.addresses}.
   */
  public static Settings parseSettings(String uri, Map<String, String> values)
      throws ChainFsException {
    Map<String, String> unprefixedValues = new HashMap<>();
    values.forEach(
        (key, value) ->
            unprefixedValues.put(
                key.startsWith(KEY_PREFIX) ? key.substring(KEY_PREFIX.length()) : key, value));
    Settings settings = Settings.of(unprefixedValues);
    settings.validate(ALL);

    Setting<List<String>> addressSetting = TransportSettings.METADATA_ADDRESSES;
    Set<String> addresses = new LinkedHashSet<>();
    Matcher matcher = URI_PATTERN.matcher(uri.strip());
    if (matcher.matches()) {
      addresses.addAll(addressSetting.parse(matcher.group(1)));
      addresses.addAll(settings.get(addressSetting));
    }
    if (addresses.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid URI '%s': expected chainfs://host:port".formatted(uri));
    }
    for (String address : addresses) {
      Addresses.parse(address);
    }
    return settings.withOverrides(Map.of(addressSetting.key(), String.join(",", addresses)));
  }
}
