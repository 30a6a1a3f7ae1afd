package io.chainfs.metadata.service.runtime;

import static io.chainfs.protocol.message.ErrorCode.NOT_LEADER;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** What every leadership of one service shares. */
public record ServiceDependencies(
    Network network,
    Network managementNetwork,
    ReplicatedLog log,
    Settings settings,
    String clusterId,
    MeterRegistry registry,
    ServiceMetrics metrics,
    RandomGenerator keyRandom,
    VersionRange featureLevels) {

  /** A new cluster starts at the highest level, and an existing one keeps its own. */
  public int getFeatureLevel(StateSummary summary) {
    return summary.getTokenKey().isEmpty()
        ? featureLevels.max()
        : Math.max(featureLevels.min(), summary.getFormatVersion());
  }

  public ByteString generateTokenKey() {
    byte[] key = new byte[BlockTokens.KEY_BYTES];
    keyRandom.nextBytes(key);
    return ByteString.copyFrom(key);
  }

  public <T> CompletableFuture<T> createNotLeaderFuture() {
    return CompletableFuture.failedFuture(createNotLeaderError());
  }

  public ChainFsException createNotLeaderError() {
    String leaderAddress = log.getLeaderAddress();
    return new ChainFsException(
        ErrorResponse.newBuilder()
            .setCode(NOT_LEADER)
            .setMessage(
                leaderAddress.isEmpty()
                    ? "this metadata member knows no leader"
                    : "the metadata leader is " + leaderAddress)
            .setLeaderAddress(leaderAddress)
            .addAllMemberAddresses(log.getMemberAddresses())
            .build());
  }
}
