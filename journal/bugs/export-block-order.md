# Exported blocks were not in the order of their IDs

**Found by** an independent model tester. Concatenating a quarantine's export in the documented order gave wrong content after one restart of a node.

**Cause.** A writer prepares its next block in advance. A later continuation lies before that block in the file, but got a higher ID.
Stamps and replica IDs have the same order, and a node stores nothing else, so the export cannot repair it.

**Fix.** From feature level 4 on, a block that a log prepares skips 64 IDs, and continuations of the block before it take theirs from that
range. When none is left, as for a block prepared before finalization, the chain change rebuilds the block. This holds for every client and recovery setting.

**Rejected.** Refusing every continuation before a prepared block would copy exactly the nearly full blocks. Dropping the prepared block
needs a change in the clients.

**Also checked.** `append` allocates after the last block. `concat` can order blocks arbitrarily, which the manual now says.

**Test.** Both cases of `BlockIdOrderTest` failed before.

**Cost.** A log's block uses 65 IDs. Blocks that were continued before finalization keep their order.
