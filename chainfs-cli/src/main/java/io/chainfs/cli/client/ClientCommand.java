package io.chainfs.cli.client;

import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ClientSettings;
import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.config.TerminalText;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.ClusterLocator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The base of the commands that connect to a cluster. */
public abstract class ClientCommand implements Callable<Integer> {
  private static final Pattern FULL_URI =
      Pattern.compile("(\\p{Alpha}+://[^/]*)(.*)", Pattern.DOTALL);

  private final Map<String, ChainFsClient> clientsByUri = new HashMap<>();
  private volatile int exitCode = ExitCode.OK;

  @Spec CommandSpec spec;

  @Option(
      names = "--uri",
      paramLabel = "URI",
      defaultValue = "${env:CHAINFS_URI}",
      description = "chainfs://HOST:PORT of any metadata member. Default: CHAINFS_URI.")
  @Nullable String defaultUri;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:CHAINFS_CONFIG}",
      description = "A properties file with client settings. Default: CHAINFS_CONFIG.")
  @Nullable Path configurationFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a client setting.")
  Map<String, String> overrides = new LinkedHashMap<>();

  protected abstract void runCommand() throws IOException;

  @Override
  public final Integer call() throws IOException {
    try {
      runCommand();
      return exitCode;
    } finally {
      clientsByUri.values().forEach(ChainFsClient::close);
    }
  }

  /** Returns the client of the cluster that {@code --uri} or the environment names. */
  protected final ChainFsClient getClient() throws IOException {
    return connect(getDefaultUri());
  }

  /** Returns the configured members of the cluster that the URI names. Needs no quorum. */
  protected final List<String> getMemberAddresses() throws IOException {
    ClusterLocator cluster = ClientSettings.locateCluster(getDefaultUri(), loadSettings());
    if (cluster.equals(ClusterLocator.of(cluster.addresses()))) {
      return cluster.addresses();
    }
    // metadata.addresses may belong to another cluster.
    return getClient()
        .getAdmin()
        .callLeader(GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance())
        .getMemberAddressesList();
  }

  protected final String getDefaultUri() throws IOException {
    if (defaultUri != null && !defaultUri.isBlank()) {
      return defaultUri;
    }
    if (loadSettings().get(TransportSettings.METADATA_ADDRESSES).isEmpty()) {
      throw createUsageError(
          "no cluster specified: use --uri chainfs://HOST:PORT or set CHAINFS_URI");
    }
    return "chainfs://";
  }

  /** Returns the settings for the cluster that {@code --uri} or the environment names. */
  protected final Settings loadSettings() throws IOException {
    return ClientSettings.applyClusterSettings(
        Objects.requireNonNullElse(defaultUri, ""), loadSettingsOfAllClusters());
  }

  private Settings loadSettingsOfAllClusters() throws IOException {
    Settings file =
        configurationFile == null ? Settings.empty() : Settings.load(configurationFile, Map.of());
    return ClientSettings.parseSettings(file.asMap(), overrides);
  }

  /** Parses an absolute path or a full URI. Neither has percent escapes. */
  protected final RemotePath parsePath(String argument) throws IOException {
    if (argument.startsWith("/")) {
      return new RemotePath(getClient(), argument);
    }
    Matcher matcher = FULL_URI.matcher(argument);
    if (!matcher.matches()) {
      throw createUsageError(
          "invalid path '" + argument + "': expected /PATH or chainfs://HOST:PORT/PATH");
    }
    return new RemotePath(connect(matcher.group(1)), "/" + matcher.group(2));
  }

  /** Runs {@code action} for every argument, and continues after an error. */
  protected final void forEachPath(List<String> arguments, IoConsumer<RemotePath> action)
      throws IOException {
    List<RemotePath> paths = new ArrayList<>();
    for (String argument : arguments) {
      paths.add(parsePath(argument));
    }
    for (RemotePath path : paths) {
      try {
        action.accept(path);
      } catch (IOException e) {
        reportError(e);
      }
    }
  }

  /** Prints {@code error} and makes the command exit with status 1. Thread-safe. */
  protected final void reportError(IOException error) {
    ErrorReporter.printError(spec.commandLine(), error);
    markFailed();
  }

  /** Prints a line on standard error at once. */
  protected final void printNotice(String message) {
    getErrorWriter().println(TerminalText.escape(message));
    getErrorWriter().flush();
  }

  protected final void markFailed() {
    exitCode = ExitCode.SOFTWARE;
  }

  protected final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  protected final PrintWriter getErrorWriter() {
    return spec.commandLine().getErr();
  }

  private ChainFsClient connect(String uri) throws IOException {
    ChainFsClient client = clientsByUri.get(uri);
    if (client == null) {
      try {
        client = ChainFsClient.connect(uri, loadSettingsOfAllClusters().asMap());
      } catch (ChainFsException e) {
        // connect does not wait for the cluster, so the URI or a setting is invalid.
        throw new ConfigurationException(ErrorReporter.describeError(e), e);
      }
      clientsByUri.put(uri, client);
    }
    return client;
  }
}
