package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ExpireEventsCommand;
import io.chainfs.metadata.state.event.EventIndex;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class EventTest {
  private static final Caller BOB = Caller.newBuilder().setUser("bob").setRestricted(true).build();

  private final StateFixture fixture = new StateFixture();
  private final String startCursor = getCursor();

  @Test
  void replacementsAndEditsNameEveryFile() throws ChainFsException {
    fixture.createClosedFile("/w/a", 10);
    fixture.createClosedFile("/w/b", 20);
    fixture.createClosedFile("/w/c", 30);
    String cursor = getCursor();
    fixture.applyCommand(Commands.concatFiles("/w/a", "/w/b"));
    fixture.applyCommand(Commands.truncateFile("/w/a", 5));
    fixture.applyCommand(Commands.renamePath("/w/a", "/w/c", true));
    fixture.applyCommand(Commands.createFile("/w/c", true));
    fixture.applyCommand(Commands.startRecovery("/w/c", 0));
    fixture.applyCommand(Commands.appendFile("/w/c"));
    assertThat(describeEvents(ADMIN, "/w", cursor))
        .containsExactly(
            "DELETE /w/b",
            "CLOSE /w/a",
            "TRUNCATE /w/a",
            "DELETE /w/c",
            "RENAME /w/a /w/c",
            "DELETE /w/c",
            "CREATE /w/c",
            "CLOSE /w/c");
  }

  @Test
  void movesAcrossTheBoundaryAreCreationsAndDeletions() throws ChainFsException {
    fixture.createClosedFile("/p/wx/a", 10);
    fixture.applyCommand(Commands.createDirectories("/p/w"));
    String cursor = getCursor();
    fixture.applyCommand(Commands.renamePath("/p/wx/a", "/p/w/a", false));
    fixture.applyCommand(Commands.renamePath("/p/w/a", "/p/wx/a", false));
    fixture.applyCommand(Commands.renamePath("/p", "/q", false));
    fixture.createClosedFile("/q/w/b", 10);
    fixture.applyCommand(Commands.renamePath("/q", "/p", false));
    fixture.applyCommand(Commands.moveToTrash("/p/w"));
    fixture.applyCommand(Commands.restoreFromTrash("/p/w", 0, "/p/w"));
    assertThat(describeEvents(ADMIN, "/p/w", cursor))
        .containsExactly(
            "CREATE /p/w/a moved",
            "CLOSE /p/w/a",
            "DELETE /p/w/a moved",
            "DELETE /p moved",
            "CREATE /p moved",
            "DELETE /p/w",
            "CREATE /p/w moved");
  }

  @Test
  void cursorOfEachEventSelectsTheLaterOnes() throws ChainFsException {
    fixture.createClosedFile("/a", 10);
    fixture.createClosedFile("/w/b", 10);
    fixture.applyCommand(Commands.renamePath("/a", "/w/a", false));
    List<NamespaceEvent> events = readEvents(ADMIN, "/w", startCursor);
    assertThat(events).hasSize(5);
    fixture.reloadState();
    for (int index = 0; index < events.size(); index++) {
      assertThat(readEvents(ADMIN, "/w", events.get(index).getCursor()))
          .isEqualTo(events.subList(index + 1, events.size()));
    }
  }

  @Test
  void userSeesOnlyNamesThatWereListable() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/w/private/public"));
    fixture.applyCommand(Commands.setAttributes("/w/private", "alice", "staff", 0711));
    String cursor = getCursor();
    fixture.createFile("/w/private/public/a");
    fixture.createFile("/w/private/secret");
    fixture.applyCommand(Commands.renamePath("/w/private/secret", "/w/b", false));
    assertThat(describeEvents(BOB, "/w/private/public", cursor))
        .containsExactly("CREATE /w/private/public/a");
    EventReader reader = fixture.state.getEventReader();
    WatchRequest request = WatchRequest.newBuilder().setPath("/w/private").build();
    assertThatThrownBy(() -> reader.checkAccess(EventReader.createFilter(BOB, request), false))
        .hasMessageContaining("permission denied");

    fixture.applyCommand(Commands.setAttributes("/w/private", "alice", "staff", 0755));
    assertThat(describeEvents(BOB, "/w", cursor)).containsExactly("CREATE /w/b moved");
  }

  @Test
  void cursorExpiresOnlyWithItsNextEvent() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/a/b/c"));
    String idleCursor = getCursor();
    fixture.advanceClock(Duration.ofSeconds(11));
    fixture.applyCommand(Commands.createDirectories("/d"));
    expireEvents(10_000, Long.MAX_VALUE);
    assertThat(describeEvents(ADMIN, "/", idleCursor)).containsExactly("CREATE /d");
    assertRefused(startCursor, ErrorCode.CURSOR_EXPIRED, "watch.retention");
  }

  @Test
  void pagesCoverALongQueueAndItsSizeIsBounded() throws ChainFsException {
    for (int index = 0; index < 2500; index++) {
      fixture.applyCommand(Commands.createDirectories("/" + index + "x".repeat(index % 1000)));
    }
    assertThat(readEvents(ADMIN, "/", startCursor))
        .extracting(NamespaceEvent::getFileId)
        .hasSize(2500)
        .doesNotHaveDuplicates()
        .isSorted();
    for (int step = 0; step < 5; step++) {
      expireEvents(Long.MAX_VALUE, 4096);
    }
    assertThat(fixture.loadTable(Table.EVENTS)).hasSizeBetween(7, 9);
  }

  @Test
  void restoreInvalidatesEveryEarlierCursor() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/a"));
    String cursor = getCursor();
    fixture.restoreState(1 << 20);
    String restoredCursor = getCursor();
    fixture.applyCommand(Commands.createDirectories("/b"));
    assertRefused(startCursor, ErrorCode.CURSOR_EXPIRED, "restore");
    assertRefused(cursor, ErrorCode.CURSOR_EXPIRED, "restore");
    assertThat(describeEvents(ADMIN, "/", restoredCursor)).containsExactly("CREATE /b");
  }

  @Test
  void levelFourStoresNoEvent() {
    StateFixture unfinalized = new StateFixture(4);
    unfinalized.createClosedFile("/a/b", 10);
    unfinalized.applyCommand(Commands.renamePath("/a", "/c", false));
    unfinalized.applyCommand(Commands.moveToTrash("/c"));
    unfinalized.applyCommand(Commands.restoreFromTrash("/c", 0, "/c"));
    assertThat(unfinalized.loadTable(Table.EVENTS)).isEmpty();
  }

  @Property(tries = 200, seed = "1")
  void inventedCursorIsRefused(
      @ForAll @Chars({'0', '0', '1', '3', 'f', '-'}) @StringLength(min = 15, max = 17)
          String text) {
    assertThatThrownBy(() -> fixture.state.getEventReader().parseCursor(text + "0123456789abcdef"))
        .isInstanceOf(ChainFsException.class);
  }

  private void expireEvents(long retentionMillis, long retentionBytes) {
    fixture.applyCommand(
        Command.newBuilder()
            .setExpireEvents(
                ExpireEventsCommand.newBuilder()
                    .setRetentionMillis(retentionMillis)
                    .setRetentionBytes(retentionBytes)));
  }

  private void assertRefused(String cursor, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> readEvents(ADMIN, "/", cursor))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            ChainFsException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private String getCursor() {
    return fixture.state.getEventReader().getCurrentCursor();
  }

  private List<NamespaceEvent> readEvents(Caller caller, String path, String cursor)
      throws ChainFsException {
    EventReader reader = fixture.state.getEventReader();
    WatchRequest request = WatchRequest.newBuilder().setPath(path).build();
    WatchResponse page =
        reader
            .readPage(
                EventReader.createFilter(caller, request),
                reader.parseCursor(cursor),
                new EventIndex())
            .response();
    List<NamespaceEvent> events = new ArrayList<>(page.getEventsList());
    if (page.getHasMore()) {
      events.addAll(readEvents(caller, path, page.getCursor()));
    }
    return events;
  }

  private List<String> describeEvents(Caller caller, String path, String cursor)
      throws ChainFsException {
    return readEvents(caller, path, cursor).stream()
        .map(
            event ->
                String.join(
                        " ",
                        event.getType().name().substring("EVENT_".length()),
                        event.getPath(),
                        event.getMoved() ? "moved" : event.getDestination())
                    .strip())
        .toList();
  }
}
