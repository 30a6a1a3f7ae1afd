package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.file.DiskUsageCommand;
import io.chainfs.cli.file.FindCommand;
import io.chainfs.cli.file.ListCommand;
import io.chainfs.cli.lifecycle.TrashCommand;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.transfer.AppendCommand;
import io.chainfs.cli.transfer.CopyCommand;
import io.chainfs.cli.transfer.PutCommand;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Recursive commands skip no entry silently, and their copies expose nothing. */
class RecursiveCommandsIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  private final String root = "/" + UUID.randomUUID();
  private final StringWriter errorOutput = new StringWriter();
  private ChainFsClient client;

  /** Renames a directory when the command prints the entry before it. */
  private final class RenamingWriter extends StringWriter {
    private boolean renamed;

    @Override
    public void write(String text, int offset, int length) {
      super.write(text, offset, length);
      if (!renamed && text.contains(root + "/b")) {
        renamed = true;
        try {
          client.rename(root + "/c", root + "/a/moved");
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  @BeforeEach
  void connectClient() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void findPrintsEachFileOfARenamedDirectoryOnce() throws IOException {
    assertThat(runBesideRename(new FindCommand(), root))
        .containsOnlyOnce("/a/moved/record")
        .containsOnlyOnce(root + "/b");
  }

  @Test
  void recursiveListingPrintsTheFilesOfARenamedDirectory() throws IOException {
    assertThat(runBesideRename(new ListCommand(), "-R", root)).containsOnlyOnce("/a/moved/record");
  }

  @Test
  void diskUsageCountsARenamedDirectory() throws IOException {
    assertThat(runBesideRename(new DiskUsageCommand(), root))
        .containsPattern("(?m)^101 +" + root + "$");
  }

  @Test
  void diskUsageCountsAReplacedFileOnce() throws IOException {
    writeFile(root + "/a", 10);
    client.createDirectories(root + "/b");
    StringWriter output =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            if (getBuffer().length() == 0) {
              try (OutputStream file =
                  client.create(root + "/a", CreateOptions.DEFAULT.withOverwrite(true))) {
                file.write(new byte[10]);
                client.delete(root + "/b");
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
            super.write(text, offset, length);
          }
        };

    assertThat(runCommand(new DiskUsageCommand(), output, root)).isZero();
    assertThat(output.toString()).containsPattern("(?m)^10 +" + root + "$");
  }

  @Test
  void recursiveRestoreReportsTheFormerContentOfARecreatedDirectory() throws IOException {
    writeFile(root + "/day/old", 1);
    writeFile(root + "/day/current", 1);
    client.getTrash().delete(root + "/day/old", false);
    client.getTrash().delete(root, true);
    client.createDirectories(root + "/day");

    assertThat(runCommand(new TrashCommand(), "restore", "-r", root + "/day")).isOne();
    assertThat(errorOutput.toString()).contains("its ancestor " + root + " can be restored");
  }

  @Test
  void recursiveRestoreReportsEarlierDeletions() throws IOException {
    for (int length : List.of(1, 2)) {
      writeFile(root + "/log", length);
      client.getTrash().delete(root + "/log", false);
    }

    assertThat(runCommand(new TrashCommand(), "restore", "-r", root)).isOne();
    assertThat(errorOutput.toString())
        .hasLineCount(1)
        .contains("an earlier deletion of " + root + "/log");
    assertThat(client.getStatus(root + "/log").length()).isEqualTo(2);
  }

  @Test
  void recursiveRestoreRefusesADirectoryThatWasDeletedWithItsAncestor() throws IOException {
    writeFile(root + "/table/old", 1);
    writeFile(root + "/table/current", 1);
    client.getTrash().delete(root + "/table/old", false);
    client.getTrash().delete(root, true);

    assertThat(runCommand(new TrashCommand(), "restore", "-r", root + "/table")).isOne();
    assertThat(errorOutput.toString()).contains("its ancestor " + root + " can be restored");
    assertThat(runCommand(new TrashCommand(), "restore", "-r", root)).isZero();
    assertThat(client.listDirectory(root + "/table")).hasSize(2);
  }

  @Test
  void copyGivesAnotherGroupNoAccess() throws IOException {
    createPayroll();

    assertThat(runCommand(new CopyCommand(), root + "/payroll", root + "/copy")).isZero();
    assertThat(runCommand(new CopyCommand(), root + "/payroll/file", root + "/payroll/copy"))
        .isZero();

    assertThat(client.getStatus(root + "/copy").mode()).isEqualTo(0700);
    assertThat(client.getStatus(root + "/copy/file").mode()).isEqualTo(0600);
    assertThat(client.getStatus(root + "/payroll/copy").mode()).isEqualTo(0640);
  }

  @Test
  void preservingCopyIsPrivateUntilItHasItsGroup() throws IOException {
    createPayroll();
    client.create(root + "/payroll/existing").close();
    client.create(root + "/copy/payroll/existing").close();
    List<FileStatus> statuses = new ArrayList<>();
    // The existing file is an error, which the command prints before it finishes the directory.
    StringWriter observer =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            try {
              statuses.add(client.getStatus(root + "/copy/payroll"));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };

    new CommandLine(new CopyCommand())
        .setErr(new PrintWriter(observer))
        .execute("-p", root + "/payroll", root + "/copy", "--uri", CLUSTER.getUri().toString());

    assertThat(statuses).isNotEmpty().allMatch(status -> status.mode() == 0700);
    assertThat(client.getStatus(root + "/copy/payroll"))
        .extracting(FileStatus::group, FileStatus::mode)
        .containsExactly("accounting", 0750);
    assertThat(client.getStatus(root + "/copy/payroll/file").mode()).isEqualTo(0640);
  }

  @Test
  void uploadKeepsPrivateEntriesPrivate(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "secret");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));

    assertThat(runCommand(new PutCommand(), directory.toString(), root + "/keys")).isZero();

    assertThat(runCommand(new AppendCommand(), file.toString(), root + "/appended")).isZero();

    assertThat(client.getStatus(root + "/appended").mode()).isEqualTo(0640);
    assertThat(client.getStatus(root).mode()).isEqualTo(0755);
    assertThat(client.getStatus(root + "/keys").mode()).isEqualTo(0700);
    assertThat(client.getStatus(root + "/keys/key").mode()).isEqualTo(0640);
  }

  @Test
  void uploadFitsAQuotaThatItsReservationsExceed(@TempDir Path directory) throws IOException {
    for (int index = 0; index < 40; index++) {
      Files.write(directory.resolve("file-" + index), new byte[3000]);
    }
    client.createDirectories(root);
    client.setQuota(root, new Quota(40L * 3000, null));

    assertThat(runCommand(new PutCommand(), directory.toString(), root))
        .as("%s", errorOutput)
        .isZero();
    assertThat(client.getUsage(root).fileCount()).isEqualTo(40);
  }

  private void createPayroll() throws IOException {
    client.createDirectories(root + "/payroll", 0750);
    client.setOwner(root + "/payroll", "alice", "accounting");
    client.create(root + "/payroll/file", CreateOptions.DEFAULT.withMode(0640)).close();
  }

  private String runBesideRename(Object command, String... arguments) throws IOException {
    client.createDirectories(root + "/a");
    writeFile(root + "/b", 1);
    writeFile(root + "/c/record", 100);
    RenamingWriter output = new RenamingWriter();

    assertThat(runCommand(command, output, arguments)).as("%s", errorOutput).isZero();
    assertThat(output.renamed).isTrue();
    return output.toString();
  }

  private int runCommand(Object command, String... arguments) {
    return runCommand(command, new StringWriter(), arguments);
  }

  private int runCommand(Object command, StringWriter output, String... arguments) {
    return new CommandLine(command)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errorOutput))
        .execute(
            Stream.concat(Stream.of(arguments), Stream.of("--uri", CLUSTER.getUri().toString()))
                .toArray(String[]::new));
  }

  private void writeFile(String path, int length) throws IOException {
    try (OutputStream output = client.create(path)) {
      output.write(new byte[length]);
    }
  }
}
