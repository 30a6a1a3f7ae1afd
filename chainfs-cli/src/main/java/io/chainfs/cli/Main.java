package io.chainfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.bench.BenchCommand;
import io.chainfs.bench.chaos.ChaosCommand;
import io.chainfs.cli.admin.AdminCommand;
import io.chainfs.cli.admin.FsckCommand;
import io.chainfs.cli.admin.RecoverLeaseCommand;
import io.chainfs.cli.certs.CertificatesCommand;
import io.chainfs.cli.cluster.ClusterCommand;
import io.chainfs.cli.cluster.LocalClusterLauncher;
import io.chainfs.cli.file.ChangeModeCommand;
import io.chainfs.cli.file.ChangeOwnerCommand;
import io.chainfs.cli.file.ChecksumCommand;
import io.chainfs.cli.file.ConcatCommand;
import io.chainfs.cli.file.DiskFreeCommand;
import io.chainfs.cli.file.DiskUsageCommand;
import io.chainfs.cli.file.FindCommand;
import io.chainfs.cli.file.ListCommand;
import io.chainfs.cli.file.MakeDirectoryCommand;
import io.chainfs.cli.file.MoveCommand;
import io.chainfs.cli.file.RemoveCommand;
import io.chainfs.cli.file.StatCommand;
import io.chainfs.cli.file.TruncateCommand;
import io.chainfs.cli.file.WatchCommand;
import io.chainfs.cli.lifecycle.QuotaCommand;
import io.chainfs.cli.lifecycle.RetentionCommand;
import io.chainfs.cli.lifecycle.SnapshotCommand;
import io.chainfs.cli.lifecycle.TrashCommand;
import io.chainfs.cli.server.AccessKeyCommand;
import io.chainfs.cli.server.GatewayCommand;
import io.chainfs.cli.server.MetadataCommand;
import io.chainfs.cli.server.MountCommand;
import io.chainfs.cli.server.StorageCommand;
import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.sync.SyncCommand;
import io.chainfs.cli.transfer.AppendCommand;
import io.chainfs.cli.transfer.CatCommand;
import io.chainfs.cli.transfer.CopyCommand;
import io.chainfs.cli.transfer.GetCommand;
import io.chainfs.cli.transfer.PutCommand;
import io.chainfs.cli.transfer.TailCommand;
import io.chainfs.config.Setting;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of the {@code chainfs} command. */
@Command(
    name = "chainfs",
    description = "A distributed file system with durable low-latency flushes.",
    footer = {
      "  chainfs demo",
      "  chainfs cluster start --directory /var/tmp/chainfs --base-port 7400",
      "  export CHAINFS_URI=chainfs://127.0.0.1:7400",
      "  chainfs put README.md /README.md"
    })
