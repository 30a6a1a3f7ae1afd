package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.lease.QuarantineSearch.Candidate;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.lease.RecoveryCommands;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.ReplicaLength;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fences the committed members of one open block, and decides when their answers give a length. */
final class BlockFence {
  /**
   * A replica that durably holds {@code length} bytes.
   *
   * @param provisional whether it is open and still has the stamp of its restored block. Only that
   *     stamp shows that a seal outranks the replica, so it is raised last, and only if none does.
   */
  record FencedReplica(
      Node node,
      ReplicaRecord replica,
      long length,
      boolean restarted,
      boolean sealed,
      long previousStamp,
      boolean provisional) {
    /** A quarantined replica is only a source for copies. */
    boolean isCommitted() {
      return replica.getState() == ReplicaState.REPLICA_VALID;
    }
  }

  /** How long working members may take after the first answer before they are replaced. */
  static final long GRACE_MILLIS = 250;

  /** The same after a restore, when nodes are still starting or registering again. */
  private static final long RESTORE_GRACE_MILLIS = 30_000;

  /** After this time, followers also relay the fence to members that the leader cannot call. */
  private static final long RELAY_DELAY_MILLIS = 1000;

  private static final long RETRY_DELAY_MILLIS = 200;

  private static final class Member {
    final Node node;
    final ReplicaRecord replica;
    @Nullable FencedReplica answer;
    @Nullable ChainFsException error;
    boolean calling;
    boolean serving = true;
    long nextCallMillis;

    long answerMillis;

    Member(Node node, ReplicaRecord replica) {
      this.node = node;
      this.replica = replica;
    }

    /** Returns whether the node has answered that it has no trusted replica. */
    boolean hasRefused() {
      return error != null
          && (error.getCode() == ErrorCode.REPLICA_UNKNOWN
              || error.getCode() == ErrorCode.STALE_REPLICA);
    }
  }

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final BlockRecord block;
  private final long recoveryStamp;
  private final long startMillis;
  private final Runnable answerListener;
  private final List<Member> members = new ArrayList<>();

  private final MemberQueries queries;

  /** The members that have proved the loss of their replicas. */
  private final Set<ReplicaRecord> lostReplicas = new HashSet<>();

  /** The answers of those that are damaged, but know their length. */
  private final Map<ReplicaRecord, FencedReplica> damagedAnswers = new LinkedHashMap<>();

  private final Set<ReplicaRecord> queriedReplicas = new HashSet<>();

  /** The replicas whose reachable node has ended a loss check, with or without an answer. */
  private final Set<ReplicaRecord> checkedReplicas = new HashSet<>();

  /** The longest answer of an open member that had the stamp of its restored block. */
  private long provisionalLength;

  BlockFence(
      RecoveryContext context, BlockRecord block, long recoveryStamp, Runnable answerListener) {
    this.context = context;
    this.block = block;
    this.recoveryStamp = recoveryStamp;
    this.answerListener = answerListener;
    runtime = context.runtime();
    startMillis = runtime.getTimeMillis();
    queries = new MemberQueries(context);
  }

  BlockRecord getBlock() {
    return block;
  }

