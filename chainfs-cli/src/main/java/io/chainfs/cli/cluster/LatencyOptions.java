package io.chainfs.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The collector and compiler options of a local node. bin/chainfs sets the same for servers. */
final class LatencyOptions {
  private static final String INLINE_CACHE_OPTION = "-XX:InlineCacheBufferSize=524288";
  static final String NO_NOTIFICATION_THREAD_OPTION = "-XX:-UseNotificationThread";
  private static final Set<String> OPTIONS_ABSENT_FROM_JAVA_25 =
      Set.of(INLINE_CACHE_OPTION, NO_NOTIFICATION_THREAD_OPTION);
  private static final Map<String, Boolean> SUPPORT_BY_OPTION = new ConcurrentHashMap<>();

  /**
   * The first interval bounds the part of the heap that is ever used. The last three options avoid
   * safepoints, which wait for every thread to get a core. See journal/garbage-collection.md.
   */
  static final List<String> CONCURRENT =
      List.of(
          "-XX:+UseShenandoahGC",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:ShenandoahGuaranteedGCInterval=30000",
          "-XX:-ClassUnloading",
          "-XX:GuaranteedSafepointInterval=60000",
          INLINE_CACHE_OPTION);

  /** Compilers yield to the event loops. The policy prints a warning unless the user is root. */
  static final List<String> BACKGROUND_COMPILATION =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          "-XX:CompilerThreadPriority=10",
          "-XX:JavaPriority9_To_OSPriority=0",
          "-XX:JavaPriority10_To_OSPriority=0",
          "-XX:-PrintWarnings");

  private static final Pattern SELECTION = Pattern.compile("-XX:\\+Use\\w+GC");

  private LatencyOptions() {}

  /** Returns both lists, without the defaults that the user replaces or this JVM lacks. */
  static List<String> mergeOptions(List<String> defaults, List<String> userOptions) {
    List<String> options = new ArrayList<>(defaults);
    if (userOptions.stream().anyMatch(SELECTION.asMatchPredicate())) {
      options.removeIf(SELECTION.asMatchPredicate());
    }
    if (options.stream().anyMatch(option -> option.contains("Shenandoah"))
        && !isSupported("-XX:+UseShenandoahGC")) {
      options.removeIf(option -> option.contains("Shenandoah"));
    }
    options.removeIf(
        option -> OPTIONS_ABSENT_FROM_JAVA_25.contains(option) && !isSupported(option));
    options.addAll(userOptions);
    return options;
  }

  /** Oracle's builds omit Shenandoah. */
  private static boolean isSupported(String option) {
    return SUPPORT_BY_OPTION.computeIfAbsent(option, LatencyOptions::probeOption);
  }

  private static boolean probeOption(String option) {
    try {
      return new ProcessBuilder(
                  LocalNode.JAVA_COMMAND,
                  "-XX:+UnlockExperimentalVMOptions",
                  option,
                  "-Xmx32m",
                  "-version")
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
