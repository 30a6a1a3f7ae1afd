package io.chainfs.metadata.server;

import io.chainfs.metadata.message.NodeAbsence;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SurveyNodeRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Accounts for every storage node before a restore. It changes nothing on the nodes. */
public final class RestoreSurvey {
  /**
   * What the operator states about the storage nodes. A name is an address, a host or a storage ID.
   *
   * @param addresses the current addresses of all nodes
   * @param lostNames the nodes that are stopped, and may hold replicas
   * @param retiredNames the nodes that have left the cluster after their replicas were replaced
   */
  public record NodeList(
      List<String> addresses,
      List<String> lostNames,
      List<String> retiredNames,
      boolean acceptDataLoss) {}

  /**
   * The input of the restored state.
   *
   * @param floor the value from which the log index and all identifiers but block IDs continue
   * @param blockFloor the value from which block IDs continue
   * @param witnessedLogIndex the highest index that a node has seen
   * @param sourceOutdated whether a node has seen a log entry or a block that the source lacks
   */
  public record Result(
      List<NodeRecord> nodes,
      long floor,
      long blockFloor,
      long witnessedLogIndex,
      boolean sourceOutdated,
      List<String> revokedCertificateIds) {
    public long countLostHosts() {
      return nodes.stream()
          .filter(node -> node.getAbsence() == NodeAbsence.ABSENCE_LOST)
          .map(NodeRecord::getHost)
          .distinct()
          .count();
    }
  }

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(20);

  private final StateView source;
  private final String clusterId;
  private final NodeList nodeList;
  private final Map<Long, SurveyNodeResponse> answersByStorageId = new TreeMap<>();
  private final Map<String, String> errorsByAddress = new TreeMap<>();
  private final Set<String> queriedAddresses = new TreeSet<>();
  private final Set<String> revokedCertificateIds = new TreeSet<>();
  private final List<String> problems = new ArrayList<>();

  public RestoreSurvey(StateView source, String clusterId, NodeList nodeList) {
    this.source = source;
    this.clusterId = clusterId;
    this.nodeList = nodeList;
  }

  /**
   * Queries the nodes of the list and of the source, and those that the answers name. Runs on the
   * loop of {@code client}.
   */
  public CompletableFuture<Void> queryNodes(RpcClient client) {
    List<String> addresses =
        Stream.of(
                nodeList.addresses().stream(),
                source.getNodes().stream().map(NodeRecord::getAddress),
                streamOmittedAddresses())
            .flatMap(stream -> stream)
            .distinct()
            .filter(address -> !queriedAddresses.contains(address))
            .toList();
    queriedAddresses.addAll(addresses);
    return addresses.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : queryAddresses(client, addresses).thenCompose(answered -> queryNodes(client));
  }

  /**
   * Returns the nodes that an answer names, and that neither are in the source nor have answered.
   */
  private Stream<String> streamOmittedAddresses() {
    return answersByStorageId.values().stream()
        .flatMap(answer -> answer.getKnownNodesList().stream())
        .filter(node -> source.getNode(node.getStorageId()) == null)
        .filter(node -> !answersByStorageId.containsKey(node.getStorageId()))
        .map(ReplicaLocation::getAddress);
  }