  /** Discards answers that are no longer usable, and calls the members that have not answered. */
  void fenceMembers() {
    BlockRecord current = requireNonNull(runtime.getView().getBlock(block.getBlockId()));
    List<ReplicaRecord> currentReplicas = new ArrayList<>(Blocks.getValidReplicas(current));
    List<Candidate> successors =
        needsQuarantine() ? context.quarantine().findLongestReplicas(current) : List.of();
    currentReplicas.addAll(listIntactReplicas(successors));
    members.removeIf(member -> !currentReplicas.contains(member.replica));
    long nowMillis = runtime.getTimeMillis();
    for (ReplicaRecord replica : currentReplicas) {
      if (members.stream().noneMatch(member -> member.replica.equals(replica))) {
        members.add(new Member(context.registry().getNode(replica), replica));
      }
    }
    boolean overdue = nowMillis - startMillis >= RELAY_DELAY_MILLIS;
    for (Member member : members) {
      member.serving = member.node.isServing();
      boolean relayed =
          overdue
              ? member.node.isRunningButUnreachable()
              : context.registry().needsRelay(member.node);
      if (member.answer != null && !member.node.isReachable() && !relayed) {
        member.answer = null;
      } else if (member.answer == null
          && (member.serving || relayed)
          && !member.calling
          && nowMillis >= member.nextCallMillis) {
        fenceMember(member, isRestored() ? block.getStamp() : recoveryStamp);
      }
    }
    if (needsQuarantinedSeal()) {
      context.quarantine().findSeals(current).stream()
          .filter(seal -> seal.report().getLength() < provisionalLength)
          .forEach(this::recordSeal);
    }
    if (isRestored() && hasSufficientAnswers()) {
      listUnfencedHolders().stream()
          .filter(member -> !member.calling)
          .forEach(member -> fenceMember(member, recoveryStamp));
    }
    if (isUncertain() || isRestored()) {
      listAwaitedMembers().stream().filter(this::isFailing).forEach(this::checkLoss);
    }
    if (listFenceAnswers().isEmpty()) {
      successors.stream()
          .filter(this::needsLossCheck)
          .forEach(successor -> checkLoss(successor.replica()));
      successors.stream()
          .filter(this::isLostWithoutLength)
          .forEach(lost -> context.quarantine().recordUnreadableReplica(current, lost.replica()));
    }
  }

  private List<ReplicaRecord> listIntactReplicas(List<Candidate> candidates) {
    return candidates.stream()
        .filter(Candidate::isIntact)
        .map(Candidate::replica)
        .filter(replica -> !lostReplicas.contains(replica))
        .toList();
  }

  /** A replica that refuses its fence may have been damaged since its node's inventory. */
  private boolean needsLossCheck(Candidate successor) {
    return !lostReplicas.contains(successor.replica())
        && (successor.isIntact()
            ? members.stream()
                .anyMatch(
                    member -> member.replica.equals(successor.replica()) && member.hasRefused())
            : !isCoveredByDamagedAnswer(successor));
  }

  private boolean isLostWithoutLength(Candidate successor) {
    return !successor.isIntact()
        && lostReplicas.contains(successor.replica())
        && !isCoveredByDamagedAnswer(successor);
  }

  /**
   * Records that no source has an intact copy of a chunk below {@code length}, and returns {@code
   * cause} with the operator's options.
   */
  ChainFsException recordUnreadableLength(long length, ChainFsException cause) {
    damagedAnswers.values().stream()
        .filter(answer -> answer.length() >= length)
        .forEach(
            answer ->
                context.quarantine().recordUnreadableReplica(getCurrentBlock(), answer.replica()));
    return new ChainFsException(
        cause.getCode(),
        "%s; repair the disks, or %s".formatted(cause.getMessage(), describeDeclarations()),
        cause);
  }

  private String describeDeclarations() {
    return "give up the unreadable replicas with 'chainfs admin declare-lost NODE' for each of "
        + listAddresses(Blocks.dropUncommittedReplicas(block).getReplicasList());
  }

  private boolean isCoveredByDamagedAnswer(Candidate candidate) {
    return damagedAnswers.values().stream()
        .anyMatch(answer -> answer.length() >= candidate.report().getLength());
  }

  /**
   * Returns whether a provisional answer would decide the length, although the discarded history
   * may have sealed a member that has not answered. The copies of that member are quarantined.
   */
  private boolean needsQuarantinedSeal() {
    return provisionalLength > block.getLength()
        && listCommittedAnswers().size() < Limits.REPLICA_COUNT
        && listSilentRestoredMembers().stream()
            .noneMatch(replica -> replica.getState() == ReplicaState.REPLICA_VALID)
        && Stream.concat(listFenceAnswers().stream(), damagedAnswers.values().stream())
            .noneMatch(
                answer ->
                    answer.sealed()
                        || (answer.previousStamp() != block.getStamp()
                            && answer.length() >= provisionalLength));
  }

  /** Like a damaged member, the replica gives a length, but cannot stay in the block. */
  private void recordSeal(Candidate seal) {
    damagedAnswers.put(
        seal.replica(),
        createDamagedAnswer(
            seal.replica(),
            ReplicaLength.newBuilder()
                .setSealed(true)
                .setLength(seal.report().getLength())
                .build()));
  }

