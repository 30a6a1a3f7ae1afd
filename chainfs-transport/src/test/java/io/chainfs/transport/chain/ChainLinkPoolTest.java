package io.chainfs.transport.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChainLinkPoolTest {
  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedProcess> nodes =
      IntStream.range(0, 4).mapToObj(this::startNode).toList();
  private final SimulatedProcess owner = simulation.startProcess("owner");
  private final OpenStream request =
      OpenStream.newBuilder()
          .setPipeline(
              Pipeline.newBuilder()
                  .addAllMembers(List.of(locateNode(0), locateNode(1), locateNode(2)))
                  .addAllSpares(Collections.nCopies(3, locateNode(3))))
          .build();

  @Test
  void nodeReusesAnIdleLinkAndClosesItAfterMinutes() {
    ChainLinkPool pool = new ChainLinkPool(owner, link -> {});
    ChainLink link = pool.acquireLink(locateNode(0));
    simulation.runFor(Duration.ofSeconds(90));
    assertThat(pool.listActiveLinks()).isEmpty();

    assertThat(pool.acquireLink(locateNode(0))).isSameAs(link);

    simulation.runFor(Duration.ofMinutes(3));
    assertThat(owner.getConnectionCount()).isZero();
  }

  @Test
  void clientKeepsOnlyItsStandbyLinkAndTheNewestIdleOne() {
    ChainLinkPool pool = new ChainLinkPool(owner);
    pool.keepStandbyLinks(request, Spares.WRITER);
    for (int index : List.of(0, 2, 3)) {
      pool.acquireLink(locateNode(index));
      simulation.runFor(Duration.ofMillis(10));
    }

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(nodes).map(SimulatedProcess::getConnectionCount).containsExactly(0, 1, 0, 1);
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(nodes).map(SimulatedProcess::getConnectionCount).containsExactly(0, 1, 0, 0);
    pool.close();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(owner.getConnectionCount()).isZero();
  }

  @Test
  void shortStreamOpensNoStandbyLink() {
    Runnable release = new ChainLinkPool(owner).keepStandbyLinks(request, Spares.WRITER);
    simulation.runFor(Duration.ofMillis(100));
    release.run();

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(owner.getConnectionCount()).isZero();
  }

  @Test
  void silentStandbyLinkIsNotReportedAndIsReplacedOnUse() {
    List<ChainLink> reportedLinks = new ArrayList<>();
    ChainLinkPool pool = new ChainLinkPool(owner, reportedLinks::add);
    pool.keepStandbyLinks(request, 2);
    simulation.runFor(Duration.ofSeconds(1));
    nodes.get(3).pause();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(reportedLinks).isEmpty();
    assertThat(pool.acquireLink(locateNode(3)).isSilent()).isFalse();
  }

  private static ReplicaLocation locateNode(int index) {
    return ReplicaLocation.newBuilder()
        .setStorageId(index + 1L)
        .setAddress("node-" + index + ":1")
        .build();
  }

  private SimulatedProcess startNode(int index) {
    SimulatedProcess process = simulation.startProcess("node-" + index);
    process.listen(
        locateNode(index).getAddress(),
        connection ->
            new ConnectionHandler() {
              @Override
              public void onFrame(ByteBuf frame) {
                connection.appendFrame(1).writeByte(FrameType.PONG);
              }

              @Override
              public void onClosed(ChainFsException cause) {}
            });
    return process;
  }
}
