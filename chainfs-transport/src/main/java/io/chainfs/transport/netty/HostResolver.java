package io.chainfs.transport.netty;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.HostCache;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Looks host names up in the background. A failed lookup leaves the last result in place. */
final class HostResolver implements HostCache {
  /** A blocking lookup. */
  interface NameService {
    List<InetSocketAddress> resolve(InetSocketAddress address) throws ChainFsException;
  }

  /**
   * What is known about a host when a connection starts.
   *
   * @param addresses the last known ones; may be empty
   * @param hintDelay how long to wait for {@code lookup} first; zero unless they are a new hint
   * @param lookup the latest one, which may be running or have failed
   * @param refresher null for an IP address
   */
  record Resolution(
      List<InetSocketAddress> addresses,
      Duration hintDelay,
      CompletableFuture<List<InetSocketAddress>> lookup,
      @Nullable Refresher refresher) {}

  /** Repeats the lookup of one host. Thread-safe. */
  interface Refresher {
    /** Returns the latest lookup instead if it runs, or started within {@code minInterval}. */
    CompletableFuture<List<InetSocketAddress>> startLookup(Duration minInterval);
  }

  /** Each host has at most one running lookup, and one that hangs delays no other. */
  static final HostResolver PROCESS_RESOLVER =
      new HostResolver(
          Addresses::resolve,
          Executors.newCachedThreadPool(
              new DefaultThreadFactory("chainfs-resolver", /* daemon= */ true)),
          System::nanoTime);

  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);

  /** Lets this process's name service answer before a hint, because the leader's may differ. */
  private static final Duration HINT_DELAY = Duration.ofMillis(20);

  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_HOST_COUNT = 65_536;

  private final NameService nameService;
  private final Executor executor;
  private final LongSupplier clockNanos;

  /** By address, least recently used first. */
  private final Map<String, Host> hosts = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  HostResolver(NameService nameService, Executor executor, LongSupplier clockNanos) {
    this.nameService = nameService;
    this.executor = executor;
    this.clockNanos = clockNanos;
  }

  /** Also starts a lookup, so that the retry of a failed connection has the current address. */
  synchronized Resolution resolveAddress(String address) throws ChainFsException {
    Host host = getHost(address);
    CompletableFuture<List<InetSocketAddress>> lookup = host.startLookup(MIN_LOOKUP_INTERVAL);
    return new Resolution(
        host.addresses, host.startHintDelay(), lookup, host.address.isUnresolved() ? host : null);
  }

  @Override
  public synchronized String findIpAddress(String address) {
    Host host = findNamedHost(address);
    if (host == null) {
      return "";
    }
    host.startLookup(host.addresses.isEmpty() ? MIN_LOOKUP_INTERVAL : REFRESH_INTERVAL);
    return host.addresses.isEmpty()
        ? ""
        : NetUtil.toAddressString(host.addresses.get(0).getAddress());
  }

  @Override
  public synchronized void refreshHost(String address) {
    Host host = findNamedHost(address);
    if (host != null) {
      host.startLookup(Duration.ZERO);
    }
  }

  @Override
  public void recordHint(ReplicaLocation location) {
    if (!location.getIpAddress().isEmpty()) {
      recordHint(location.getAddress(), location.getIpAddress());
    }
  }

  /** A first hint does not replace a lookup's result. A changed one shows that the host moved. */
  private synchronized void recordHint(String address, String ipAddress) {
    Host host = findNamedHost(address);
    if (host == null || host.hint.equals(ipAddress)) {
      return;
    }
    InetAddress parsed = NetUtil.createInetAddressFromIpAddressString(ipAddress);
    if (parsed != null
        && (host.addresses.isEmpty() || !host.hint.isEmpty())
        && host.addresses.stream().noneMatch(known -> known.getAddress().equals(parsed))) {
      host.addresses = List.of(new InetSocketAddress(parsed, host.address.getPort()));
      host.hinted = true;
      host.hintDeadlineNanos = null;
    }
    host.hint = ipAddress;
  }

  /** Ignores an invalid address, which fails each connection with the cause. */
  private @Nullable Host findNamedHost(String address) {
    try {
      Host host = getHost(address);
      return host.address.isUnresolved() ? host : null;
    } catch (ChainFsException e) {
      return null;
    }
  }

  private Host getHost(String address) throws ChainFsException {
    Host host = hosts.get(address);
    if (host == null) {
      host = new Host(Addresses.parse(address));
      hosts.put(address, host);
      if (hosts.size() > MAX_HOST_COUNT) {
        hosts.remove(hosts.keySet().iterator().next());
      }
    }
    return host;
  }

  /** Guarded by the resolver's lock. */
  private final class Host implements Refresher {
    private final InetSocketAddress address;
    private List<InetSocketAddress> addresses = List.of();
    private String hint = "";
    private boolean hinted;
    private @Nullable Long hintDeadlineNanos;
    private @Nullable CompletableFuture<List<InetSocketAddress>> lookup;
    private long lookupStartNanos;

    Host(InetSocketAddress address) {
      this.address = address;
      if (!address.isUnresolved()) {
        addresses = List.of(address);
        lookup = CompletableFuture.completedFuture(addresses);
      }
    }

    /** Returns the remaining delay, which starts with the first connection to a hint. */
    Duration startHintDelay() {
      if (!hinted) {
        return Duration.ZERO;
      }
      long nowNanos = clockNanos.getAsLong();
      if (hintDeadlineNanos == null) {
        hintDeadlineNanos = nowNanos + HINT_DELAY.toNanos();
      }
      return Duration.ofNanos(Math.max(0, hintDeadlineNanos - nowNanos));
    }

    @Override
    public CompletableFuture<List<InetSocketAddress>> startLookup(Duration minInterval) {
      synchronized (HostResolver.this) {
        long nowNanos = clockNanos.getAsLong();
        if (lookup == null
            || (address.isUnresolved()
                && lookup.isDone()
                && nowNanos - lookupStartNanos >= minInterval.toNanos())) {
          CompletableFuture<List<InetSocketAddress>> started = new CompletableFuture<>();
          lookup = started;
          lookupStartNanos = nowNanos;
          executor.execute(() -> runLookup(started));
        }
        return lookup;
      }
    }

    private void runLookup(CompletableFuture<List<InetSocketAddress>> result) {
      try {
        List<InetSocketAddress> resolved = nameService.resolve(address);
        synchronized (HostResolver.this) {
          addresses = resolved;
          hinted = false;
        }
        result.complete(resolved);
      } catch (ChainFsException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    }
  }
}
