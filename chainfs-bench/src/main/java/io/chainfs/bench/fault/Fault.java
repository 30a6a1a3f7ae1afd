package io.chainfs.bench.fault;

import static io.chainfs.bench.support.OptionValues.checkArgument;

import io.chainfs.bench.support.OptionValues;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.config.Units;
import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One value of {@code --fault}: {@code ACTION@TIME[,KEY=VALUE]...}.
 *
 * @param time the delay from the start of the measurement
 * @param target {@code storage}, {@code metadata}, {@code all}, {@code leader} or a node name
 * @param count the number of nodes to select from {@code target}; 0 selects all of them
 * @param duration the time until the nodes restart or resume; 0 for the rest of the run
 * @param delay the latency that a slow disk or link adds
 * @param peers the other side of a partition: {@code all}, {@code storage}, {@code metadata} or
 *     {@code clients}
 * @param direction the node's blocked traffic: {@code both}, {@code inbound} or {@code outbound}
 */
public record Fault(
    Action action,
    Duration time,
    String target,
    int count,
    Duration duration,
    Duration pause,
    Duration period,
    Duration delay,
    String peers,
    String direction)
    implements Serializable {
  public static final String OPTION_DESCRIPTION =
      "ACTION@TIME[,KEY=VALUE]...; repeatable. Actions: kill, terminate, freeze, freeze-client, pause,"
          + " rolling-restart, slow-disk, slow-link, partition. Keys: target (storage, metadata,"
          + " all, leader, or node names joined by +), count, duration, pause, period, delay, peers"
          + " (all, storage, metadata, clients), direction (both, inbound, outbound)."
          + " Example: freeze@5s,count=2,duration=10s";

  /** What happens to the selected nodes. */
  public enum Action {
    KILL,
    TERMINATE,
    FREEZE,
    /** Freezes the first driver process, and no node, for {@code duration}. */
    FREEZE_CLIENT,
    /** Freezes the nodes for {@code pause} in every {@code period}. */
    PAUSE,
    /** Terminates and restarts one node at a time, and waits for {@code period} after each. */
    ROLLING_RESTART,
    /** Adds {@code delay} to each journal write. */
    SLOW_DISK,
    /** Adds {@code delay} to everything that the nodes send. */
    SLOW_LINK,
    /** Blocks the traffic between the nodes and {@code peers} in {@code direction}. */
    PARTITION
  }

  /** The picocli converter. */
  public static final class Converter extends OptionValues.Converter<Fault> {
    public Converter() {
      super(Fault::parse);
    }
  }

  public static Fault parse(String text) {
    String[] fields = text.split(",", -1);
    String[] actionAndTime = fields[0].split("@", -1);
    checkArgument(actionAndTime.length == 2, "expected ACTION@TIME, such as kill@5s: " + text);
    Action action = OptionValues.parseEnum(actionAndTime[0], Action.values());
    Map<String, String> values = new HashMap<>();
    for (int index = 1; index < fields.length; index++) {
      String[] pair = fields[index].split("=", 2);
      checkArgument(pair.length == 2, "expected KEY=VALUE: " + fields[index]);
      values.put(pair[0].strip(), pair[1].strip());
    }
    boolean rolling = action == Action.ROLLING_RESTART;
    Settings settings = Settings.of(values);
    Setting<String> target = Setting.ofString("target", rolling ? "all" : "storage", "Nodes.");
    boolean singleNode = !rolling && List.of("storage", "metadata").contains(settings.get(target));
    Setting<Integer> count =
        Setting.ofInt("count", singleNode ? "1" : "0", "Node count.").withRange("0", "10000");
    Setting<Duration> duration = Setting.ofDuration("duration", "0s", "Length of the fault.");
    Setting<Duration> pause = Setting.ofDuration("pause", "100ms", "Length of one pause.");
    Setting<Duration> period = Setting.ofDuration("period", "1s", "Repetition period.");
    Setting<Duration> delay =
        Setting.ofDuration("delay", "50ms", "Added latency.").withRange("1us", "10s");
    Setting<String> peers =
        Setting.ofChoice(
            "peers", "all", "Other side.", List.of("all", "storage", "metadata", "clients"));
    Setting<String> direction =
        Setting.ofChoice(
            "direction", "both", "Blocked traffic.", List.of("both", "inbound", "outbound"));
    settings.validate(List.of(target, count, duration, pause, period, delay, peers, direction));
    checkArgument(
        action != Action.PAUSE || settings.get(pause).compareTo(settings.get(period)) < 0,
        "pause must be shorter than period: " + text);
    checkArgument(
        action != Action.FREEZE_CLIENT || !settings.get(duration).isZero(),
        "freeze-client needs a duration: " + text);
    return new Fault(
        action,
        Units.parseDuration(actionAndTime[1]),
        settings.get(target),
        settings.get(count),
        settings.get(duration),
        settings.get(pause),
        settings.get(period),
        settings.get(delay),
        settings.get(peers),
        settings.get(direction));
  }

  /** Returns whether the cluster's traffic must pass through proxies. */
  public boolean needsProxies() {
    return action == Action.SLOW_LINK || action == Action.PARTITION;
  }

  /** Throws {@link IllegalArgumentException} unless each fault starts during the measurement. */
  public static void checkTimes(List<Fault> faults, Duration measurementDuration) {
    for (Fault fault : faults) {
      checkArgument(
          fault.time.compareTo(measurementDuration) < 0,
          "--fault time=%dms is not below --duration=%dms"
              .formatted(fault.time.toMillis(), measurementDuration.toMillis()));
    }
  }
}
