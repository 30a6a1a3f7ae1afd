# Invariant checks in the storage node

## Problem

Only the simulator checked the node's invariants. In production, an impossible state would have gone on to an ack or to the reuse of a segment.

## Options

| Option | Verdict |
|---|---|
| Java's `assert` | Off by default. |
| Throw an exception | Much of the node runs in future callbacks, which swallow it, so the node would continue. |
| **Throw, and throw again from a task of the event loop** | Chosen. The first ends the step, and the second halts the process. |

Each check compares two numbers and allocates nothing. Their cost was not measured. They guard the steps that cannot be undone:

| Step | Check |
|---|---|
| An ack | It exceeds neither the store's durable length nor the capacity, and no higher stamp has fenced the replica. |
| An append | It starts at or after the durable length. |
| A file write | The file only grows, within the replica. The last write covers every byte before the log releases them. |
| A log write | The sequence number does not fall, and no replica gets more notifications than it requested. |
| The release of a segment | It had a reference, and a freed one has none. |

None fired in 900 seeded runs.
