package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(RequiresFuse.class)
class MountAuthorizationIT extends SecureClusterTestBase {
  @Test
  void mountActsAsUserOfItsCertificate() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient admin = connectClient(Role.ADMIN, "operator");
    writeFile(admin, directory + "/private", 0600, createContent(10));
    Map<String, String> settings =
        Map.of("tls.directory", issueCertificate(Role.USER, "ingest").toString());
    try (MountProcess mount = new MountProcess(CLUSTER.getUri().toString(), "/", settings)) {
      String output =
          Shell.runScript(
              Map.of("MOUNT", mount.getDirectory(), "DIRECTORY", directory),
              """
              cd "$MOUNT$DIRECTORY"
              echo abc >log
              df . >/dev/null
              cat private || tee -a private </dev/null || chmod 644 private || mkdir ../new || cat log
              """);

      assertThat(output.lines()).hasSize(5).endsWith("abc");
      assertThat(output.lines().limit(4)).allMatch(line -> line.endsWith("Permission denied"));
      admin.createDirectories(directory + "/hidden", 0700);
      String checks =
          """
          python3 - <<'END'
          import contextlib, os
          print(os.access("private", os.R_OK), os.access("log", os.R_OK | os.W_OK))
          with contextlib.suppress(PermissionError):
              print(os.open("hidden", os.O_DIRECTORY))
          END
          """;
      assertThat(
              Shell.runScript(Map.of(), "cd '" + mount.getDirectory() + directory + "'; " + checks))
          .isEqualTo("False True\n");
      assertThat(admin.getStatus(directory + "/log").owner()).isEqualTo("ingest");
      // Without this option, the kernel refuses every other local user.
      assertThat(Files.readAllLines(Path.of("/proc/self/mounts")))
          .filteredOn(line -> line.contains(mount.getDirectory().toString()))
          .singleElement()
          .asString()
          .contains("nosuid")
          .doesNotContain("allow_other");
    }
  }
}
