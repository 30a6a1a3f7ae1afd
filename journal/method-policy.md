# One policy for each method and command

## Problem

A new RPC had to enter six lists, and each failed silently: `DeletionBarrier` found paths by reflection on five field names, three switches over commands ended in a `default`,
`AuditLog` chose administrators' methods by a regular expression, and `Leadership` listed the methods that need a confirmed history. Two more lists told followers which methods to redirect.
An omission skipped fencing, a permission check or the audit log. Snapshots, watches and S3 all add methods.

## Options

| Option | Result |
|---|---|
| The policy as an argument of `register` | The first plan. A follower must know the methods before any leader has registered one, and the audit observer runs outside the leadership, so two lists would have stayed. |
| The policy in `RpcMethod` | Puts the leader's concerns into the client's jar. |
| One table, `MethodPolicies`, from which followers register and without which a leader cannot | Chosen. |

For commands, `CommandPolicy` is a switch expression without a default, so a new command does not compile without its case.

The reflection moved to `MethodPoliciesTest`: it fills every field that looks like a path, and expects the policy to return it. On its first run it failed for
`ListOpenFilesRequest.path`, a field that had been added minutes earlier.

Two behaviors changed. The request limit of 64 KiB now covers every method that needs a confirmed history, not only those of `NamespaceHandlers`. The prefetcher also reads the paths of
`Publish`, `SetQuota`, `SetRetention`, `RestoreTrash` and `RecoverLease`, and the target of a concat. Neither was timed.