  /** A sealed block has three replicas, so two unreachable nodes cannot hold all of them. */
  private boolean awaitsQuarantinedSeal() {
    if (!needsQuarantinedSeal()) {
      return false;
    }
    List<Node> unsearchedNodes = context.quarantine().listUnsearchedNodes(getCurrentBlock());
    return unsearchedNodes.size() >= Limits.REPLICA_COUNT
        || unsearchedNodes.stream().anyMatch(Node::isReachable)
        || context.quarantine().findSeals(getCurrentBlock()).stream()
            .anyMatch(seal -> seal.report().getLength() < provisionalLength);
  }

  private void recordProvisionalLength(ReplicaLength answer) {
    if (isProvisional(answer)) {
      provisionalLength = Math.max(provisionalLength, answer.getLength());
    }
  }

  private boolean isProvisional(ReplicaLength answer) {
    return isRestored() && !answer.getSealed() && answer.getStamp() == block.getStamp();
  }

  boolean isRestored() {
    return Blocks.isRestored(block, runtime.getView().getSummary());
  }

  /** Returns whether the history that a restore discarded may have replaced every member. */
  private boolean needsQuarantine() {
    return isRestored()
        && listFenceAnswers().stream().noneMatch(FencedReplica::isCommitted)
        && listAwaitedMembers().stream().allMatch(this::isOnRetiredNode);
  }

  private boolean isOnRetiredNode(ReplicaRecord replica) {
    Node node = context.registry().getNode(replica);
    return !node.isReachable() && NodeTable.isRetired(node.getRecord());
  }

  /**
   * Returns whether no node holds this block of the restored state. The discarded history has then
   * dropped it, or moved it to nodes that are newer than that state and have not registered. Any
   * open block may have held flushed bytes, so it also needs an operator's declarations.
   */
  private boolean isDropped() {
    return RecoveryCommands.areMembersDeclaredLost(getCurrentBlock()) && isAbsent();
  }

  private boolean isAbsent() {
    return needsQuarantine()
        && getCurrentBlock().getReplicasList().stream()
            .allMatch(replica -> replica.getAbsent() || isOnRetiredNode(replica))
        && context.quarantine().listUnsearchedNodes(getCurrentBlock()).isEmpty()
        && context.quarantine().findLongestReplicas(getCurrentBlock()).isEmpty();
  }

  /** Returns whether no member that has answered can prove that it holds every flushed byte. */
  private boolean isUncertain() {
    return listAnswers().stream().allMatch(FencedReplica::restarted);
  }

  /** Returns whether uncertain members have answered, and must wait for others. */
  boolean awaitsConfirmation() {
    return !listAnswers().isEmpty() && isUncertain() && !listAwaitedMembers().isEmpty();
  }

  private BlockRecord getCurrentBlock() {
    return Objects.requireNonNullElse(runtime.getView().getBlock(block.getBlockId()), block);
  }

  private List<ReplicaRecord> listAwaitedMembers() {
    BlockRecord current = getCurrentBlock();
    List<ReplicaRecord> answeredReplicas =
        listFenceAnswers().stream().map(FencedReplica::replica).toList();
    return queries.listPossibleHolders(current).stream()
        .filter(replica -> !answeredReplicas.contains(replica) && !lostReplicas.contains(replica))
        .toList();
  }

  /** Returns whether the member is invalid, or its last fence has failed. */
  private boolean isFailing(ReplicaRecord replica) {
    return members.stream()
        .noneMatch(member -> member.replica.equals(replica) && member.error == null);
  }

