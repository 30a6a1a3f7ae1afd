package io.chainfs.transport.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ChainLinkTest {
  private static final String ADDRESS = "head:1";
  private static final Duration PERIOD = Duration.ofMillis(250);

  @Test
  void linkIsClosedOnlyAfterPeriodWithoutAcks() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedProcess head = simulation.startProcess("head");
    head.listen(ADDRESS, new RpcServer(head.getEventLoop())::accept);
    SimulatedProcess writer = simulation.startProcess("writer");
    var link =
        new ChainLink(writer, ReplicaLocation.newBuilder().setAddress(ADDRESS).build(), false);
    ByteBuf ack = Unpooled.buffer();
    ChainFrames.writeAck(ack, 0, 1, 0);
    link.onFrame(ack);

    link.closeIfSilent(PERIOD);
    simulation.runFor(PERIOD);
    assertThat(writer.getConnectionCount()).isOne();

    link.closeIfSilent(PERIOD);
    simulation.runFor(PERIOD);
    assertThat(writer.getConnectionCount()).isZero();
  }
}
