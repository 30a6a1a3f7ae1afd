package io.chainfs.cli.lifecycle;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.RetentionPolicy;
import io.chainfs.config.Setting;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.UsageInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code retention} commands. */
@Command(
    name = "retention",
    description = "Expire the closed files below a directory by age.",
    footer = "  chainfs retention set /logs --age 7d",
    subcommands = {
      RetentionCommand.SetPolicy.class,
      RetentionCommand.GetPolicy.class,
      RetentionCommand.ClearPolicy.class
    })
public final class RetentionCommand {
  @Command(
      name = "set",
      description = "Set the policy of a directory. It also applies to existing files.",
      footer = "  chainfs retention set /logs --age 7d")
  static final class SetPolicy extends DirectoryCommand {
    private static final Setting<Duration> MAX_AGE =
        Setting.ofRetention("--age", "1s", "").withRange("1s", "36500d");

    @Option(
        names = {"--age", "--max-age"},
        required = true,
        paramLabel = "DURATION",
        description = "The time from a file's last modification to its expiry.")
    String maxAge;

    @Option(names = "--skip-trash", description = "Delete expired files permanently.")
    boolean skipTrash;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      client.setRetention(path, new RetentionPolicy(MAX_AGE.parse(maxAge), skipTrash));
    }
  }

  @Command(
      name = "get",
      description = "Print the policy that applies to a path, and the directory that has it.",
      footer = "  chainfs retention get /logs/2027")
  static final class GetPolicy extends DirectoryCommand {
    record Report(
        String path, @Nullable String policyPath, @Nullable Long maxAgeMillis, boolean skipTrash) {}

    @Mixin OutputOptions output;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      RemotePath directory = new RemotePath(client, path);
      UsageInfo usage = getUsage(directory);
      // Only a live path on a leader from release 0.6.0 reports the inherited rule.
      while (!usage.hasRetention()
          && !usage.hasInheritedRetentionDepth()
          && directory.getDepth() > 0) {
        directory = directory.getParent();
        usage = getUsage(directory);
      }
      RetentionPolicy policy = null;
      if (usage.hasRetention()) {
        policy = convertRule(usage.getRetention());
      } else if (usage.hasInheritedRetention()) {
        policy = convertRule(usage.getInheritedRetention());
        while (directory.getDepth() > usage.getInheritedRetentionDepth()) {
          directory = directory.getParent();
        }
      }
      if (policy == null) {
        output.printReport(
            new Report(path, null, null, false),
            writer -> writer.println("No retention policy applies."));
        return;
      }
      Table table =
          new Table()
              .addRow("Directory:", directory)
              .addRow("Maximum age:", formatAge(policy.maxAge()))
              .addRow("Expired files:", policy.skipTrash() ? "deleted" : "moved to the trash");
      output.printReport(
          new Report(path, directory.path(), policy.maxAge().toMillis(), policy.skipTrash()),
          table::print);
    }

    private static UsageInfo getUsage(RemotePath path) throws IOException {
      return path.client()
          .getAdmin()
          .callLeader(
              NamespaceMethods.GET_USAGE,
              GetUsageRequest.newBuilder().setPath(path.path()).build());
    }

    private static RetentionPolicy convertRule(RetentionRule rule) {
      return new RetentionPolicy(Duration.ofMillis(rule.getMaxAgeMillis()), rule.getSkipTrash());
    }

    static String formatAge(Duration age) {
      return age.equals(Duration.ofDays(age.toDays()))
          ? age.toDays() + "d"
          : age.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
    }
  }

  @Command(
      name = "clear",
      description = "Remove the policy of a directory.",
      footer = "  chainfs retention clear /logs")
  static final class ClearPolicy extends DirectoryCommand {
    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      client.setRetention(path, null);
    }
  }
}