  private void checkLoss(ReplicaRecord replica) {
    if (queriedReplicas.add(replica)) {
      boolean reachable = context.registry().getNode(replica).isReachable();
      queries
          .queryMember(block, replica)
          .thenAccept(
              answer -> {
                queriedReplicas.remove(replica);
                if (reachable) {
                  checkedReplicas.add(replica);
                }
                answer.ifPresent(this::recordProvisionalLength);
                answer
                    .filter(
                        loss ->
                            loss.hasDamagedReplica()
                                || (isRestored() && addsNoBytes(loss) && loss.getSealed()))
                    .map(loss -> createDamagedAnswer(replica, loss))
                    .filter(damaged -> damaged.length() >= block.getLength())
                    .ifPresent(damaged -> damagedAnswers.put(replica, damaged));
                if (answer.filter(this::addsNoBytes).isPresent()) {
                  lostReplicas.add(replica);
                }
              });
    }
  }

  /** A failed check is repeated before each decision, so only the first one delays it. */
  private boolean awaitsLossCheck() {
    return !checkedReplicas.containsAll(queriedReplicas);
  }

  /** Also accepts the sealed answer of a member that is intact, but does not count yet. */
  private FencedReplica createDamagedAnswer(ReplicaRecord replica, ReplicaLength loss) {
    return new FencedReplica(
        context.registry().getNode(replica),
        replica,
        loss.getSealed() ? loss.getLength() : loss.getDamagedReplica().getLength(),
        /* restarted= */ !loss.getSealed() && !loss.hasDamagedLength(),
        loss.getSealed() || loss.getDamagedReplica().getSealed(),
        loss.getDamagedReplica().getStamp(),
        /* provisional= */ false);
  }

  /** An earlier attempt may have invalidated such a member, to replace it. */
  private boolean isOutrankedBySeal(ReplicaLength answer) {
    return isProvisional(answer)
        && Stream.concat(listFenceAnswers().stream(), damagedAnswers.values().stream())
            .anyMatch(FencedReplica::sealed);
  }

  private boolean addsNoBytes(ReplicaLength answer) {
    return answer.getLost()
        || isOutrankedBySeal(answer)
        || (answer.getSealed()
            && listAnswers().stream().anyMatch(other -> other.length() >= answer.getLength()));
  }

  /**
   * An ack needs all members, so one that is fenced, has restarted or has lost its replica stops
   * the chain. So does one that has registered since a restore, as each provisional answer shows.
   */
  boolean isChainStopped() {
    return members.isEmpty()
        || members.stream().anyMatch(Member::hasRefused)
        || !listAnswers().isEmpty();
  }

  boolean isDecided() {
    return (hasSufficientAnswers() && listUnfencedHolders().isEmpty()) || isDropped();
  }

  /** Returns the members with a provisional answer that no seal outranks. */
  private List<Member> listUnfencedHolders() {
    return members.stream()
        .filter(
            member ->
                member.answer != null
                    && member.answer.provisional()
                    && member.answer.length() <= listSafeLengths().get(0))
        .toList();
  }

  /** Returns whether the longest answer covers every flushed byte and no other is worth a wait. */
  private boolean hasSufficientAnswers() {
    List<FencedReplica> answers = listAnswers();
    if (answers.isEmpty() || awaitsRestoredMembers() || awaitsQuarantinedSeal()) {
      return false;
    }
    if (isUncertain()) {
      return (listAwaitedMembers().isEmpty() || usesDamagedSuccessor()) && !awaitsLossCheck();
    }
    long nowMillis = runtime.getTimeMillis();
    Stream<Member> awaited = streamUnanswered().filter(member -> !member.hasRefused());
    return members.stream()
            .anyMatch(
                member -> member.answer != null && nowMillis - member.answerMillis >= GRACE_MILLIS)
        || awaited.noneMatch(member -> member.error == null && member.node.isResponsive());
  }

  /**
   * Returns whether a member that took no part in a decision by restarted members alone has
   * returned. It may hold bytes that they have silently lost.
   */
  boolean hasReturnedMember(List<FencedReplica> decidingAnswers) {
    return decidingAnswers.stream().allMatch(FencedReplica::restarted)
        && (hasRevalidatedMember()
            || members.stream()
                .filter(
                    member ->
                        decidingAnswers.stream()
                            .noneMatch(answer -> answer.node().equals(member.node)))
                .anyMatch(
                    member ->
                        member.answer != null || (!member.serving && member.node.isServing())));
  }

