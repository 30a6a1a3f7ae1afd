package io.chainfs.client.internal.write;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The writers of one client. A few logs share the client's own event loop and connections. Further
 * streams go to other loops, each with its own connections. Confined to the client's loop, unless a
 * method says otherwise.
 */
public final class WriteSession {
  private final PinnedNetwork network;
  private final MetadataChannel metadata;
  private final Settings settings;
  private final WriteResources resources;
  private final WriteStatistics statistics;
  private final List<LoopWriters> groups = new ArrayList<>();
  private final List<Runnable> closeActions = new ArrayList<>();
  private boolean closed;

  /** May be called from any thread. */
  public WriteSession(
      PinnedNetwork network,
      MetadataChannel metadata,
      Settings settings,
      WriteResources resources,
      WriteStatistics statistics) {
    this.network = network;
    this.metadata = metadata;
    this.settings = settings;
    this.resources = resources;
    this.statistics = statistics;
  }

  /** Completes on the event loop of the new writer. */
  public CompletableFuture<FileWriter> openWriter(OpenWriterResponse file) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new ChainFsException(ErrorCode.UNAVAILABLE, "the client is closed"));
    }
    LoopWriters group = chooseGroup();
    group.reserveStream();
    return group.getEventLoop().inEventLoop()
        ? CompletableFuture.completedFuture(group.openWriter(file))
        : CompletableFuture.supplyAsync(() -> group.openWriter(file), group.getEventLoop());
  }

  /** Aborts the open writers. */
  public void close() {
    closed = true;
    closeActions.forEach(Runnable::run);
  }

  private LoopWriters chooseGroup() {
    if (groups.isEmpty()) {
      closeActions.add(addGroup(network, metadata)::close);
    }
    LoopWriters leastLoaded =
        Collections.min(groups, Comparator.comparingInt(LoopWriters::getLoad));
    if (leastLoaded.getLoad() < FileWriter.BULK_LOAD || groups.size() == resources.loopCount()) {
      return leastLoaded;
    }
    PinnedNetwork groupNetwork =
        network.createSibling(
            resources.networkFactory().apply(settings), metadata.listMemberAddresses());
    RpcClient groupRpc = new RpcClient(groupNetwork);
    MetadataChannel groupMetadata = new MetadataChannel(groupNetwork, groupRpc);
    LoopWriters group = addGroup(groupNetwork, groupMetadata);
    group.getEventLoop().execute(groupMetadata::refreshMembers);
    closeActions.add(
        () ->
            group
                .getEventLoop()
                .execute(
                    () -> {
                      group.close();
                      groupMetadata.close();
                      groupRpc.close();
                    }));
    return group;
  }

  private LoopWriters addGroup(Network groupNetwork, MetadataChannel groupMetadata) {
    long clientId = UUID.fromString(metadata.getClientId()).getLeastSignificantBits();
    LoopWriters group =
        new LoopWriters(groupNetwork, groupMetadata, settings, resources, statistics, clientId);
    groups.add(group);
    return group;
  }
}