public final class Main {
  @Option(
      names = "--help",
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] rawArguments) {
    String[] arguments = moveLeadingUriOption(rawArguments);
    CommandLine commandLine = createCommandLine(arguments.length == 0 ? "" : arguments[0]);
    commandLine.setOut(new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    commandLine.setErr(new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8));
    if (arguments.length == 0) {
      commandLine.usage(commandLine.getErr());
      System.exit(ExitCode.USAGE);
    }
    if (!areArgumentsDecodable(arguments)) {
      commandLine
          .getErr()
          .printf(
              "chainfs: an argument is not valid %s; select its encoding with LC_ALL%n",
              System.getProperty("native.encoding"));
      System.exit(ExitCode.USAGE);
    }
    int exitCode = commandLine.execute(arguments);
    boolean outputFailed = commandLine.getOut().checkError();
    System.exit(outputFailed && exitCode == ExitCode.OK ? ExitCode.SOFTWARE : exitCode);
  }

  /**
   * Creates the parser. If {@code subcommandName} is known, the parser has only that subcommand,
   * because inspecting all of them would dominate the run time of a short command.
   */
  static CommandLine createCommandLine(String subcommandName) {
    Map<String, Supplier<Object>> factories = createSubcommandFactories();
    CommandLine commandLine = new CommandLine(new Main());
    Supplier<Object> selectedFactory = factories.get(subcommandName);
    if (selectedFactory != null) {
      commandLine.addSubcommand(subcommandName, selectedFactory.get());
    } else {
      factories.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
      commandLine.addSubcommand(new CompletionCommand());
    }
    commandLine
        .getCommandSpec()
        .version("ChainFS " + Main.class.getPackage().getImplementationVersion());
    configureHelp(commandLine);
    ErrorReporter errorReporter = new ErrorReporter();
    return commandLine
        .registerConverter(Path.class, Main::convertPath)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter)
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A file name may start with @.
        .setExpandAtFiles(false);
  }

  /** Rewrites {@code chainfs --uri URI ls /} to {@code chainfs ls / --uri URI}. */
  static String[] moveLeadingUriOption(String... arguments) {
    List<String> result = new ArrayList<>(List.of(arguments));
    if (arguments.length > 0 && arguments[0].matches("--uri(=.*)?")) {
      int optionsEnd = result.contains("--") ? result.indexOf("--") : result.size();
      Collections.rotate(result.subList(0, optionsEnd), arguments[0].contains("=") ? -1 : -2);
    }
    return result.toArray(String[]::new);
  }

  private static Map<String, Supplier<Object>> createSubcommandFactories() {
    Map<String, Supplier<Object>> factories = new LinkedHashMap<>();
    factories.put("demo", DemoCommand::new);
    factories.put("cluster", ClusterCommand::new);
    factories.put("metadata", MetadataCommand::new);
    factories.put("storage", StorageCommand::new);
    factories.put("gateway", GatewayCommand::new);
    factories.put("access-key", AccessKeyCommand::new);
    factories.put("mount", MountCommand::new);
    factories.put("put", PutCommand::new);
    factories.put("get", GetCommand::new);
    factories.put("cat", CatCommand::new);
    factories.put("append", AppendCommand::new);
    factories.put("tail", TailCommand::new);
    factories.put("watch", WatchCommand::new);
    factories.put("ls", ListCommand::new);
    factories.put("find", FindCommand::new);
    factories.put("stat", StatCommand::new);
    factories.put("checksum", ChecksumCommand::new);
    factories.put("du", DiskUsageCommand::new);
    factories.put("df", DiskFreeCommand::new);
    factories.put("mkdir", MakeDirectoryCommand::new);
    factories.put("cp", CopyCommand::new);
    factories.put("sync", SyncCommand::new);
    factories.put("mv", MoveCommand::new);
    factories.put("rm", RemoveCommand::new);
    factories.put("trash", TrashCommand::new);
    factories.put("truncate", TruncateCommand::new);
    factories.put("concat", ConcatCommand::new);
    factories.put("chmod", ChangeModeCommand::new);
    factories.put("chown", ChangeOwnerCommand::new);
    factories.put("quota", QuotaCommand::new);
    factories.put("retention", RetentionCommand::new);
    factories.put("snapshot", SnapshotCommand::new);
    factories.put("recover-lease", RecoverLeaseCommand::new);
    factories.put("fsck", FsckCommand::new);
    factories.put("admin", AdminCommand::new);
    factories.put("certs", CertificatesCommand::new);
    factories.put("bench", () -> new BenchCommand(new LocalClusterLauncher()));
    factories.put("chaos", () -> new ChaosCommand(new LocalClusterLauncher()));
    return factories;
  }

  /** The JVM turns undecodable bytes into U+FFFD, so that different names would become one. */
  private static boolean areArgumentsDecodable(String[] arguments) {
    try {
      if (String.join("", arguments).indexOf(0xfffd) >= 0) {
        Files.readAllLines(
            Path.of("/proc/self/cmdline"), Charset.forName(System.getProperty("native.encoding")));
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static Path convertPath(String text) {
    try {
      return Path.of(Setting.parsePath(text));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "': " + e.getMessage());
    }
  }

  private static void configureHelp(CommandLine commandLine) {
    var usage = commandLine.getCommandSpec().usageMessage();
    usage.abbreviateSynopsis(true).width(100).longOptionsMaxWidth(28);
    if (usage.footer().length > 0 && usage.footerHeading().isEmpty()) {
      usage.footerHeading("%nExamples:%n");
    }
    commandLine.getSubcommands().values().forEach(Main::configureHelp);
  }
}
