# A metadata restart failed a client's second stream

Found by an independent model tester. In an outage of 5 s, an open stream failed after 3 s instead of 300 s.

**Cause.** A stream on a further event loop gets a new `MetadataChannel`. A channel that has never reached a member assumes wrong addresses, and gives up after 3 s.

**Fix.** A channel that is created with a known cluster UUID counts as having reached the cluster. That covers `ChainFsClient.createSibling` too, and so the gateway's clients.

**Test.** `WriteSessionScenarioTest.streamOnANewEventLoopOutlastsAMetadataOutage` failed before.

**Cost.** In an outage, the first call of a sibling client waits for its timeout, like any later call.
