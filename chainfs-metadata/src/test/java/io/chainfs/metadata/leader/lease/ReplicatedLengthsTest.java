package io.chainfs.metadata.leader.lease;

import static io.chainfs.metadata.leader.lease.ReplicatedLengths.decideLength;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.ReplicaLength;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicatedLengthsTest {
  @Test
  void lengthThatTheHeadHasAckedSuffices() {
    assertThat(decideLength(List.of(createCertain(10).toBuilder().setReplicated(true).build())))
        .hasValue(10);
  }

  @Test
  void otherLengthsNeedAllMembers() {
    assertThat(decideLength(List.of(createCertain(10), createCertain(12)))).isEmpty();
    assertThat(decideLength(List.of(createCertain(11), createCertain(10), createCertain(12))))
        .hasValue(10);
  }

  @Test
  void shorterUncertainMemberMayLackFlushedBytes() {
    assertThat(decideLength(List.of(createUncertain(9), createCertain(10), createCertain(10))))
        .isEmpty();
    assertThat(decideLength(List.of(createUncertain(9), createUncertain(10), createUncertain(10))))
        .isEmpty();
    assertThat(decideLength(List.of(createUncertain(10), createUncertain(10), createUncertain(10))))
        .hasValue(10);
    assertThat(decideLength(List.of(createUncertain(11), createCertain(10), createUncertain(12))))
        .hasValue(10);
  }

  private static ReplicaLength createCertain(long length) {
    return ReplicaLength.newBuilder().setLength(length).build();
  }

  private static ReplicaLength createUncertain(long length) {
    return ReplicaLength.newBuilder().setLength(length).setRestarted(true).build();
  }
}
