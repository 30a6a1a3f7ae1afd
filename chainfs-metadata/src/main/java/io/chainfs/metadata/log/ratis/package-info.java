/**
 * Runs Ratis. No other package of ChainFS imports it. Peers' requests run on the thread
 * raft-request, elections on raft-election, the log's listener on the service's event loop, and the
 * rest on the caller's thread or those of Ratis.
 *
 * <p>Check each workaround, and run its test, before changing the version of Ratis, 3.3.1. Ratis:
 *
 * <ul>
 *   <li>Runs elections without the server's lock: ElectionRunner, ElectionRound (ElectionLockTest).
 *   <li>Abandons a vote after one timeout: VoteCount (SlowVoterTest).
 *   <li>Needs up to 2.8 timeouts to miss a leader: ElectionStarter (ElectionStarterTest,
 *       LeadershipTest).
 *   <li>Skips elections, or closes, after a pause: RatisProperties (LeadershipTest).
 *   <li>Cannot withhold a vote: VoteGate (MemberRestartTest, StalledMemberTest).
 *   <li>Elects no leaving member, votes for no unknown one, and starts no timer on a joiner:
 *       ElectionRunner, ElectionControl (InterruptedChangeTest).
 *   <li>Leaves a joint configuration too early after an election: OldMajorityBarrier,
 *       ElectionControl (InterruptedChangeTest).
 *   <li>Notices a lost majority, and a joiner's progress, only when idle: LeadershipConfirmer,
 *       FollowerAppender (LeadershipTest; no test for the joiner).
 *   <li>Appends a proposal in any term: RaftStateMachine (no test).
 *   <li>Loses an appender's wake-up, and blocks a deposed leader: FollowerAppender (no test).
 *   <li>Checks no recipient, and acknowledges a repeated entry before its sync: RaftEndpoint
 *       (RandomFaultTest, indirectly).
 *   <li>Assumes that requests arrive in order: PeerRequestHandler (MessageFaultTest).
 *   <li>Forgets the configurations of a batch that truncates the log: PeerRequestHandler,
 *       ElectionControl (TruncatedLogTest).
 *   <li>Limits a request's commit index to its entries: PeerRequestHandler (CopiedDirectoryTest).
 *   <li>Transfers no leadership before the log is applied: SlowLeaderMonitor
 *       (BackloggedLeaderTest).
 *   <li>Adopts the voters of a rejected snapshot, and keeps divergent entries: RaftNode restarts
 *       it, and retains more entries (MessageFaultTest, SnapshotTest).
 *   <li>Syncs no directory: LogDirectorySyncer (LogFaultTest).
 *   <li>Refuses a torn record, and drops records after a damaged one: RaftLogRecovery, SegmentFile
 *       (RaftLogRecoveryTest).
 *   <li>Ignores a failed write of the vote, truncation or purge: ElectionControl, MemberLifecycle,
 *       RaftNode (DiskErrorTest).
 * </ul>
 */
package io.chainfs.metadata.log.ratis;
