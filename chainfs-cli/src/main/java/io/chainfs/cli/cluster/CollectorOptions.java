package io.chainfs.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The garbage collector of a local node. bin/chainfs selects the same one for servers. */
final class CollectorOptions {
  /**
   * The first interval bounds the part of the heap that is ever used. The last two options avoid
   * safepoints, which wait for every thread to get a core. See journal/garbage-collection.md.
   */
  static final List<String> CONCURRENT =
      List.of(
          "-XX:+UseShenandoahGC",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:ShenandoahGuaranteedGCInterval=30000",
          "-XX:-ClassUnloading",
          "-XX:GuaranteedSafepointInterval=60000");

  private static final Pattern SELECTION = Pattern.compile("-XX:\\+Use\\w+GC");

  private CollectorOptions() {}

  /** Returns both lists, without a default collector that the user replaces or this JVM lacks. */
  static List<String> mergeOptions(List<String> defaults, List<String> userOptions) {
    List<String> options = new ArrayList<>(defaults);
    if (userOptions.stream().anyMatch(SELECTION.asMatchPredicate())) {
      options.removeIf(SELECTION.asMatchPredicate());
    }
    if (options.stream().anyMatch(option -> option.contains("Shenandoah")) && !hasShenandoah()) {
      options.removeIf(option -> option.contains("Shenandoah"));
    }
    options.addAll(userOptions);
    return options;
  }

  /** Oracle's builds omit it. */
  private static boolean hasShenandoah() {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("ShenandoahGCMode");
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
