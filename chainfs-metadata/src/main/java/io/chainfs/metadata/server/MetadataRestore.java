package io.chainfs.metadata.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.MemberFormatter;
import io.chainfs.metadata.log.directory.RestoreSource;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.RestorePreparation;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Formats {@code metadata.directory} from a backup or from a stopped member's directory. */
public final class MetadataRestore implements MemberFormatter.Restorer {

  /**
   * What was restored, up to the last entry of the source.
   *
   * @param logTerm 0 for a backup
   * @param witnessedLogIndex the highest index that a storage node has seen
   * @param sourceOutdated whether a node has seen a log entry or a block that the source lacks
   * @param possiblyShortenedPaths the open files, if the nodes have seen a later state
   * @param accessKeyUsers the users whose access keys were deleted
   */
  public record Report(
      String clusterId,
      String clusterUuid,
      long logTerm,
      long logIndex,
      long fileCount,
      long directoryCount,
      long blockCount,
      int openFileCount,
      int storageNodeCount,
      long lostHostCount,
      long witnessedLogIndex,
      boolean sourceOutdated,
      List<String> possiblyShortenedPaths,
      List<String> accessKeyUsers) {}

  /** Ends a restore that has no list of nodes, and has those of its source. */
  public static final class MissingNodeListException extends IOException {
    private static final long serialVersionUID = 1;

    private final transient List<String> addresses;

    private MissingNodeListException(List<String> addresses) {
      super("a restore needs the addresses of all storage nodes");
      this.addresses = addresses;
    }

    public List<String> getAddresses() {
      return addresses;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(MetadataRestore.class);
  private static final long MIN_FLOOR_INCREMENT = 1L << 40;
  private static final Instant CLOCK_EPOCH = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration MAX_CLOCK_AGE = Duration.ofDays(36_500);

  /** Above the rate at which a history issues identifiers on average. */
  private static final long IDENTIFIERS_PER_MILLISECOND = 256;

  private final Settings settings;
  private final Path sourceDirectory;
  private final RestoreSurvey.@Nullable NodeList nodeList;
  private @Nullable Report report;

  private MetadataRestore(
      Settings settings, Path sourceDirectory, RestoreSurvey.@Nullable NodeList nodeList) {
    this.nodeList = nodeList;
    this.settings = settings;
    this.sourceDirectory = sourceDirectory;
  }

  /**
   * Leaves the source and the storage nodes unchanged. Blocks.
   *
   * @throws MissingNodeListException if {@code nodeList} is null
   */
  public static Report restoreDirectory(
      Settings settings, Path sourceDirectory, RestoreSurvey.@Nullable NodeList nodeList)
      throws IOException {
    MetadataRestore restore = new MetadataRestore(settings, sourceDirectory, nodeList);
    try {
      MemberFormatter.restore(settings, restore);
    } catch (IOException e) {
      throw FullDiskErrors.describeError(e, settings).orElse(e);
    }
    return requireNonNull(restore.report);
  }

  @Override
  public RestoreSource readSource() throws IOException {
    RestoreSource source =
        RestoreSource.isMemberDirectory(sourceDirectory)
            ? RestoreSource.readMemberDirectory(sourceDirectory)
            : MetadataBackup.readBackup(sourceDirectory);
    String clusterId = settings.get(GroupSettings.CLUSTER_ID);
    if (!clusterId.isEmpty() && !clusterId.equals(source.clusterId())) {
      throw new ChainFsException(
          ErrorCode.WRONG_CLUSTER,
          "%s belongs to cluster %s, but cluster.id=%s"
              .formatted(sourceDirectory, source.clusterId(), clusterId));
    }
    return source;
  }

  @Override
  public String advanceState(KeyValueStore store, RestoreSource source) throws IOException {
    MetadataState state = new MetadataState(store, ServiceSettings.CACHE_RECORDS.defaultValue());
    source
        .entriesByIndex()
        .forEach(
            (index, bytes) -> {
              if (index > store.getAppliedIndex()) {
                state.applyEntry(
                    index, MetadataState.parseEntry(index, bytes), new StateListener() {});
              }
            });
    if (store.getAppliedIndex() == 0) {
      throw new IOException(
          sourceDirectory
              + " was never complete: it holds no log entry; restore from another member or from a backup");
    }
    RestoreSurvey answers = surveyNodes(state, source.clusterId());
    long medianTimeMillis = answers.getMedianTimeMillis(System.currentTimeMillis());
    RestoreSurvey.Result survey = answers.createResult(getFloorIncrement(medianTimeMillis));
    StateSummary summary = state.getSummary();
    report =
        new Report(
            source.clusterId(),
            ClusterIdentity.getUuid(summary),
            source.lastTerm(),
            store.getAppliedIndex(),
            summary.getFileCount(),
            summary.getDirectoryCount(),
            summary.getBlockCount(),
            state.getOpenFiles().size(),
            survey.nodes().size(),
            survey.countLostHosts(),
            survey.witnessedLogIndex(),
            survey.sourceOutdated(),
            survey.sourceOutdated() ? listOpenPaths(state) : List.of(),
            RestorePreparation.listAccessKeyUsers(store));
    byte[] tokenKey = new byte[BlockTokens.KEY_BYTES];
    new SecureRandom().nextBytes(tokenKey);
    RestorePreparation.prepareStore(
        store,
        survey.floor(),
        survey.blockFloor(),
        survey.nodes(),
        survey.sourceOutdated(),
        ByteString.copyFrom(tokenKey),
        System.currentTimeMillis());
    RestorePreparation.advanceSlewedTime(store, medianTimeMillis);
    RestorePreparation.addRevocations(store, survey.revokedCertificateIds());
    return ClusterIdentity.getUuid(summary);
  }

  private static List<String> listOpenPaths(MetadataState state) {
    return state.getOpenFiles().values().stream()
        .filter(file -> !file.hasStaging())
        .map(file -> state.getPath(file.getFileId()))
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }

  private RestoreSurvey surveyNodes(MetadataState state, String clusterId) throws IOException {
    if (nodeList == null) {
      throw new MissingNodeListException(
          state.getNodes().stream().map(NodeRecord::getAddress).distinct().sorted().toList());
    }
    RestoreSurvey survey = new RestoreSurvey(state, clusterId, nodeList);
    try (NettyTransport transport =
        NettyTransport.create(
            "restore", 1, settings, error -> LOG.warn("A query of a storage node failed", error))) {
      Network network = transport.createNetwork(settings);
      Tasks.await(
          Tasks.startCall(network.getEventLoop(), () -> survey.queryNodes(new RpcClient(network))));
    }
    return survey;
  }

  /**
   * The minimum covers every history that an answering node has seen. The clock also puts this
   * restore above an earlier one that only lost nodes have seen, so that they can return.
   */
  static long getFloorIncrement(long timeMillis) {
    long ageMillis = Math.max(0, timeMillis - CLOCK_EPOCH.toEpochMilli());
    return MIN_FLOOR_INCREMENT
        + IDENTIFIERS_PER_MILLISECOND * Math.min(ageMillis, MAX_CLOCK_AGE.toMillis());
  }
}
