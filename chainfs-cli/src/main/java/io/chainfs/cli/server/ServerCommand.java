package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.config.TerminalText;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options, configuration loading and logging that both server commands share. */
abstract class ServerCommand implements Callable<Integer> {
  private final ServerRole role;

  @Spec CommandSpec spec;

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description = "The properties file; see docs/operate/configuration.md.")
  @Nullable Path configurationFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a setting.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--insecure", description = "Allow a non-loopback address without TLS.")
  boolean insecure;

  @Option(
      names = "--log-directory",
      paramLabel = "DIRECTORY",
      description = "Write rotated log files instead of logging to standard error.")
  @Nullable Path logDirectory;

  @Option(names = "--print-config", description = "Validate and print all settings, then exit.")
  boolean printConfiguration;

  /** Ties a temporary cluster's nodes to their launcher, even if that receives SIGKILL. */
  @Option(names = "--exit-on-eof", hidden = true)
  boolean exitOnEof;

  ServerCommand(ServerRole role) {
    this.role = role;
  }

  /** Runs the server, with a {@link Cleanup} that closes it on SIGTERM, until it terminates. */
  abstract void runServer(Settings settings) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Addresses.disableJvmCache();
    if (insecure) {
      overrides.put(TransportSettings.INSECURE.key(), "true");
    }
    Settings settings =
        configurationFile == null
            ? Settings.of(overrides)
            : Settings.load(configurationFile, overrides);
    settings.validate(role.getSettings());
    if (printConfiguration) {
      printSettings(settings);
      return ExitCode.OK;
    }
    Logging.configureServer(logDirectory == null ? null : role.getLogFile(logDirectory));
    if (role == ServerRole.METADATA) {
      Logging.configureAuditLog(logDirectory == null ? null : logDirectory.resolve("audit.log"));
    }
    if (exitOnEof) {
      Thread thread = new Thread(ServerCommand::haltAtEof, "launcher-monitor");
      thread.setDaemon(true);
      thread.start();
    }
    runServer(settings);
    return ExitCode.OK;
  }

  private void printSettings(Settings settings) {
    Map<String, String> values = new TreeMap<>(settings.asMap());
    for (Setting<?> setting : role.getSettings()) {
      values.putIfAbsent(setting.key(), setting.defaultText());
    }
    values.forEach(
        (key, value) ->
            spec.commandLine().getOut().println(TerminalText.escape(key + "=" + value)));
  }

  private static void haltAtEof() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LoggerFactory.getLogger(ServerCommand.class).warn("Cannot read standard input", e);
    }
    Runtime.getRuntime().halt(ExitCode.SOFTWARE);
  }
}
