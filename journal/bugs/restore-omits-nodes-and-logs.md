# A restore noticed no omitted node, and named no shortened log

- **Found by** a model tester, in the project's own record. Three nodes that joined after the backup and were absent from the list could keep acknowledging flushes. A log that gained blocks after the backup was shortened without being named.
- **Cause.** Only the metadata knew the nodes, and the report had only a count of open files.
- **Fix.** Each heartbeat response names the node's six successors by storage ID, which it stores in the file `nodes`. The survey follows these links, adds the nodes that answer, and refuses silent ones unless they are named. If a node has seen a later log entry or block than the source, the report lists every open file.
- **Rejected.** The whole list on every node: each of 1,000 joins would send and sync 1,000 lists. A list in memory: the usual disaster restarts every node.
- **Tests.** `OmittedNodeScenarioTest`, and `AdminCommandsIT.backupRestoresLostMetadata` for the output.
- **Cost.** Six addresses per heartbeat response, and one small synced file on six nodes per join.
- **Limit.** A file that was closed in the source and reopened later cannot be named.
