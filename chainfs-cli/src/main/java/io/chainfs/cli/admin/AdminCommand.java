package io.chainfs.cli.admin;

import picocli.CommandLine.Command;

/** The parent of the operators' commands. */
@Command(
    name = "admin",
    description = "Inspect and operate a cluster.",
    subcommands = {
      StatusCommand.class,
      NodesCommand.class,
      OpenFilesCommand.class,
      RecoveriesCommand.class,
      AcceptDirectoriesCommand.class,
      DeclareLostCommand.class,
      DecommissionCommand.class,
      MaintenanceCommand.class,
      QuarantineCommand.class,
      MembersCommand.class,
      ReloadCommand.class,
      ReplaceMemberCommand.class,
      RotateTokenKeyCommand.class,
      UpgradeCommand.class,
      BackupCommand.class
    },
    footer = "  chainfs admin nodes")
public final class AdminCommand {}
