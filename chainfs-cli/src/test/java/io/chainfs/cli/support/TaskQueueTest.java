package io.chainfs.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TaskQueueTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void tasksRunAlthoughNoThreadCanStart() throws IOException {
    ThreadFactory exhaustedFactory =
        task ->
            new Thread(task) {
              @Override
              public synchronized void start() {
                throw new OutOfMemoryError("unable to create native thread");
              }
            };
    AtomicInteger taskCount = new AtomicInteger();

    try (TaskQueue queue = new TaskQueue(4, error -> {}, exhaustedFactory)) {
      for (int index = 0; index < 10; index++) {
        queue.submit(1, taskCount::incrementAndGet);
      }
    }

    assertThat(taskCount).hasValue(10);
  }
}
