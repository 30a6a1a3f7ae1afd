# Two reported quota races need no change

Found by a review of the code.

| Report | Finding |
|---|---|
| A rename during a replacement leaves a directory above its quota | The rename stores no byte: the staged file only loses its credit. No block is added and no longer file is published until the count is below the quota again, as after lowering a quota. Refusing the rename would break the rule that quotas refuse only growth. |
| Eight parallel uploads all fail, although two would have fitted | A stream does not announce its length, so nobody can know which would fit. Each refusal was true when it was given, and all space is freed afterward. A local file system behaves in the same way. |

Neither loses confirmed data or reports a wrong state, so there is no fix, test or cost. See [quota-reservations.md](../quota-reservations.md) for the design.
