package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.ConfigurationException;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
    if (printConfiguration) {
      printSettings(loadSettings());
      return ExitCode.OK;
    }
    Logging.configureServer(logDirectory == null ? null : role.getLogFile(logDirectory));
    try {
      configureAndRunServer();
    } catch (IOException | RuntimeException e) {
      if (logDirectory != null) {
        logFatalError(e);
      }
      throw e;
    }
    return ExitCode.OK;
  }

  /** {@link ErrorReporter} prints the error only to standard error, which may be discarded. */
  private static void logFatalError(Exception error) {
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    if (error instanceof IOException
        || error instanceof ConfigurationException
        || error instanceof ParameterException) {
      logger.error("Exiting: {}", ErrorReporter.describeError(error));
    } else {
      logger.error("Exiting after an unexpected error", error);
    }
  }

  private Settings loadSettings() throws IOException {
    Settings settings =
        configurationFile == null
            ? Settings.of(overrides)
            : Settings.load(configurationFile, overrides);
    settings.validate(role.getSettings());
    return settings;
  }

  private void configureAndRunServer() throws IOException, InterruptedException {
    Settings settings = loadSettings();
    if (role == ServerRole.METADATA) {
      Logging.configureAuditLog(logDirectory == null ? null : logDirectory.resolve("audit.log"));
    }
    if (exitOnEof) {
      Thread thread = new Thread(ServerCommand::haltAtEof, "launcher-monitor");
      thread.setDaemon(true);
      thread.start();
    }
    runServer(settings);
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
