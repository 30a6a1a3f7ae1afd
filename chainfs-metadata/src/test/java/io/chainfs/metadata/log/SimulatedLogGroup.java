package io.chainfs.metadata.log;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The disks of a simulated metadata group. Its members run a minimal Raft that obeys the crashes,
 * pauses and partitions of the simulation.
 */
public final class SimulatedLogGroup {
  /** The maximum delay of a message or a sync. A commit takes two of them. */
  private static final Duration MAX_MESSAGE_DELAY = Duration.ofMillis(1);

  /** {@code data} is null in the first entry of a term. */
  record Entry(long term, ByteString data) {}

  /** What survives a member's crash. */
  static final class Disk {
    final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    final List<Entry> entries = new ArrayList<>(List.of(new Entry(0, null)));
    long term;
    String vote;
  }

  private final Simulation simulation;
  private final Map<Integer, Long> digestsByIndex = new HashMap<>();
  private final Map<String, Disk> disks = new LinkedHashMap<>();
  private final Map<String, SimulatedLog> members = new LinkedHashMap<>();

  private UnaryOperator<ByteString> entryEditor = UnaryOperator.identity();

  public SimulatedLogGroup(Simulation simulation, List<String> addresses) {
    this.simulation = simulation;
    addresses.forEach(address -> disks.put(address, new Disk()));
  }

  /** Starts or restarts a member. A restart loses a random suffix of the store's batches. */
  public ReplicatedLog startMember(String address, SimulatedProcess process) {
    Disk disk = disks.get(address);
    disk.store.crash(simulation.getRandom());
    SimulatedLog member = new SimulatedLog(this, address, process, disk);
    members.put(address, member);
    return member;
  }

  public void setEntryEditor(UnaryOperator<ByteString> editor) {
    entryEditor = editor;
  }

  ByteString editEntry(ByteString entry) {
    return entryEditor.apply(entry);
  }

  public InMemoryKeyValueStore getStore(String address) {
    return disks.get(address).store;
  }

  /** Returns the entries that a member has applied, by ascending index. */
  public Map<Integer, ByteString> listAppliedEntries(String address) {
    return listEntries(address).headMap(Math.toIntExact(getStore(address).getAppliedIndex()), true);
  }

  /** Returns the entries of a member's log, committed or not, by ascending index. */
  public NavigableMap<Integer, ByteString> listEntries(String address) {
    Disk disk = disks.get(address);
    NavigableMap<Integer, ByteString> entries = new TreeMap<>();
    for (int index = 0; index < disk.entries.size(); index++) {
      if (disk.entries.get(index).data() != null) {
        entries.put(index, disk.entries.get(index).data());
      }
    }
    return entries;
  }

  /** Gives every stopped member the content of {@code store}, and a log that ends at its index. */
  public void replaceDisks(InMemoryKeyValueStore store) {
    digestsByIndex.keySet().removeIf(index -> index > store.getAppliedIndex());
    for (Disk disk : disks.values()) {
      disk.store.installSnapshot(store);
      disk.entries.clear();
      disk.entries.addAll(
          Collections.nCopies(Math.toIntExact(store.getAppliedIndex() + 1), new Entry(0, null)));
    }
  }

  /** Returns the member whose log ends with the highest term, and then the highest index. */
  public String findMostRecentMember() {
    return Collections.max(
        disks.keySet(),
        Comparator.comparing(
            address -> disks.get(address).entries,
            Comparator.<List<Entry>>comparingLong(entries -> entries.get(entries.size() - 1).term())
                .thenComparingInt(List::size)));
  }

  public List<String> getAddresses() {
    return List.copyOf(disks.keySet());
  }

  /** Returns the running member that leads the highest term, or an empty string. */
  public String getLeaderAddress() {
    return members.keySet().stream()
        .filter(address -> members.get(address).isServing())
        .max(Comparator.comparingLong(address -> disks.get(address).term))
        .orElse("");
  }

  /** Makes a member stand for election at once, which deposes the current leader. */
  public void forceElection(String address) {
    SimulatedLog member = members.get(address);
    member.getProcess().getEventLoop().execute(() -> member.requestVotes(false));
  }

  /** A real member would rejoin, and three different digests would stop all reads. */
  void checkDigest(int index, long digest) {
    if (digestsByIndex.computeIfAbsent(index, unused -> digest) != digest) {
      throw new AssertionError("members wrote different records for the entry at index " + index);
    }
  }

  Duration drawDelay() {
    long maxNanos = MAX_MESSAGE_DELAY.toNanos();
    return Duration.ofNanos(simulation.getRandom().nextLong(maxNanos / 5, maxNanos + 1));
  }

  /** Runs {@code message} on the recipient's loop. Messages may be reordered or lost. */
  void send(SimulatedLog sender, String address, Consumer<SimulatedLog> message) {
    simulation.schedule(
        drawDelay(),
        () -> {
          SimulatedLog recipient = members.get(address);
          if (recipient != null
              && simulation
                  .getNetwork()
                  .isReachable(sender.getProcess().getName(), recipient.getProcess().getName())) {
            recipient.getProcess().getEventLoop().execute(() -> message.accept(recipient));
          }
        });
  }
}
