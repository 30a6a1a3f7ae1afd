package io.chainfs.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resources that this host has left for new processes. */
record HostResources(int coreCount, long memoryBytes, long threadCount, long diskBytes) {
  private static final String FIRST_NUMBER = "^(\\d+)";

  /** Measures the host, or its container, and the file system of {@code directory}. */
  static HostResources measure(Path directory) throws IOException {
    long containerMemoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long availableKibibytes =
        readNumber("/proc/meminfo", "MemAvailable:\\s+(\\d+)")
            .orElseThrow(() -> new IOException("a local cluster requires Linux with /proc"));
    return new HostResources(
        Runtime.getRuntime().availableProcessors(),
        Math.min(containerMemoryBytes, availableKibibytes * 1024),
        countAvailableThreads(),
        Files.getFileStore(directory).getUsableSpace());
  }

  private static long countAvailableThreads() throws IOException {
    long kernelLimit =
        Math.min(
            readLimit("/proc/sys/kernel/threads-max", FIRST_NUMBER),
            readLimit("/proc/sys/kernel/pid_max", FIRST_NUMBER));
    long userLimit = readLimit("/proc/self/limits", "Max processes\\s+(\\d+)");
    long hostUsage = readNumber("/proc/loadavg", "/(\\d+)").orElse(0);
    long containerLimit = readLimit("/sys/fs/cgroup/pids.max", FIRST_NUMBER);
    long containerUsage = readNumber("/sys/fs/cgroup/pids.current", FIRST_NUMBER).orElse(0);
    return Math.min(userLimit, Math.min(kernelLimit - hostUsage, containerLimit - containerUsage));
  }

  private static long readLimit(String file, String regex) throws IOException {
    return readNumber(file, regex).orElse(Long.MAX_VALUE);
  }

  private static OptionalLong readNumber(String file, String regex) throws IOException {
    if (!Files.isReadable(Path.of(file))) {
      return OptionalLong.empty();
    }
    // Files.readString reads a single byte first, after which a sysctl file reports EOF.
    String content = String.join("\n", Files.readAllLines(Path.of(file)));
    Matcher matcher = Pattern.compile(regex).matcher(content);
    return matcher.find()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }
}
