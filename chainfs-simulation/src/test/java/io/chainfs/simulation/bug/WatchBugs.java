package io.chainfs.simulation.bug;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Changes the first events that a watcher gets from another metadata member. */
final class WatchBugs implements PlantedBug {
  private final UnaryOperator<WatchResponse.Builder> modifier;
  private final Map<String, String> lastMembersByWatcher = new HashMap<>();

  private WatchBugs(UnaryOperator<WatchResponse.Builder> modifier) {
    this.modifier = modifier;
  }

  /** A new leader continues a watch after its own newest event. */
  static PlantedBug skipEventsAtFailover() {
    return new WatchBugs(WatchResponse.Builder::clearEvents);
  }

  /** A new leader delivers one event twice. */
  static PlantedBug repeatEventAtFailover() {
    return new WatchBugs(
        response -> response.addEvents(response.getEvents(response.getEventsCount() - 1)));
  }

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.isSuccessfulResponse(NamespaceMethods.WATCH)) {
      WatchResponse response = frame.parseResponse(NamespaceMethods.WATCH);
      if (response.getEventsCount() > 0) {
        String lastMember = lastMembersByWatcher.put(frame.getDestination(), frame.getSource());
        if (lastMember != null && !lastMember.equals(frame.getSource())) {
          frame.replaceMessage(modifier.apply(response.toBuilder()).build());
        }
      }
    }
  }
}
