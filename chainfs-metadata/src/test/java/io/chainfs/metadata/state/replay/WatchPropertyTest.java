package io.chainfs.metadata.state.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.event.EventIndex;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.event.WatchFilter;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.WatchRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The generator knows every command, so a new one that changes the tree needs its events. */
class WatchPropertyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eventsReproduceTheListingAfterEveryCommand(long seed) throws ChainFsException {
    Random random = new Random(seed);
    CommandGenerator generator = new CommandGenerator(random);
    MetadataState state = new MetadataState(new InMemoryKeyValueStore(), 1000);
    EventReader reader = state.getEventReader();
    Map<WatchFilter, WatchedTree> trees = new LinkedHashMap<>();
    EventIndex eventIndex = new EventIndex();
    long timeMillis = 1000;
    for (int index = 1; index <= 1500; index++) {
      Command command = generator.generateCommand(state);
      // The queue outlasts each command, so that its events can be read.
      if (command.hasExpireEvents()) {
        continue;
      }
      long offset = EventReader.getOffset(reader.log().getBounds().getTail());
      int elapsedMillis = random.nextInt(50) == 0 ? 60_000 : 1;
      timeMillis += elapsedMillis;
      LogEntry entry =
          LogEntry.newBuilder()
              .setFormatVersion(MetadataState.FORMAT_VERSION)
              .setTimeMillis(timeMillis)
              .setElapsedMillis(elapsedMillis)
              .addCommands(command)
              .build();
      state.applyEntry(state.getAppliedIndex() + 1, entry, new StateListener() {});
      // A change of permissions shows or hides entries without an event.
      if (trees.isEmpty() || command.hasSetAttributes()) {
        for (WatchFilter filter : createFilters()) {
          trees.put(filter, new WatchedTree(state, filter.caller(), filter.path()));
        }
        continue;
      }
      for (Map.Entry<WatchFilter, WatchedTree> tree : trees.entrySet()) {
        tree.getValue()
            .verifyEvents(
                reader.readPage(tree.getKey(), offset, eventIndex).response().getEventsList(),
                state);
      }
    }
    // A new index has no segment that a page could skip.
    for (WatchFilter filter : createFilters()) {
      for (long offset = 0; offset < 2 * reader.log().getBounds().getTail(); offset += 37) {
        assertThat(reader.readPage(filter, offset, eventIndex).response())
            .isEqualTo(reader.readPage(filter, offset, new EventIndex()).response());
      }
    }
  }

  private static List<WatchFilter> createFilters() throws ChainFsException {
    List<WatchFilter> filters = new ArrayList<>();
    for (String user : List.of("", "alice", "bob")) {
      Caller caller = Caller.newBuilder().setUser(user).setRestricted(!user.isEmpty()).build();
      for (String path : List.of("/", "/a", "/a/b")) {
        filters.add(
            EventReader.createFilter(
                caller, WatchRequest.newBuilder().setPath(path).setReportAppends(true).build()));
      }
    }
    return filters;
  }
}
