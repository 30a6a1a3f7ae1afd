package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.simulation.cluster.ClientHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AllocationFailureScenarioTest extends Scenario {
  private final ClientHost client = file.getClient();

  @Test
  void flushCoversBytesThatWereCopiedBeforeAFailedAllocation() throws IOException {
    FileWriter writer = simulation.await(client.create("/partial", 0)).writer();
    byte[] expected = new byte[20_000];
    new Random(1).nextBytes(expected);
    ByteBuffer source = ByteBuffer.wrap(expected, 0, 100);
    writer.write(source);

    client.getProcess().getAllocator().failNextAllocation();
    assertThatThrownBy(() -> writer.write(source.limit(expected.length)))
        .isInstanceOf(OutOfMemoryError.class);
    writer.write(source);

    assertThat(simulation.await(writer.flush())).isEqualTo(expected.length);
    assertThat(simulation.await(client.readFile("/partial"))).isEqualTo(expected);
  }
}
