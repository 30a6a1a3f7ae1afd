# A writer abandoned every slow chain until it failed

- **Found by** an independent model tester, as two leads. With real processes, all 16 bulk writers behind an uplink of 1.2 MB/s failed after 300 s, having sent 364 MB.
  On three nodes, a new bulk file acked nothing while one journal took 6 s per sync.
- **Cause.** A ping queues behind the packets of its link, so a node that was still receiving one counted as silent, and the link was closed after 10 s.
  The timeouts also stopped growing at 9.3 s for a disk and 15 s for an ack, so each attempt ended before its first ack.
- **Fix.** A node sends an empty ack frame every 2 s while a packet arrives, [once the writer asks for it](keepalive-hides-slow-link.md). After ten failures in a row, each stall extends the final timeout, by 10, 20 and then 40 s.
  The first ack of a byte restarts `client.write.timeout` even before its pipeline is committed.
- **Test.** All cases of `SlowWriteScenarioTest` failed without the fix. With real processes, the 16 writers flush 128 MB by sending 183 MB,
  and a file of 3 MiB takes 72 s at 6 s per sync, and 84 s at 12 s.
- **Limit.** An ack must arrive within 134 s, or 89 s if one disk explains the wait. A simulated journal with 12 s added latency still fails the write on three nodes,
  because no flush may return without a third journal and no fourth node exists. `writeFailsWithoutLossIfNoThirdJournalAnswersInTime` checks that it fails with that cause and loses nothing.
- **Failed attempt** for that limit: at the longest timeout, the writer sent its members as `tried_storage_ids`, so that the leader declined the same three nodes.
  It then kept its last attempt from 120 s on, but the slow node did not ack even the opening of the stream within the remaining 180 s. The cause of that delay was not found.
- **Cost.** After such a series, a block's writer leaves a hung member later, until two acks arrive within 600 ms. The first attempts still waste bandwidth.
