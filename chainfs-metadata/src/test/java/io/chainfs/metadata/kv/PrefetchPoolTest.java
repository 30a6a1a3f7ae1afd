package io.chainfs.metadata.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PrefetchPoolTest {
  /** A lookup that outlived the call could read a closed database. */
  @Test
  void waitsForAllLookupsAlthoughOneFails() {
    AtomicInteger finishedCount = new AtomicInteger();
    Runnable slowLookup =
        () -> {
          LockSupport.parkNanos(5_000_000);
          finishedCount.incrementAndGet();
        };
    List<Runnable> lookups = new ArrayList<>(Collections.nCopies(100, slowLookup));
    lookups.add(
        0,
        () -> {
          throw new IllegalStateException("injected failure");
        });

    try (PrefetchPool pool = new PrefetchPool()) {
      pool.runLookups(lookups);
      assertThat(finishedCount).hasValue(100);
    }
  }
}
