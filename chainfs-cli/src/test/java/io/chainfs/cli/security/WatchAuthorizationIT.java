package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import io.chainfs.client.Precondition;
import io.chainfs.client.WatchEvent;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchAuthorizationIT extends SecureClusterTestBase {
  @Test
  void watchShowsOnlyWhatItsUserCouldList() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    ChainFsClient member = connectClient(Role.USER, "reader", "logs");
    ChainFsClient other = connectClient(Role.USER, "other");
    String cursor = owner.getWatchCursor();
    owner.createDirectories(directory + "/group", 0750);
    owner.createDirectories(directory + "/group/secret");
    owner.rename(directory + "/group/secret", directory + "/published");
    assertDenied("other", () -> other.watch(directory + "/group"));
    assertDenied("other", () -> other.watch(directory + "/group", cursor));
    Precondition probe = new Precondition(directory + "/group/secret");
    assertDenied("other", () -> other.withPreconditions(probe).createDirectories(directory));
    // Later permissions do not reveal earlier names.
    owner.setMode(directory + "/group", 0755);

    assertThat(listEvents(member, directory, cursor))
        .containsExactly("CREATE /group", "CREATE /group/secret", "RENAME /group/secret");
    assertThat(listEvents(other, directory, cursor))
        .containsExactly("CREATE /group", "CREATE /published");
    try (ChainFsWatch watch = other.watch(directory)) {
      owner.setMode(directory, 0711);
      assertDenied("other", () -> watch.poll(Duration.ZERO));
    }
  }

  @Test
  void followerDeliversOnlyWhatItsUserCanRead() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    owner.createDirectories(directory + "/hidden", 0711);
    writeFile(owner, directory + "/hidden/file", 0644, createContent(1));
    writeFile(owner, directory + "/private", 0600, createContent(2));
    writeFile(owner, directory + "/public", 0644, createContent(3));
    List<String> updates = new ArrayList<>();
    try (DirectoryFollower follower =
        connectClient(Role.USER, "other").followDirectory(directory, new DirectoryPosition())) {
      while (!updates.containsAll(List.of("ERROR /private", "CLOSE /public"))) {
        for (LogUpdate update : follower.poll(CALL_TIMEOUT)) {
          updates.add(update.type() + " " + update.path().substring(directory.length()));
        }
      }
    }
    assertThat(updates)
        .noneMatch(update -> update.contains("hidden"))
        .filteredOn(update -> update.startsWith("DATA"))
        .containsExactly("DATA /public");
  }

  @Test
  void followerReadsBelowAnUnlistableAncestor() throws IOException {
    String directory = createDirectory(0711) + "/logs";
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    owner.createDirectories(directory, 0755);
    writeFile(owner, directory + "/file", 0644, createContent(1));
    try (DirectoryFollower follower =
        connectClient(Role.USER, "other").followDirectory(directory, new DirectoryPosition())) {
      awaitUpdate(follower, LogUpdate.Type.DATA, directory + "/file");
    }
  }

  @Test
  void followerRetriesADeniedFileAfterAChangeOfItsMode() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    writeFile(owner, directory + "/file", 0600, createContent(1));
    try (DirectoryFollower follower =
        connectClient(Role.USER, "other").followDirectory(directory, new DirectoryPosition())) {
      awaitUpdate(follower, LogUpdate.Type.ERROR, directory + "/file");
      owner.setMode(directory + "/file", 0644);
      awaitUpdate(follower, LogUpdate.Type.DATA, directory + "/file");
    }
  }

  /** {@code cp -a} and rsync create a private directory, and set its mode after its content. */
  @Test
  void followerFindsTheFilesOfACopiedTree() throws IOException {
    String directory = createDirectory(0755);
    ChainFsClient owner = connectClient(Role.USER, "ingest");
    writeFile(owner, directory + "/first", 0644, createContent(1));
    try (DirectoryFollower follower =
        connectClient(Role.USER, "other").followDirectory(directory, new DirectoryPosition())) {
      awaitUpdate(follower, LogUpdate.Type.DATA, directory + "/first");
      owner.createDirectories(directory + "/tree", 0700);
      owner.createDirectories(directory + "/tree/inner", 0700);
      writeFile(owner, directory + "/tree/inner/file", 0644, createContent(2));
      owner.setMode(directory + "/tree/inner", 0755);
      owner.setMode(directory + "/tree", 0755);
      awaitUpdate(follower, LogUpdate.Type.DATA, directory + "/tree/inner/file");
    }
  }

  private static void awaitUpdate(DirectoryFollower follower, LogUpdate.Type type, String path)
      throws IOException {
    List<LogUpdate> updates;
    do {
      updates = follower.poll(CALL_TIMEOUT);
      assertThat(updates).as("updates before %s of %s", type, path).isNotEmpty();
    } while (updates.stream()
        .noneMatch(update -> update.type() == type && update.path().equals(path)));
  }

  private static List<String> listEvents(ChainFsClient client, String directory, String cursor)
      throws IOException {
    try (ChainFsWatch watch = client.watch(directory, cursor)) {
      List<WatchEvent> events = watch.poll(CALL_TIMEOUT);
      return events.stream()
          .map(event -> event.type() + " " + event.path().substring(directory.length()))
          .toList();
    }
  }
}
