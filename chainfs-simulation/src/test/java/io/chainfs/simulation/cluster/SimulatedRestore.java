package io.chainfs.simulation.cluster;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.server.RestoreSurvey;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.RestorePreparation;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.simulation.Simulation;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code metadata --restore} on the machine of {@code operator}. */
public final class SimulatedRestore {
  /** The simulated log has an array element for each index. */
  private static final long FLOOR_INCREMENT = 100_000;

  private static final long NANOS_PER_IDENTIFIER = 10_000_000;

  private final Simulation simulation;
  private final ClientHost operator;
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();

  public SimulatedRestore(
      Simulation simulation, ClientHost operator, InMemoryKeyValueStore backup) {
    this.simulation = simulation;
    this.operator = operator;
    store.installSnapshot(backup);
  }

  /** Returns the restored store, or throws the command's refusal. */
  public InMemoryKeyValueStore prepareStore(RestoreSurvey.NodeList nodeList)
      throws ChainFsException {
    return prepareStore(nodeList, Duration.ZERO);
  }

  /** Runs on a machine whose clock is ahead by {@code clockOffset}. */
  public InMemoryKeyValueStore prepareStore(RestoreSurvey.NodeList nodeList, Duration clockOffset)
      throws ChainFsException {
    RestoreSurvey survey =
        new RestoreSurvey(new MetadataState(store, 0), MetadataHost.CLUSTER_ID, nodeList);
    RpcClient client = new RpcClient(operator.getProcess());
    simulation.await(survey.queryNodes(client));
    client.close();
    long localTimeMillis = operator.getProcess().getEventLoop().currentTimeMillis();
    long offsetMillis =
        survey.getMedianTimeMillis(localTimeMillis + clockOffset.toMillis()) - localTimeMillis;
    long clockNanos =
        Math.max(0, simulation.nanoTime() + Duration.ofMillis(offsetMillis).toNanos());
    RestoreSurvey.Result result =
        survey.createResult(FLOOR_INCREMENT + clockNanos / NANOS_PER_IDENTIFIER);
    RestorePreparation.prepareStore(
        store,
        result.floor(),
        result.blockFloor(),
        result.nodes(),
        result.sourceOutdated(),
        ByteString.copyFromUtf8("key-" + simulation.nanoTime()),
        operator.getProcess().getEventLoop().currentTimeMillis());
    return store;
  }

  /**
   * Names {@code lostHosts} and the nodes whose disks were emptied as lost. Any other host that is
   * stopped or paused runs for the command, and fails again before the restored group starts.
   */
  InMemoryKeyValueStore prepareStore(List<StorageHost> hosts, List<StorageHost> lostHosts) {
    List<StorageHost> surveyedHosts = new ArrayList<>(hosts);
    surveyedHosts.removeAll(lostHosts);
    List<Runnable> stopActions =
        surveyedHosts.stream()
            .filter(host -> !host.isRunning())
            .map(StorageHost::startTemporarily)
            .toList();
    List<StorageHost> pausedHosts =
        surveyedHosts.stream().filter(host -> host.getProcess().isPaused()).toList();
    pausedHosts.forEach(StorageHost::resume);
    simulation.runUntil(() -> surveyedHosts.stream().allMatch(StorageHost::hasOpenedStore));
    simulation.runFor(Duration.ofMillis(10));
    List<Long> storageIds =
        surveyedHosts.stream().map(host -> host.getStore().getStorageId()).toList();
    StateView source = new MetadataState(store, 0);
    List<String> lostNames =
        new ArrayList<>(lostHosts.stream().map(StorageHost::getAddress).toList());
    source.getNodes().stream()
        .map(NodeRecord::getStorageId)
        .filter(storageId -> !storageIds.contains(storageId))
        .forEach(storageId -> lostNames.add(storageId.toString()));
    try {
      // A node that has never registered holds nothing, so the operator omits it.
      return prepareStore(
          new RestoreSurvey.NodeList(
              hosts.stream()
                  .filter(
                      host -> lostHosts.contains(host) || !host.getStore().getClusterId().isEmpty())
                  .map(StorageHost::getAddress)
                  .toList(),
              lostNames,
              List.of(),
              /* acceptDataLoss= */ true));
    } catch (ChainFsException e) {
      throw new UncheckedIOException(e);
    } finally {
      stopActions.forEach(Runnable::run);
      pausedHosts.forEach(StorageHost::pause);
    }
  }
}
