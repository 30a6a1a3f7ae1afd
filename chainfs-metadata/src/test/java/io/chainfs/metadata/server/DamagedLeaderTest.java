package io.chainfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DamagedLeaderTest {
  private static final int MEMBER_COUNT = 3;

  @TempDir Path directory;
  private final List<MetadataServer> servers = new ArrayList<>();
  private ServerFixture fixture;

  @AfterEach
  void closeAll() {
    servers.forEach(MetadataServer::close);
    fixture.close();
  }

  @Test
  void readOfADamagedTableIsAnsweredByTheNextLeader() throws IOException {
    fixture = new ServerFixture(directory, MEMBER_COUNT);
    for (int index = 0; index < MEMBER_COUNT; index++) {
      MetadataServer.format(fixture.getSettings(index));
    }
    startServers();
    // The entries fill several table blocks, which the restart removes from the caches.
    List<String> paths =
        IntStream.range(100, 200).mapToObj(index -> "/" + index + "x".repeat(240)).toList();
    for (String path : paths) {
      fixture.createDirectory(path);
    }
    servers.forEach(MetadataServer::close);
    startServers();
    Path store = fixture.getDirectory(fixture.awaitLeader()).resolve("working-store");
    List<Path> tables =
        DurableFiles.listDirectory(store).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .toList();
    assertThat(tables).isNotEmpty();
    for (Path table : tables) {
      Files.write(table, new byte[(int) Files.size(table)], StandardOpenOption.WRITE);
    }

    assertThat(fixture.listRoot()).isEqualTo(paths);
  }

  private void startServers() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      servers.add(MetadataServer.start(fixture.getSettings(index)));
    }
    fixture.awaitLeader();
  }
}
