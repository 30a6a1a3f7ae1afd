# Long checks of 0.4.0

All ran on one shared machine with 32 cores and a load average of 45 to 300. They precede later fixes, so they do not cover the released commit.

| Check | Commit | Result |
|---|---|---|
| Seeds 31,000,000 to 31,099,999 | 3fab3645 | 9 failed; see below |
| `chainfs chaos`, 30 minutes, 184 faults | 3fab3645 | No violation and no failed call in 4,967,787 flushes; 14.2 GB verified |
| Recorded histories, three runs of 180 s (plain, TLS, three racks) that draw from 30 kinds of fault | 3fab3645 | No violation. The runs were too short to draw every kind. |
| Rolling upgrade from e45dcf6, rollback, second upgrade and finalization, with clients of both releases; by an independent model tester | 3fab3645 | No error in 126,471 flushes with SIGTERM, or 185,863 with SIGKILL and TLS. Longest stalls: 1.1 and 2.2 s. |
| The tests of the profiles `applications` and `gateway-clients` | 3fab3645 | 152 and 7 passed, none skipped |
| The 102 reproductions of the defects of 0.3.0, once | 99359238 | 97 held. Four had a port conflict and one exceeded its time limit under load. Those five held when run one at a time. |

Seed 31002978 showed a lease recovery that waited for a deleted replica file. The other eight ended a node with `STORAGE_ID_IN_USE`:
31014386 and 31022211 by a [late registration](bug-late-registration-stops-successor.md), and 31006375, 31009247, 31018587 and 31021969
by a refusal that the checker did not know ([review](test-review.md)). 31059823 passes with those two changes. 31088667 was not examined.

One run of the recorded histories, on 99359238 under TLS with two nodes of 0.3.0, ended with 209 excess replicas awaiting removal. It was not repeated.
