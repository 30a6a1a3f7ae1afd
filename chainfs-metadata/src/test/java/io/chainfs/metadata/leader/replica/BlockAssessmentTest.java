package io.chainfs.metadata.leader.replica;

import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.COPY_TARGET;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.DEAD;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.DECOMMISSIONING;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.DRAINING;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.HUNG;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.INVALID;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.MAINTENANCE;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.OLD_DISK;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.RESTORED;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.SLOW;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.STARTING;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.SUSPECTED;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.UNCOMPARED;
import static io.chainfs.metadata.leader.replica.BlockAssessmentTest.Condition.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.node.NodeView.Liveness;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeLoad;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class BlockAssessmentTest {
  /** What can be true of a replica or its node. */
  enum Condition {
    COPY_TARGET,
    INVALID,
    SUSPECTED,
    RESTORED,
    STARTING,
    UNREACHABLE,
    DEAD,
    HUNG,
    OLD_DISK,
    UNCOMPARED,
    DECOMMISSIONING,
    MAINTENANCE,
    DRAINING,
    SLOW
  }

  /** The first replica passes {@code answer} exactly if it has none of {@code exclusions}. */
  record QueryCase(
      String name, int healthyCount, Predicate<BlockAssessment> answer, Set<Condition> exclusions) {
    QueryCase(String name, int healthyCount, Predicate<BlockAssessment> answer, Condition... more) {
      this(name, healthyCount, answer, addToCommonExclusions(more));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private static final Set<Long> FIRST_REPLICA = Set.of(1L);

  private final NodeStatusTable nodes =
      new NodeStatusTable(new NodeStatusTable.Summary(true, false, 1000));
  private final BlockRecord.Builder block = BlockRecord.newBuilder().setSealed(true);

  static Stream<QueryCase> listQueryCases() {
    return Stream.of(
        new QueryCase(
            "durable",
            2,
            block -> block.countDurable() == 3,
            UNREACHABLE,
            HUNG,
            SUSPECTED,
            OLD_DISK,
            RESTORED,
            DECOMMISSIONING),
        new QueryCase(
            "retained",
            0,
            block -> block.listDurable().size() == 1,
            UNREACHABLE,
            HUNG,
            SUSPECTED,
            OLD_DISK,
            RESTORED,
            DECOMMISSIONING),
        new QueryCase(
            "readable", 1, block -> !block.isUrgent(), UNREACHABLE, HUNG, SUSPECTED, OLD_DISK),
        new QueryCase("expected", 2, block -> !block.needsCopy(), HUNG, SUSPECTED, DECOMMISSIONING),
        new QueryCase(
            "reachable", 0, block -> block.listReachable().size() == 1, UNREACHABLE, HUNG),
        new QueryCase(
            "confirmed", 0, block -> block.countConfirmed(FIRST_REPLICA) == 1, UNREACHABLE, HUNG),
        new QueryCase(
            "outlives a stop",
            1,
            block -> block.canStop(2, Set.of()),
            UNREACHABLE,
            HUNG,
            MAINTENANCE,
            UNCOMPARED),
        new QueryCase(
            "outlives a stop if confirmed",
            1,
            block -> block.canStop(2, FIRST_REPLICA),
            UNREACHABLE,
            HUNG,
            MAINTENANCE),
        new QueryCase(
            "source",
            0,
            block -> block.listSources().size() == 1,
            EnumSet.of(COPY_TARGET, STARTING, UNREACHABLE, DEAD)));
  }

  @ParameterizedTest
  @MethodSource("listQueryCases")
  void eachCombinationOfConditionsHasTheTabulatedAnswer(QueryCase queryCase) {
    for (int mask = 0; mask < 1 << Condition.values().length; mask++) {
      Set<Condition> conditions = decodeConditions(mask);
      block.clearReplicas();
      addReplica("", conditions);
      IntStream.range(0, queryCase.healthyCount()).forEach(index -> addReplica("", Set.of()));

      assertThat(queryCase.answer().test(assessBlock()))
          .as("%s", conditions)
          .isEqualTo(Collections.disjoint(conditions, queryCase.exclusions()));
    }
  }

  /** A word is a holder's rack, followed by its one condition. The result lists replica IDs. */
  @ParameterizedTest
  @CsvSource({
    "a a b, '', false",
    "a a a b, 3, false",
    "a a b c, 2, false",
    "a a a, '', true",
    "a a a b:UNREACHABLE, '', false",
    "a a b:INVALID b, 3, false",
    "a a b:DECOMMISSIONING a, '', true",
    "a:MAINTENANCE a:MAINTENANCE b:MAINTENANCE, '', true",
    "a:MAINTENANCE a:MAINTENANCE b:MAINTENANCE a, 2, false",
    "a a a b:MAINTENANCE, 3, false",
  })
  void placementRulesSelectTheExcess(String holders, String expectedExcess, boolean needsCopy) {
    nodes.storeStatus(createStatus(100, "b", Set.of()));
    for (String holder : holders.split(" ", -1)) {
      String[] parts = holder.split(":", -1);
      addReplica(parts[0], parts.length == 1 ? Set.of() : Set.of(Condition.valueOf(parts[1])));
    }

    assertThat(
            assessBlock().listExcess().stream()
                .map(holder -> Long.toString(holder.getReplicaId()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedExcess);
    assertThat(assessBlock().needsCopy()).isEqualTo(needsCopy);
  }

  @Test
  void vacatedReplicaBecomesExcessOnlyBesideThreeOthers() {
    Stream.of("a", "b", "c").forEach(rack -> addReplica(rack, Set.of()));
    assertThat(BlockAssessment.assessBlock(nodes, block.build(), List.of(1L)).listExcess())
        .isEmpty();

    addReplica("a", Set.of());
    assertThat(BlockAssessment.assessBlock(nodes, block.build(), List.of(1L)).listExcess())
        .map(Holder::getReplicaId)
        .containsExactly(1L);
  }

  private static Set<Condition> addToCommonExclusions(Condition... more) {
    Set<Condition> exclusions = EnumSet.of(COPY_TARGET, INVALID, DEAD);
    exclusions.addAll(List.of(more));
    return exclusions;
  }

  private static Set<Condition> decodeConditions(int mask) {
    return Arrays.stream(Condition.values())
        .filter(
            condition -> (mask >> Arrays.asList(Condition.values()).indexOf(condition) & 1) == 1)
        .collect(Collectors.toSet());
  }

  private BlockAssessment assessBlock() {
    return BlockAssessment.assessBlock(nodes, block.build());
  }

  /** A replica has the ID of its node. */
  private void addReplica(String rack, Set<Condition> conditions) {
    long id = block.getReplicasCount() + 1L;
    ReplicaRecord.Builder replica =
        ReplicaRecord.newBuilder()
            .setReplicaId(id)
            .setStorageId(id)
            .setSuspected(conditions.contains(SUSPECTED));
    if (conditions.contains(COPY_TARGET)) {
      replica.setState(ReplicaState.REPLICA_COPY_TARGET);
    } else if (conditions.contains(INVALID)) {
      replica.setState(ReplicaState.REPLICA_INVALID);
    }
    block.addReplicas(replica);
    nodes.storeStatus(createStatus(id, rack, conditions));
  }

  private static NodeStatus createStatus(long storageId, String rack, Set<Condition> conditions) {
    Liveness liveness =
        Stream.of(DEAD, UNREACHABLE, STARTING)
            .filter(conditions::contains)
            .map(condition -> Liveness.valueOf(condition.name()))
            .findFirst()
            .orElse(Liveness.SERVING);
    return new NodeStatus(
        NodeRecord.newBuilder()
            .setStorageId(storageId)
            .setHost("host-" + storageId)
            .setRack(rack)
            .setUnverified(conditions.contains(OLD_DISK))
            .setRestoredReplicaId(conditions.contains(RESTORED) ? Long.MAX_VALUE : 0)
            .setDecommissioning(conditions.contains(DECOMMISSIONING))
            .build(),
        NodeLoad.newBuilder()
            .setSyncLatencyMicros(conditions.contains(HUNG) ? Limits.HUNG_DISK_MICROS + 1 : 0)
            .build(),
        liveness,
        /* isLivenessKnown= */ true,
        /* isRunningButUnreachable= */ false,
        /* hasSentHeartbeat= */ true,
        /* isProbing= */ false,
        /* isResponsive= */ liveness == Liveness.SERVING,
        conditions.contains(SLOW),
        conditions.contains(DRAINING),
        conditions.contains(MAINTENANCE),
        conditions.contains(UNCOMPARED),
        /* admissionProbability= */ 1,
        /* streamCount= */ 0,
        /* comparisonId= */ 0);
  }
}
