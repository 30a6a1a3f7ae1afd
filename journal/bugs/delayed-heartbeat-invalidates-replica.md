# A delayed heartbeat invalidated an intact open replica

**Found by** an independent model tester. Flushed bytes stayed unreadable although two running nodes held them.

**Cause.** The leader checked a heartbeat's boot ID on arrival. Its `InvalidateReplicasCommand` had none, and could follow the registration that had restored the replica.

**Fix.** The leader records damage with `RecordInventoryCommand`, which every feature level ignores after a later registration.
A replica that is already in this state counts again at its node's next registration, which the upgrade's restart provides.

| Other commands that rest on a node's report | Result |
|---|---|
| `RecordInventory`, `RecordSequences`, `FinishVerification`, `RegisterNode` | Already conditional on the boot ID |
| A completed copy in `UpdateBlocks` | Committed before the comparison of the next registration starts, or abandoned |
| A delayed report within one boot | A restored open replica always causes a registration. A sealed one is restored by a comparison, or repaired. |

**Tests.** `MembershipTest.damageReportThatIsAppliedAfterTheNextRegistrationInvalidatesNothing` failed without the fix.
`intactOpenReplicaThatWasInvalidatedCountsAfterARestart` covers the stored state.

**Cost.** None known.
