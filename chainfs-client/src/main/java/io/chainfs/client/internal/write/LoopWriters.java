package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The open files of one client on one event loop: it renews their leases and drives their periodic
 * checks.
 */
final class LoopWriters {
  static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  private final WriteContext context;
  private final Map<WriterHandle, FileWriter> openFiles = new LinkedHashMap<>();
  private final Supplier<String> hostName;
  private final WakeupQueue wakeups;
  private final AtomicInteger load = new AtomicInteger();
  private Duration renewalInterval = TICK_INTERVAL;
  private boolean tickScheduled;
  private boolean renewalScheduled;
  private boolean closed;

  /** May be called from any thread. */
  LoopWriters(
      Network network,
      MetadataChannel metadata,
      Settings settings,
      WriteResources resources,
      WriteStatistics statistics,
      long clientId) {
    EventLoop loop = network.getEventLoop();
    hostName = resources.hostName();
    wakeups = resources.wakeupQueues().apply(loop);
    context =
        new WriteContext(
            loop,
            network.getAllocator(),
            metadata,
            new ChainLinkPool(network),
            new SuspectList(loop),
            new TypicalAckWait(),
            resources.budget(),
            statistics,
            new WriteSettings.Options(settings),
            clientId);
  }

  EventLoop getEventLoop() {
    return context.loop();
  }

  /** Returns the summed load of the open streams, in units of a log's load. Thread-safe. */
  int getLoad() {
    return load.get();
  }

  /** Must precede each {@link #openWriter}. Thread-safe. */
  void reserveStream() {
    load.addAndGet(FileWriter.BULK_LOAD);
  }

  FileWriter openWriter(OpenWriterResponse file) {
    FileWriter writer = new FileWriter(context, file, wakeups, load, this::renewLease);
    openFiles.put(file.getHandle(), writer);
    writer.whenLeaseEnds().whenComplete((ended, error) -> removeFile(file.getHandle()));
    Duration interval =
        Duration.ofMillis(
            Math.max(10, file.getLeaseTimeoutMillis() / Limits.RENEWALS_PER_LEASE_TIMEOUT));
    // All leases are renewed together, so the shortest timeout decides.
    if (openFiles.size() == 1 || interval.compareTo(renewalInterval) < 0) {
      renewalInterval = interval;
    }
    keepMetadataConnection(file.getKeepConnection());
    if (closed) {
      close();
    }
    scheduleTimers();
    return writer;
  }

  /** Aborts the open writers. */
  void close() {
    closed = true;
    ChainFsException cause = new ChainFsException(ErrorCode.LEASE_LOST, "the client is closed");
    List.copyOf(openFiles.values()).forEach(file -> file.getBlocks().fail(cause));
    openFiles.clear();
    // The packets that seal the last blocks may still be queued.
    context.loop().schedule(Duration.ofMillis(10), context.links()::close);
  }

  private void removeFile(WriterHandle handle) {
    openFiles.remove(handle);
    if (openFiles.isEmpty()) {
      keepMetadataConnection(false);
    }
  }

  /** An open connection shortens a recovery, above all when many writers recover at once. */
  private void keepMetadataConnection(boolean permitted) {
    context
        .metadata()
        .setIdleExtension(permitted && !openFiles.isEmpty() ? renewalInterval : Duration.ZERO);
  }

  private void scheduleTimers() {
    if (openFiles.isEmpty()) {
      return;
    }
    if (!tickScheduled) {
      tickScheduled = true;
      context.loop().schedule(TICK_INTERVAL, this::checkFiles);
    }
    if (!renewalScheduled) {
      renewalScheduled = true;
      context.loop().schedule(renewalInterval, this::renewLeases);
    }
  }

  private void checkFiles() {
    tickScheduled = false;
    for (FileWriter file : List.copyOf(openFiles.values())) {
      if (!file.getBlocks().getResult().isDone()) {
        file.getBlocks().checkProgress();
      }
    }
    scheduleTimers();
  }

  private void renewLeases() {
    renewalScheduled = false;
    List<WriterHandle> handles = List.copyOf(openFiles.keySet());
    for (int start = 0; start < handles.size(); start += Limits.MAX_PAGE_ENTRIES) {
      // A failed renewal needs no handling: the next one starts when this one times out.
      renewPage(handles.subList(start, Math.min(handles.size(), start + Limits.MAX_PAGE_ENTRIES)));
    }
    scheduleTimers();
  }

  private CompletableFuture<?> renewLease(WriterHandle handle) {
    return openFiles.containsKey(handle)
        ? renewPage(List.of(handle))
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<?> renewPage(List<WriterHandle> page) {
    return context
        .metadata()
        .call(
            NamespaceMethods.RENEW_LEASES,
            RenewLeasesRequest.newBuilder()
                .addAllHandles(page)
                .addAllStatistics(
                    page.stream()
                        .map(
                            handle ->
                                requireNonNull(openFiles.get(handle)).collectFlushStatistics())
                        .toList())
                .setHost(hostName.get())
                .build(),
            renewalInterval)
        .thenAccept(
            response -> {
              keepMetadataConnection(response.getKeepConnection());
              response.getLostHandlesList().forEach(this::handleLostLease);
            });
  }

  private void handleLostLease(WriterHandle handle) {
    FileWriter file = openFiles.get(handle);
    if (file != null && file.getBlocks().getResult().isDone()) {
      removeFile(handle);
    } else if (file != null) {
      file.getBlocks().onLeaseLost();
    }
  }
}