  /**
   * Only a silent member may show that the discarded history has sealed the block, so no timeout
   * ends the wait for a seal. After one, replacing a node that is merely late would still copy and
   * quarantine all its open replicas.
   */
  private boolean awaitsRestoredMembers() {
    List<ReplicaRecord> silentMembers = listSilentRestoredMembers();
    if (listAnswers().stream().noneMatch(FencedReplica::sealed)) {
      return !silentMembers.isEmpty() || (isRestored() && awaitsLossCheck());
    }
    long nowMillis = runtime.getTimeMillis();
    return silentMembers.stream().anyMatch(member -> !context.registry().getNode(member).isDead())
        && members.stream()
            .noneMatch(
                member ->
                    member.answer != null
                        && nowMillis - member.answerMillis >= RESTORE_GRACE_MILLIS);
  }

  private List<ReplicaRecord> listSilentRestoredMembers() {
    if (!isRestored()) {
      return List.of();
    }
    return Stream.concat(
            streamUnanswered().filter(member -> !member.hasRefused()).map(member -> member.replica),
            listAwaitedMembers().stream().filter(replica -> !replica.getAbsent()))
        .filter(replica -> !isOnRetiredNode(replica) && !Blocks.isDeclaredLost(replica))
        .distinct()
        .toList();
  }

  private boolean hasRevalidatedMember() {
    BlockRecord current = runtime.getView().getBlock(block.getBlockId());
    return current != null
        && !members.stream()
            .map(member -> member.replica)
            .toList()
            .containsAll(Blocks.getValidReplicas(current));
  }

  /** Returns whether damaged members give the length. They ack nothing, so they need no fence. */
  boolean usesDamagedMembers() {
    return !damagedAnswers.isEmpty()
        && !awaitsLossCheck()
        && ((isRestored() && listCommittedAnswers().isEmpty())
            ? lacksIntactSuccessor()
            : listCommittedAnswers().stream().allMatch(this::isOutrankedByDamagedMember));
  }

  /** Members on retired nodes are then not awaited, because their declarations can give it up. */
  boolean usesDamagedSuccessor() {
    return needsQuarantine()
        && usesDamagedMembers()
        && context.quarantine().findLongestReplicas(getCurrentBlock()).stream()
            .anyMatch(successor -> damagedAnswers.containsKey(successor.replica()));
  }

  private boolean isOutrankedByDamagedMember(FencedReplica answer) {
    return listDamagedAnswers().stream()
        .anyMatch(
            damaged ->
                (answer.restarted() && damaged.length() > answer.length())
                    || (isRestored() && damaged.sealed() && !answer.sealed()));
  }

  private List<FencedReplica> listCommittedAnswers() {
    return listFenceAnswers().stream().filter(FencedReplica::isCommitted).toList();
  }

  /**
   * The discarded history may have replaced the damaged members. An open replica in the quarantine
   * that is shorter than each of them is an unfinished copy. A damaged successor counts as one of
   * them once it has answered.
   */
  private boolean lacksIntactSuccessor() {
    if (!needsQuarantine()) {
      return false;
    }
    List<Candidate> successors = context.quarantine().findLongestReplicas(getCurrentBlock());
    return context.quarantine().listUnsearchedNodes(getCurrentBlock()).isEmpty()
        && successors.stream().allMatch(this::isCoveredByDamagedAnswer)
        && listFenceAnswers().stream()
            .filter(
                answer ->
                    !answer.sealed() && answer.length() < getMinLength(damagedAnswers.values()))
            .map(FencedReplica::replica)
            .toList()
            .containsAll(listIntactReplicas(successors));
  }

  private static long getMinLength(Collection<FencedReplica> answers) {
    return answers.stream().mapToLong(FencedReplica::length).min().orElseThrow();
  }

  /** Returns the replicas that may hold intact chunks. Each checks its stamp when it is read. */
  List<ReplicaRecord> listDamagedSources() {
    List<Candidate> quarantined =
        isRestored() ? context.quarantine().findCandidates(getCurrentBlock()) : List.of();
    return Stream.of(
            listCommittedAnswers().stream().map(FencedReplica::replica),
            lostReplicas.stream().sorted(Comparator.comparingLong(ReplicaRecord::getReplicaId)),
            quarantined.stream().map(Candidate::replica))
        .flatMap(replicas -> replicas)
        .distinct()
        .toList();
  }

