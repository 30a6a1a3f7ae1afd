package org.apache.ratis.server.impl;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * The operations on elections for which Ratis has no public interface. This class is in the package
 * of Ratis so that the compiler checks it against each new version. Thread-safe.
 */
public final class ElectionControl {
  private final RaftServerImpl server;
  private final ServerState state;

  public ElectionControl(RaftServer.Division division) {
    server = (RaftServerImpl) division;
    state = server.getState();
  }

  /** A follower still becomes a candidate, but then needs an {@link ElectionRound}. */
  public void disableRatisElections() {
    server.getRole().setLeaderElectionPause(true);
  }

  public long getRandomElectionTimeoutNanos() {
    return server.getRandomElectionTimeout().toLong(TimeUnit.NANOSECONDS);
  }

  /** Returns whether the configuration is joint or uncommitted. */
  public boolean isConfigurationChanging() {
    return state.getRaftConf().isTransitional() || !state.isConfCommitted();
  }

  /**
   * Starts the election timer of a member that has a configuration. Ratis leaves a joiner, and a
   * member that starts in a joint configuration, without one until a leader calls.
   */
  public void startElectionTimer() throws IOException {
    if ((server.isRunning() && !server.getInfo().isListener())
        || state.getRaftConf().getCurrentPeers().isEmpty()) {
      return;
    }
    synchronized (server) {
      if (server.getInfo().isListener()) {
        server.getRole().transitionRole(RaftPeerRole.FOLLOWER);
      }
      if (server.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        // Only a heartbeat ends that state.
        RaftPeerId leaderId = state.getLeaderId();
        state.setLeader(null, "startElectionTimer");
        server.appendEntriesAsync(
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(
                    ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                        server.getMemberId(), server.getId()))
                .setLeaderTerm(state.getCurrentTerm())
                .build());
        state.setLeader(leaderId, "startElectionTimer");
      }
    }
  }

  /** Takes no lock, and has no effect unless this member is a follower. */
  public void resetElectionTimer() {
    server
        .getRole()
        .getFollowerState()
        .ifPresent(timer -> timer.updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE));
  }

  /**
   * Votes regardless of the own configuration, which may be outdated, as Raft specifies. Ratis
   * refuses unless it names both the candidate and this member.
   *
   * @param leaderActive whether a leader has called within the election timeout
   */
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request, boolean leaderActive)
      throws IOException {
    RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    RaftConfigurationImpl configuration = state.getRaftConf();
    if (!server.isRunning()
        || server.getInfo().isListener()
        || (configuration.containsInConf(candidateId)
            && configuration.containsInConf(server.getId()))) {
      return server.requestVote(request);
    }
    synchronized (server) {
      if (!request.getPreVote() && request.getCandidateTerm() > state.getCurrentTerm()) {
        server.changeToFollowerAndPersistMetadata(request.getCandidateTerm(), false, "requestVote");
      }
      boolean granted =
          !server.getInfo().isLeader()
              && !(leaderActive && state.getLeaderId() != null)
              && ServerState.compareLog(
                      state.getLastEntry(), TermIndex.valueOf(request.getCandidateLastEntry()))
                  <= 0
              && (request.getPreVote() || tryCastVote(candidateId, request.getCandidateTerm()));
      if (granted) {
        resetElectionTimer();
      }
      return ServerProtoUtils.toRequestVoteReplyProto(
          candidateId,
          server.getMemberId(),
          granted,
          state.getCurrentTerm(),
          false,
          state.getLastEntry(),
          request.getServerRequest().getCallId());
    }
  }

  /**
   * Keeps the joint configuration of a move in effect until it is known to be committed. A leader
   * that Ratis elects during a move appends the new configuration at once, so a majority of the old
   * voters and a disjoint one of the new could each elect a leader.
   *
   * @param appending whether a leader's request is changing the log
   */
  public void updateConfiguration(BooleanSupplier appending) throws IOException {
    if (!isConfigurationChanging()) {
      return;
    }
    synchronized (server) {
      if (server.getInfo().isLeader() || !server.getInfo().isAlive() || appending.getAsBoolean()) {
        return;
      }
      LogEntryProto entry = findEffectiveConfiguration();
      if (entry != null && entry.getIndex() != state.getRaftConf().getLogEntryIndex()) {
        state.setRaftConf(LogProtoUtils.toRaftConfiguration(entry));
        state.truncate(entry.getIndex() + 1);
      }
    }
  }

  /**
   * Registers the log's configurations from {@code startIndex} on, where a batch was appended.
   * Ratis registers those of the batch before it truncates the log, which removes them again.
   */
  public void registerConfigurations(long startIndex) throws IOException {
    synchronized (server) {
      for (LogEntryHeader header :
          listHeaders(Math.max(startIndex, state.getRaftConf().getLogEntryIndex() + 1))) {
        if (header.getLogEntryBodyCase() == LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY) {
          state.setRaftConf(
              LogProtoUtils.toRaftConfiguration(state.getLog().get(header.getIndex())));
        }
      }
    }
  }

  /**
   * Fails if a stable configuration precedes the applied configuration entry at {@code
   * appliedIndex}. This member would count the wrong majorities.
   */
  public void checkConfiguration(long appliedIndex, BooleanSupplier appending) {
    if (state.getRaftConf().getLogEntryIndex() >= appliedIndex) {
      return;
    }
    synchronized (server) {
      // The end of an append changes the configuration, so appending is read first.
      if (!appending.getAsBoolean()
          && !server.getInfo().isLeader()
          && !isConfigurationChanging()
          && state.getRaftConf().getLogEntryIndex() < appliedIndex) {
        throw new IllegalStateException(
            "the voters in memory have configurationIndex=%d, but the log has applied configurationIndex=%d; restart this member"
                .formatted(state.getRaftConf().getLogEntryIndex(), appliedIndex));
      }
    }
  }

  /** Returns the content of the vote file. Repeats a failed write, because Ratis tries once. */
  public RaftStorageMetadata storeVote() throws IOException {
    RaftStorageMetadata vote =
        RaftStorageMetadata.valueOf(state.getCurrentTerm(), state.getVotedFor());
    if (!vote.equals(state.getLog().loadMetadata())) {
      synchronized (server) {
        state.persistMetadata();
      }
    }
    return state.getLog().loadMetadata();
  }

  private @Nullable LogEntryProto findEffectiveConfiguration() throws IOException {
    RaftLog log = state.getLog();
    LogEntryHeader[] headers =
        listHeaders(
            Math.min(state.getRaftConf().getLogEntryIndex(), log.getLastCommittedIndex() + 1));
    LogEntryProto newest = null;
    long successorTerm = 0;
    // A leader accepts commands only once the first entry of its term is committed.
    long commandTerm = 0;
    for (int index = headers.length - 1; index >= 0; index--) {
      LogEntryHeader header = headers[index];
      if (header.getLogEntryBodyCase() != LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY) {
        commandTerm = Math.max(commandTerm, header.getTerm());
        continue;
      }
      if (newest != null
          && (commandTerm > header.getTerm()
              || successorTerm == header.getTerm()
              || header.getIndex() <= log.getLastCommittedIndex())) {
        return newest;
      }
      LogEntryProto entry = log.get(header.getIndex());
      RaftConfigurationProto configuration = entry.getConfigurationEntry();
      // After one addition or one removal, the majorities intersect.
      if (configuration.getOldPeersCount() == configuration.getPeersCount()) {
        return entry;
      }
      newest = requireNonNullElse(newest, entry);
      successorTerm = header.getTerm();
    }
    return newest;
  }

  private LogEntryHeader[] listHeaders(long minIndex) {
    RaftLog log = state.getLog();
    long startIndex = Math.max(log.getStartIndex(), minIndex);
    LogEntryHeader[] headers =
        startIndex < 0 || startIndex >= log.getNextIndex()
            ? null
            : log.getEntries(startIndex, log.getNextIndex());
    return headers == null ? new LogEntryHeader[0] : headers;
  }

  private boolean tryCastVote(RaftPeerId candidateId, long term) throws IOException {
    RaftPeerId votedFor = state.getVotedFor();
    if (term != state.getCurrentTerm() || (votedFor != null && !votedFor.equals(candidateId))) {
      return false;
    }
    state.grantVote(candidateId);
    state.persistMetadata();
    return true;
  }
}
