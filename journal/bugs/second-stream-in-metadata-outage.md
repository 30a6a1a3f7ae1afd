# A metadata restart failed a client's second stream

Found by an independent model tester. In an outage of 5 s, an open stream failed after 3 s instead of 300 s.

**Cause.** A stream on a further event loop gets a new `MetadataChannel`. A channel that has never reached a member assumes wrong addresses, and gives up after 3 s.

**Fix.** A channel that is created with a known cluster UUID counts as having reached the cluster. That covers `ChainFsClient.createSibling` too, and so the gateway's clients.

**Test.** `WriteSessionScenarioTest.streamOnANewEventLoopOutlastsAMetadataOutage` failed before.

**Cost.** In an outage, the first call of a sibling client waits for its timeout, like any later call.

## An outage ended a follower and a flushing log

- **Showed** to an independent model tester. A follower of an idle log stopped receiving flushes and then failed. A log whose flushes all succeeded failed when the seal of its previous block timed out.
- **Cause.** The follower waited for its metadata read before the next poll. The seal had its own copy of `client.write.timeout`.
- **Fix.** The follower waits at most 400 ms for that read, and ignores an outage while a member reports an open replica. It still waits that long, because a superseded member would otherwise hide new bytes for one more poll.
  A commit is retried, under one call ID, as long as its writer lives. The writer's progress check is the only timeout, and it runs only while a flush or close waits.
- **Test.** `MetadataOutageScenarioTest`, with an outage of 7 minutes.
- **Limit.** Both need metadata for a block that they do not know yet, and tokens last one hour.
