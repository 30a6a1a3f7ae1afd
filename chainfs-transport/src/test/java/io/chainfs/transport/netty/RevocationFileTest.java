package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationFileTest {
  @TempDir Path directory;

  @Test
  void keepsTheIdsOfOtherProcessesAndIgnoresOtherLines() throws IOException {
    RevocationFile first = new RevocationFile(directory, null);
    assertThat(first.readIds()).isEmpty();
    Files.writeString(
        directory.resolve(TlsContext.KNOWN_REVOCATIONS_FILE), "\r\n0000000a-1 \r\ntext");

    first.storeIds(List.of("0000000a-2"));

    assertThat(new RevocationFile(directory, null).readIds())
        .containsExactly("0000000a-1", "0000000a-2");
  }

  @Test
  void usesTheStateDirectoryIfTheTlsDirectoryIsNotWritable() {
    Path unwritable = directory.resolve("absent");
    new RevocationFile(unwritable, null).storeIds(List.of("0000000a-1"));
    new RevocationFile(unwritable, directory + ":/other").storeIds(List.of("0000000a-2"));

    assertThat(new RevocationFile(unwritable, directory.toString()).readIds())
        .containsExactly("0000000a-2");
  }
}
