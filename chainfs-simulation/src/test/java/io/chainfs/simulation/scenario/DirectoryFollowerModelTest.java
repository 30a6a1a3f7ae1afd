package io.chainfs.simulation.scenario;

import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static io.chainfs.protocol.message.EventType.EVENT_DELETE;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The property {@code follower.seed.count} selects more seeds. */
class DirectoryFollowerModelTest {
  private static final long SEED_COUNT = Long.getLong("follower.seed.count", 100);

  /** Each changes the events as a follower with that bug would see them. */
  enum PlantedBug {
    IGNORES_APPENDS(event -> Stream.of(event).filter(kept -> kept.getType() != EVENT_APPEND)),
    IGNORES_ARRIVED_DIRECTORIES(
        event ->
            Stream.of(event)
                .filter(kept -> kept.getType() != EVENT_CREATE || !kept.getDirectory())),
    MISSES_TRUNCATIONS_OF_NEW_FILES(
        event ->
            Stream.of(
                event.getType() == EVENT_CREATE && !event.getMoved()
                    ? event.toBuilder().setTruncationCount(1).build()
                    : event)),
    TAKES_RENAMES_FOR_DELETIONS(
        event ->
            Stream.of(
                event.getDestination().isEmpty()
                    ? event
                    : event.toBuilder().setType(EVENT_DELETE).clearDestination().build()));

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final Function<NamespaceEvent, Stream<NamespaceEvent>> modifier;

    PlantedBug(Function<NamespaceEvent, Stream<NamespaceEvent>> modifier) {
      this.modifier = modifier;
    }

    void interceptFrame(SimulatedFrame frame) {
      if (frame.isSuccessfulResponse(NamespaceMethods.WATCH)) {
        WatchResponse response = frame.parseResponse(NamespaceMethods.WATCH);
        frame.replaceMessage(
            response.toBuilder()
                .clearEvents()
                .addAllEvents(response.getEventsList().stream().flatMap(modifier).toList())
                .build());
      }
    }
  }

  @Test
  void eachByteIsDeliveredOnceOrItsLossIsReported() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> runHistory(seed, frame -> {}))
                    .as("seed=%d", seed)
                    .doesNotThrowAnyException());
  }

  @ParameterizedTest
  @EnumSource
  void modelFindsPlantedBug(PlantedBug bug) {
    assertThatThrownBy(
            () ->
                LongStream.rangeClosed(1, 200)
                    .forEach(seed -> runHistory(seed, bug::interceptFrame)))
        .hasMessageContaining(FollowerModel.VIOLATION_PREFIX);
  }

  private static void runHistory(long seed, Consumer<SimulatedFrame> interceptor) {
    FollowedHistory history = new FollowedHistory(seed);
    history.network.addInterceptor(interceptor);
    history.runHistory();
  }
}
