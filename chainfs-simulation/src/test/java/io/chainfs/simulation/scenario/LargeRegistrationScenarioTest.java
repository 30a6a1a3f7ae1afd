package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeRegistrationScenarioTest extends Scenario {
  /** Their reports exceed the 3 MiB of a log entry. */
  private static final int REPLICA_COUNT = 130_000;

  private static final int FIRST_REPLICA_ID = 100;

  LargeRegistrationScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .set("storage.journal.size", "32MiB")
            .set("storage.cache.size", "2GiB")
            .set("inventory.interval", "1d"));
  }

  @Test
  void nodeWithManyOpenReplicasRegistersAndItsLastPageIsChecked() {
    file.writeAndFlush(100);
    StorageHost host = file.locateChain().get(0);
    raiseIdentifiers();
    // No heartbeat reports the damage before the restart.
    network.isolate(host.getName());
    host.getProcess().getEventLoop().execute(() -> addReplicas(host));
    simulation.runFor(Duration.ofSeconds(2));
    host.losePower();
    network.heal();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(MembershipMethods.HEARTBEAT)
              && frame.getSource().equals(host.getName())) {
            frame.drop();
          }
        });

    host.start();
    simulation.runUntil(host::isReady, Duration.ofMinutes(2));

    assertThat(host.getStore().listOpenReplicas()).hasSizeGreaterThanOrEqualTo(REPLICA_COUNT);
    assertThat(file.locateChain()).hasSize(2).doesNotContain(host);
  }

  /** Lets the metadata history cover the IDs of the added replicas. */
  private void raiseIdentifiers() {
    AsyncClient client = cluster.getDefaultClient().getClient();
    WriterHandle handle =
        simulation
            .await(
                client.mutate(
                    NamespaceMethods.CREATE,
                    call -> CreateRequest.newBuilder().setCall(call).setPath("/unused").build()))
            .getHandle();
    List<CompletableFuture<Pipeline>> allocations;
    do {
      allocations =
          Stream.generate(
                  () ->
                      client.mutate(
                          NamespaceMethods.ALLOCATE_PIPELINE,
                          call ->
                              AllocatePipelineRequest.newBuilder()
                                  .setCall(call)
                                  .setHandle(handle)
                                  .build()))
              .limit(200)
              .toList();
      allocations.forEach(simulation::await);
    } while (allocations.get(0).join().getMembers(0).getReplicaId()
        < FIRST_REPLICA_ID + REPLICA_COUNT);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private static void addReplicas(StorageHost host) {
    host.listReplicas().get(0).markDamaged("injected damage");
    try {
      for (long replicaId = FIRST_REPLICA_ID;
          replicaId < FIRST_REPLICA_ID + REPLICA_COUNT;
          replicaId++) {
        host.getStore().createReplica(replicaId, Long.MAX_VALUE - replicaId, Long.MAX_VALUE);
      }
    } catch (ChainFsException e) {
      throw new AssertionError(e);
    }
  }
}