  /**
   * The shortest certain length suffices, and later bytes may have no intact copy. After a restore,
   * a certain member may have left the chain before the last flush.
   */
  private List<FencedReplica> listDamagedAnswers() {
    List<FencedReplica> certainAnswers =
        damagedAnswers.values().stream().filter(answer -> !answer.restarted()).toList();
    if (certainAnswers.isEmpty() || isRestored()) {
      return List.copyOf(damagedAnswers.values());
    }
    long length = getMinLength(certainAnswers);
    return certainAnswers.stream()
        .map(
            answer ->
                new FencedReplica(
                    answer.node(),
                    answer.replica(),
                    length,
                    /* restarted= */ false,
                    /* sealed= */ false,
                    block.getStamp(),
                    /* provisional= */ false))
        .toList();
  }

  /** Returns the answers in chain order, followed by those of damaged members if they count. */
  List<FencedReplica> listAnswers() {
    return usesDamagedMembers()
        ? Stream.concat(listCommittedAnswers().stream(), listDamagedAnswers().stream()).toList()
        : listFenceAnswers();
  }

  private List<FencedReplica> listFenceAnswers() {
    return members.stream().map(member -> member.answer).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the answered lengths that cover every flushed byte, longest first. A restarted member
   * may have silently lost bytes, so a shorter length needs a member that has not restarted.
   */
  List<Long> listSafeLengths() {
    List<FencedReplica> answers = listAnswers();
    if (isRestored()) {
      // A seal covers the flushes of the committed pipeline. It may come from an earlier wrong
      // restore, and then lacks those of a later pipeline, whose members have a newer stamp.
      boolean sealed = answers.stream().anyMatch(FencedReplica::sealed);
      return List.of(
          answers.stream()
              .filter(
                  answer ->
                      !sealed || answer.sealed() || answer.previousStamp() != block.getStamp())
              .mapToLong(FencedReplica::length)
              .max()
              .orElse(0));
    }
    FencedReplica longest =
        Collections.max(
            answers,
            Comparator.comparing(FencedReplica::sealed).thenComparingLong(FencedReplica::length));
    long minLength =
        answers.stream()
            .filter(answer -> !longest.sealed() && !answer.restarted())
            .mapToLong(FencedReplica::length)
            .reduce(longest.length(), Math::min);
    return answers.stream()
        .map(FencedReplica::length)
        .filter(length -> length >= minLength && length <= longest.length())
        .distinct()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  List<Node> listUnansweredNodes() {
    return streamUnanswered().map(member -> member.node).toList();
  }

  String describeWait() {
    List<ReplicaRecord> awaitedMembers = listAwaitedMembers();
    if (awaitsConfirmation()) {
      return queries.describeWait(block, awaitedMembers);
    }
    if (!listAnswers().isEmpty() && awaitsRestoredMembers()) {
      return "blockId=%d may have been sealed since the restored state, and needs an answer from %s; start those nodes, or run 'chainfs admin decommission' for those that are gone"
          .formatted(
              block.getBlockId(),
              listSilentRestoredMembers().stream()
                  .map(this::describeMember)
                  .collect(Collectors.joining(" and ")));
    }
    if (!listAnswers().isEmpty() && !awaitsQuarantinedSeal()) {
      return "blockId=%d is fenced".formatted(block.getBlockId());
    }
    List<Node> unsearchedNodes =
        needsQuarantine() || needsQuarantinedSeal()
            ? context.quarantine().listUnsearchedNodes(getCurrentBlock())
            : List.of();
    if (!unsearchedNodes.isEmpty()) {
      return "blockId=%d may have moved since the restored state, and needs the inventory of nodeCount=%d nodes, such as %s; run 'chainfs admin decommission' for those that are gone"
          .formatted(
              block.getBlockId(), unsearchedNodes.size(), unsearchedNodes.get(0).getAddress());
    }
    if (isAbsent()) {
      return "no node holds blockId=%d of the restored state; start all storage nodes, and then run 'chainfs admin declare-lost NODE' for each of %s to end the file before that block"
          .formatted(block.getBlockId(), listAddresses(getCurrentBlock().getReplicasList()));
    }
    List<Candidate> successors =
        needsQuarantine() ? context.quarantine().findLongestReplicas(getCurrentBlock()) : List.of();
    if (!successors.isEmpty() && listIntactReplicas(successors).isEmpty()) {
      return "the longest quarantined replicas of blockId=%d, on %s, are damaged or unavailable; repair their disks, or %s"
          .formatted(
              block.getBlockId(),
              listAddresses(successors.stream().map(Candidate::replica).toList()),
              successors.stream().allMatch(this::isLostWithoutLength)
                  ? describeDeclarations()
                  : "stop those nodes and run 'chainfs admin decommission' to give them up");
    }
    List<ReplicaRecord> unreachableMembers =
        getCurrentBlock().getReplicasList().stream()
            .filter(replica -> !replica.getAbsent() && !isOnRetiredNode(replica))
            .filter(replica -> !context.registry().getNode(replica).isReachable())
            .toList();
    if (needsQuarantine() && awaitedMembers.isEmpty() && !unreachableMembers.isEmpty()) {
      return "no running node can supply blockId=%d of the restored state; start all storage nodes, or run 'chainfs admin decommission' for each of %s to end the file before that block"
          .formatted(block.getBlockId(), listAddresses(unreachableMembers));
    }
    if (awaitedMembers.isEmpty()) {
      return "blockId=%d has no valid replica: all members lost or damaged it"
          .formatted(block.getBlockId());
    }
    return "blockId=%d needs an answer from %s%s"
        .formatted(
            block.getBlockId(),
            awaitedMembers.stream().map(this::describeMember).collect(Collectors.joining(" or ")),
            isRestored() ? "; run 'chainfs admin decommission' for those that are gone" : "");
  }

  private List<String> listAddresses(List<ReplicaRecord> replicas) {
    return replicas.stream()
        .map(replica -> context.registry().getNode(replica).getAddress())
        .toList();
  }

  private Stream<Member> streamUnanswered() {
    return members.stream().filter(member -> member.answer == null);
  }

  private String describeMember(ReplicaRecord replica) {
    for (Member member : members) {
      if (member.replica.equals(replica) && member.error != null && member.node.isReachable()) {
        return "%s (%s)"
            .formatted(member.node.getAddress(), member.error.toResponse().getMessage());
      }
    }
    return queries.describeMember(replica);
  }

  /** With the block's own {@code stamp}, the request changes no stamp. */
  private void fenceMember(Member member, long stamp) {
    boolean provisional = stamp != recoveryStamp;
    member.calling = true;
    FenceReplicaRequest.Builder request =
        FenceReplicaRequest.newBuilder()
            .setReplicaId(member.replica.getReplicaId())
            .setCommittedStamp(block.getStamp())
            .setCommittedLength(block.getLength())
            .setRecoveryStamp(stamp);
    runtime.handleResult(
        context.nodeClient().fenceReplica(member.node, request),
        response -> {
          recordProvisionalLength(response);
          if (member.answer == null) {
            member.answerMillis = runtime.getTimeMillis();
          }
          member.answer =
              new FencedReplica(
                  member.node,
                  member.replica,
                  response.getLength(),
                  response.getRestarted(),
                  response.getSealed(),
                  response.getStamp(),
                  provisional && !response.getSealed());
          finishCall(member, null);
        },
        error -> {
          if (provisional && error.getCode() == ErrorCode.STALE_STAMP) {
            // A later pipeline or recovery has already raised the replica's stamp.
            fenceMember(member, recoveryStamp);
          } else {
            member.answer = null;
            finishCall(member, error);
          }
        });
  }

  private void finishCall(Member member, @Nullable ChainFsException error) {
    member.calling = false;
    member.error = error;
    member.nextCallMillis = runtime.getTimeMillis() + RETRY_DELAY_MILLIS;
    // The last answer, or a poll after the grace period, decides.
    if (members.stream().noneMatch(other -> other.calling && other.node.isResponsive())) {
      answerListener.run();
    }
  }
}
