# A follower of over 100,000 files could not reconnect

**Found by** a model's review. The gateway followed any number of files, but accepted only 100,000 positions, so the next connection failed with `LIMIT_EXCEEDED`.

**Fix.** Beyond 100,000 positions, the gateway adds the tree's file count to the limit. A running follower already holds that many.
Ending a running stream at the limit was rejected, because it would stop consumers that work today.

**Test.** `test_gateway_accepts_a_further_position_for_each_file_of_the_tree` failed before.

**Remaining.** Deleted files keep their positions until they are purged, and the count omits the trash. So over 100,000 of them still exceed the limit.
