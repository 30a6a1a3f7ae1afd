# Long checks of 0.4.0

All ran on one shared machine with 32 cores and a load average of 45 to 300. None ran on the released commit.

## Last checks

Three changes to the product follow 448b9eb6: a repeated backup request (8c82a973), `admin members` (355dc88b), and read errors of quarantined replicas (773a4391).
No tester has tried those three.

| Check | Commit | Result |
|---|---|---|
| 101 of the 102 reproductions of the defects of 0.3.0, once | 448b9eb6 | All held. The other one exhausts the ephemeral ports, so it could not run beside the other checks. |
| `chainfs chaos`, 30 minutes, 216 faults | 448b9eb6 | No violation and no failed call in 8,454,476 flushes; 24.2 GB verified |
| Seeds 44,000,000 to 44,014,999 | 448b9eb6 | All passed. The planned 100,000 did not fit beside the other checks. |
| 40,000 other seeds | 7157f803 to 40be51f6 | One failed, from [a bug](bugs/full-directory-without-marker.md) |
| Recorded histories of 240 and 130 s that draw from 30 kinds of fault | 34f43f1a, 448b9eb6 | No violation, but only five and three rounds of faults. A flush took 54 and 67 s; in the second run, its log was growing meanwhile. |
| `audit-rolling-upgrade` from e45dcf6, with rollback and finalization | 34f43f1a | No violation with the clients of either release. A repetition on 448b9eb6 was stopped, because its restarts outlasted its load. |
| `mvn verify` on JDK 25 | 8c82a973 | Passed |
| `bin/chainfs demo` in a fresh clone | 773a4391 | Passed |
| The profiles `applications` and `gateway-clients` | a4eb9db3 | Passed |
| The whole of `mvn verify` on 2 cores | | Not repeated since 94de3787 |

Testers saw a failed rename of `raft-meta.tmp` on slow disks, without an effect. From reading, Ratis's election thread writes that file without the server's lock. It was not examined further.

## Earlier checks

| Check | Commit | Result |
|---|---|---|
| Seeds 31,000,000 to 31,099,999 | 3fab3645 | 9 failed; see below |
| `chainfs chaos`, 30 minutes, 184 faults | 3fab3645 | No violation and no failed call in 4,967,787 flushes; 14.2 GB verified |
| Recorded histories, three runs of 180 s (plain, TLS, three racks) that draw from 30 kinds of fault | 3fab3645 | No violation. The runs were too short to draw every kind. |
| Rolling upgrade from e45dcf6, rollback, second upgrade and finalization, with clients of both releases; by an independent model tester | 3fab3645 | No error in 126,471 flushes with SIGTERM, or 185,863 with SIGKILL and TLS. Longest stalls: 1.1 and 2.2 s. |
| The tests of the profiles `applications` and `gateway-clients` | 3fab3645 | 152 and 7 passed, none skipped |
| The 102 reproductions of the defects of 0.3.0, once | 99359238 | 97 held. Four had a port conflict and one exceeded its time limit under load. Those five held when run one at a time. |

Seed 31002978 showed a lease recovery that waited for a deleted replica file. The other eight ended a node with `STORAGE_ID_IN_USE`:
31014386 and 31022211 by a [late registration](bugs/late-registration-stops-successor.md), and 31006375, 31009247, 31018587 and 31021969
by a refusal that the checker did not know ([review](test-review.md)). 31059823 passes with those two changes. 31088667 passes at a later commit, and was not examined.

One run of the recorded histories, on 99359238 under TLS with two nodes of 0.3.0, ended with 209 excess replicas awaiting removal. It was not repeated; a node of 0.3.0 cannot confirm such a removal.
