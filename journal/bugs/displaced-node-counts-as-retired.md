# A node whose address another had taken counted as retired

- **Found by** a model's review, and shown in the simulator and on a real group with stub nodes. A restored group served, and a copied directory was confirmed, without a node whose address an intact node had taken.
- **Cause.** `NodeTable.isRetired` took the flag `replaced` for an operator's declaration. Since intact nodes may [exchange their addresses](exchanged-addresses.md), any registration sets it.
- **Fix.** A replaced node is retired only if an operator has accepted its successor. Errors name it by its storage ID, because its address now selects the other node.
- **The same mistake elsewhere,** found by the new test: `NodeRemover` deleted the record of such a node if the unconfirmed log knew no replica on it, which also ended the wait. It now waits for the log's confirmation.
- **Tests.** `UnprovenReplicaScenarioTest.restoreAwaitsANodeWhoseAddressAnotherHasTaken` and `GroupOperationsTest.copiedLogAwaitsANodeWhoseAddressAnotherHasTaken` failed before.
- **Cost.** If such a node is gone, an operator must decommission it.
