package io.chainfs.cli.server;

import java.lang.management.ManagementFactory;

/** Shenandoah's first pause takes milliseconds instead of 0.5 ms, so it precedes all requests. */
final class FirstCollection {
  private FirstCollection() {}

  static void runCollection() {
    if (ManagementFactory.getGarbageCollectorMXBeans().stream()
        .anyMatch(collector -> collector.getName().startsWith("Shenandoah"))) {
      System.gc();
    }
  }
}