  private CompletableFuture<Void> queryAddresses(RpcClient client, List<String> addresses) {
    return CompletableFuture.allOf(
        addresses.stream()
            .map(
                address ->
                    client
                        .call(
                            address,
                            StorageMethods.SURVEY_NODE,
                            SurveyNodeRequest.getDefaultInstance(),
                            QUERY_TIMEOUT)
                        .thenAccept(answer -> recordAnswer(address, answer))
                        .exceptionally(
                            error -> {
                              recordError(address, ChainFsException.from(error));
                              return null;
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Follows {@link #queryNodes}, and throws unless each node has answered or is named.
   *
   * @param floorIncrement more than the identifiers that one history issues
   */
  public Result createResult(long floorIncrement) throws ChainFsException {
    long floor = findMaxIdentifier() + floorIncrement;
    List<NodeRecord> silentNodes = listSilentNodes(floor);
    Stream.concat(nodeList.lostNames().stream(), nodeList.retiredNames().stream())
        .filter(name -> silentNodes.stream().noneMatch(node -> isNamed(node, List.of(name))))
        .forEach(
            name ->
                problems.add(
                    "\"%s\" names no silent node; stop that node, or omit the name"
                        .formatted(name)));
    List<NodeRecord> nodes = new ArrayList<>();
    silentNodes.forEach(node -> nodes.add(classifySilentNode(node)));
    answersByStorageId.forEach((storageId, answer) -> nodes.add(createRecord(storageId, answer)));
    long witnessedLogIndex =
        answersByStorageId.values().stream()
            .mapToLong(answer -> answer.getHistory().getLogIndex())
            .max()
            .orElse(0);
    Result result =
        new Result(
            nodes,
            floor,
            Math.max(floor, findMaxBlockId() + floorIncrement),
            witnessedLogIndex,
            lacksWitnessedEntry()
                || lacksReportedIdentifier()
                || findMaxBlockId() > source.getSummary().getLastBlockId(),
            List.copyOf(revokedCertificateIds));
    if (result.countLostHosts() >= Limits.REPLICA_COUNT && !nodeList.acceptDataLoss()) {
      problems.add(
          "lostHostCount=%d hosts may hold all replicas of a block; start more nodes, or add --accept-data-loss"
              .formatted(result.countLostHosts()));
    }
    if (!problems.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.INSUFFICIENT_NODES, "nothing was restored: " + String.join(". ", problems));
    }
    return result;
  }

  /** The uncommitted entries of a deposed leader have the indexes of later, committed ones. */
  private boolean lacksWitnessedEntry() {
    return answersByStorageId.values().stream()
        .map(SurveyNodeResponse::getHistory)
        .anyMatch(history -> !source.containsEntry(history.getLogIndex(), history.getLogTerm()));
  }

  /** A node that has lost its journal knows no recent log entry, but still has its files. */
  private boolean lacksReportedIdentifier() {
    StateSummary summary = source.getSummary();
    long lastIdentifier = Math.max(summary.getLastReplicaId(), summary.getLastStamp());
    return answersByStorageId.values().stream()
        .anyMatch(answer -> answer.getMaxIdentifier() > lastIdentifier);
  }

  /** Follows {@link #queryNodes}. A minority of wrong clocks does not affect the result. */
  public long getMedianTimeMillis(long localTimeMillis) {
    long[] timesMillis =
        LongStream.concat(
                LongStream.of(localTimeMillis),
                answersByStorageId.values().stream().mapToLong(SurveyNodeResponse::getTimeMillis))
            .sorted()
            .toArray();
    return timesMillis[timesMillis.length / 2];
  }

  private void recordAnswer(String address, SurveyNodeResponse answer) {
    Authority history = answer.getHistory();
    long storageId = history.getStorageId();
    // A node of format version 1 has no UUID.
    boolean ownNode =
        source.isOwnNode(storageId, history.getClusterUuid())
            || (history.getClusterUuid().isEmpty()
                && history.getClusterId().equals(clusterId)
                && nodeList.addresses().contains(address));
    if (ownNode) {
      revokedCertificateIds.addAll(answer.getRevokedCertificateIdsList());
      SurveyNodeResponse other =
          answersByStorageId.put(
              storageId, answer.toBuilder().clearRevokedCertificateIds().build());
      if (other != null && !other.getAddress().equals(answer.getAddress())) {
        problems.add(
            "%s and %s both have storageId=%d; stop the copy"
                .formatted(other.getAddress(), answer.getAddress(), storageId));
      }
    } else if (!history.getClusterId().isEmpty()) {
      errorsByAddress.put(
          address,
          "its node belongs to cluster %s (%s)"
              .formatted(history.getClusterId(), history.getClusterUuid()));
    } else {
      errorsByAddress.put(address, "its node has empty directories");
    }
  }

  private void recordError(String address, ChainFsException error) {
    if (error.isFromResponse() && error.getCode() == ErrorCode.UNSUPPORTED_VERSION) {
      problems.add(address + " runs an earlier release; upgrade it");
    }
    errorsByAddress.put(address, error.toResponse().getMessage());
  }

  /** An address that the source lacks gets a record, so that the leader counts its loss. */
  private List<NodeRecord> listSilentNodes(long floor) {
    List<NodeRecord> nodes = new ArrayList<>(source.getNodes());
    nodes.removeIf(node -> answersByStorageId.containsKey(node.getStorageId()));
    Set<String> unknownAddresses = new TreeSet<>(nodeList.addresses());
    streamOmittedAddresses().forEach(unknownAddresses::add);
    unknownAddresses.retainAll(errorsByAddress.keySet());
    nodes.stream()
        .filter(node -> !node.getReplaced())
        .forEach(node -> unknownAddresses.remove(node.getAddress()));
    for (String address : unknownAddresses) {
      nodes.add(
          NodeRecord.newBuilder()
              .setStorageId(floor + nodes.size())
              .setAddress(address)
              .setHost(address)
              .setShardCount(1)
              .setDecommissioning(true)
              .build());
    }
    return nodes;
  }

  private NodeRecord classifySilentNode(NodeRecord node) {
    NodeRecord.Builder record = node.toBuilder();
    if (answersByStorageId.values().stream()
        .anyMatch(answer -> answer.getAddress().equals(node.getAddress()))) {
      record.setReplaced(true);
    }
    if (isNamed(node, nodeList.lostNames()) && !hasLeftInSource(node)) {
      return record.setAbsence(NodeAbsence.ABSENCE_LOST).build();
    }
    if (!isNamed(node, nodeList.retiredNames()) && !hasLeftInSource(node)) {
      problems.add(
          "%s does not answer (%s); start it, or name it with --lost or --retired"
              .formatted(
                  node.getAddress(),
                  errorsByAddress.getOrDefault(
                      node.getAddress(),
                      "its node no longer has storageId=" + node.getStorageId())));
    }
    return record.setAbsence(NodeAbsence.ABSENCE_RETIRED).setDecommissioning(true).build();
  }

  /**
   * A listed node may have returned to service, and one that an earlier restore lost never left.
   */
  private boolean hasLeftInSource(NodeRecord node) {
    return (node.getReplaced()
            || (node.getDecommissioning() && !nodeList.addresses().contains(node.getAddress())))
        && source.getReplicaCount(node.getStorageId()) == 0
        && (!NodeTable.needsRegistration(node) || node.getAbsence() == NodeAbsence.ABSENCE_RETIRED);
  }

  private NodeRecord createRecord(long storageId, SurveyNodeResponse answer) {
    NodeRecord node = source.getNode(storageId);
    return (node == null ? NodeRecord.newBuilder().setStorageId(storageId) : node.toBuilder())
        .setAddress(answer.getAddress())
        .setHost(answer.getHost())
        .setRack(answer.getRack())
        .setShardCount(answer.getShardCount())
        .clearReplaced()
        .clearAbsence()
        .build();
  }

  /** Every history that has served has registered the nodes that answer. */
  private long findMaxIdentifier() {
    StateSummary summary = source.getSummary();
    return LongStream.concat(
            LongStream.of(
                source.getAppliedIndex(),
                summary.getLastFileId(),
                summary.getLastReplicaId(),
                summary.getLastStamp()),
            answersByStorageId.values().stream()
                .mapToLong(
                    answer ->
                        Math.max(answer.getMaxIdentifier(), answer.getHistory().getLogIndex())))
        .max()
        .orElseThrow();
  }

  private long findMaxBlockId() {
    return answersByStorageId.values().stream()
        .mapToLong(SurveyNodeResponse::getMaxBlockId)
        .reduce(source.getSummary().getLastBlockId(), Math::max);
  }

  private static boolean isNamed(NodeRecord node, Collection<String> names) {
    return Stream.of(node.getAddress(), node.getHost(), Long.toString(node.getStorageId()))
        .anyMatch(names::contains);
  }
}
