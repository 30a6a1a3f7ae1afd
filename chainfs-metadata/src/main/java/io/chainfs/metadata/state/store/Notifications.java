package io.chainfs.metadata.state.store;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Collects the notifications of one log entry until it is completely applied. */
public final class Notifications {
  private final List<Consumer<StateListener>> events = new ArrayList<>();
  private final Set<Long> deletionStorageIds = new LinkedHashSet<>();

  public void add(Consumer<StateListener> event) {
    events.add(event);
  }

  public void addDeletionQueued(long storageId) {
    if (deletionStorageIds.add(storageId)) {
      events.add(listener -> listener.onDeletionQueued(storageId));
    }
  }

  public void deliverEvents(StateListener listener) {
    events.forEach(event -> event.accept(listener));
    events.clear();
    deletionStorageIds.clear();
  }
}
