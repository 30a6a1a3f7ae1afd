# Long checks of 0.5.0

All ran on one shared machine with 32 cores and a load average of 50 to 205, so their timings mean little. The run on 400 machines has [its own entry](main-job-at-scale.md#the-release-on-400-machines).

## The released code

No product code changed after 97b690f0. Each check ran once.

| Check | Commit | Result |
|---|---|---|
| An independent model tester's histories of every interface | 97b690f0 | No violation in 806,492 events under 117 faults of 41 kinds: the 34 of the earlier harness, and 7 of gateways, mounts and mirrors. Its checkers found all 70 planted violations. |
| `chainfs chaos`, 30 minutes, 170 faults | 97b690f0 | No violation and no failed call in 6,193,437 flushes; 12.2 GB verified |
| Rolling upgrade from be5656da, with refusals, rollback and finalization | 97b690f0 | No violation in about 147,000 flushes of both releases' clients. The longest took 18 s, and was not examined. |
| `audit-upgrade`: 0.4.0 killed under load, then upgraded | 97b690f0 | No violation |
| 111 reproductions | 97b690f0 | All hold, some in their [adapted form](reproductions-0.5.0.md) |
| The main job from the unpacked archive: 2,000 writers, two streams, a kill and a freeze | 97b690f0 | No error; 3.5 GB verified |
| `bin/chainfs demo` in a fresh clone, on six cores | db2ed16c | Verified |
| Simulator | From 97b690f0 | 15,000 new seeds. One failed because of its checker, whose correction a second model accepted. **The planned 100,000 did not run on this code.** |

In the tester's run, both decommissions chose maintenance, and one kill met nodes that were already dead. It found three exemptions of its harness too broad, and checked that they had hidden nothing in that run.

## Shortly before it

| Check | Commit | Result |
|---|---|---|
| Seeds 70,000,001 to 70,090,000 | 14 commits, from e58c5762 | [Nine failed](simulator.md): three product bugs without a loss, and four mistakes of checkers or the harness. None failed after 70,035,000. |
| Applications; promtool, gateway programs, S3 clients and S3A | 2a4d3235 | All passed, without the timeouts below |
| `.ci/run` on JDK 25 | a088fdc6 | **Failed:** [a member missed its removal](bugs/member-misses-its-removal.md) |
| The same, continuing after failures | 49f2ab0f | **One failed:** a new test left its snapshot in a shared cluster. Both are fixed, but JDK 25 did not run again. The stored data of all four releases opened. |
| `mvn verify` on two cores, which other jobs shared | 5d796b1b | Passed, in 128 minutes |
| `chainfs chaos`, 30 minutes, 186 faults | 1b24589f | No violation in 6,005,549 flushes |
| The tester's histories, 121 faults | 7afbf9db | No violation; it found the mount's `ESTALE` of the README |
| A second model tester, on the latest changes | To bccb4c22 | Three bugs, all fixed and checked again: a move by copying on a mount lost synced bytes, a fenced writer's length reached `stat`, and a mirror kept old S3 headers |
| A model operator with only the archive and its manual | 50cfe21b | It installed a TLS cluster, replaced disks and restored a backup. Moving a member, changing the CA and failing back needed guesses. Those pages were rewritten, and only their author has run them since. |

### Seen and not fixed

- A superseded metadata member can briefly lower a mirror's lag gauge.
- A removed member whose known peers have all been replaced cannot learn of its removal.
- After a restore, deleting a file whose replicas `fsck` called absent listed those replicas in the quarantine. This was seen once, and not examined.

None of these has a test.

## The first pass

These shared six cores with each other and with other jobs. None ran on the released commit.

| Check | Commit | Command | Result |
|---|---|---|---|
| Applications | 1b24589f | `mvn -s applications/settings.xml -Papplications -Dquick verify`, with only their tests selected | 152 passed, none skipped |
| promtool 2.42 | 946b06fd | `-Ppromtool -Dtest=PromtoolTest` | 3 passed |
| Gateway programs | 946b06fd | `-Pgateway-clients -Dit.test=OutsideProgramsIT` | **Timed out** in its setup; 4 passed in a second run |
| S3 clients | 946b06fd | `-Ps3-clients -Dit.test='S3*IT'` | `S3ClientsIT`: 12 passed. Of 27 other tests, one of `S3AuthorizationIT` **timed out**; its class passed in a second run |
| S3A contracts | 946b06fd | `-Ps3-clients -Dchainfs.s3a.faults -Dit.test=S3AContractIT` | 163 passed and 23 skipped, with kills. Not run without them. |
| JDK 25 | 1b24589f | `mvn -Pmount-programs verify` on Temurin 25 | No failure until it was stopped after 40 minutes. It had run the static checks and tests of all modules up to `chainfs-bench`, the unit tests of `chainfs-cli`, 14 of its real-process classes and 4 classes of the simulation. It did not reach the mount's real-process tests, `chainfs-hadoop` or `chainfs-flink`. |
| Rolling upgrade from be5656da | 7afbf9db | `audit-rolling-upgrade OUTPUT OLD NEW 10 --set storage.journal.max.size=512MiB` | 26 minutes: upgrade, 12 refusals with a member down, rollback, upgrade, finalization, and a freeze and a kill of each storage node. No violation in 133,951 flushes of the old client and 131,947 of the new one. All eight followers matched, no gateway request failed, no digest differed, and the fsck was clean. A log's longest flush took 6.4 s, and any file's 17 s; they were not examined. |
| Stored data | 946b06fd | `-Dit.test=UpgradeIT` | Format 1 passed. Stopped there, because it holds a lock that `.ci/run` needs for the same test. |
| 111 [reproductions](reproductions-0.5.0.md), without the 12 of `histories/` | 1b24589f | `run-scripts`, three at a time on two cores each | 108 held, none showed its bug, and three had a harness error |

### Failures

- **Two timeouts.** The creation of the class archive took 5.5 minutes, where `CommandRunner` allows 5. A gateway printed nothing within 60 s.
  Linux's autogroup scheduling gives each session an equal share, whatever its niceness. Every server of a local cluster has its own session, while all Maven runs and their gateways shared one.
  The archive was complete 26 s after the timeout. For the gateway there is no thread dump, so the cause is inferred: another command took about 17 s at that time. The second runs had their own session and unchanged timeouts.
- **`environment/btrfs-subvolumes-multiply-capacity.py`** lacked `mkfs.btrfs`, and held with it.
- **`group/length-retries-are-audited-as-denials`** took the new device schedule in `/dev/shm` for a fourth witness file. It held after its adaptation.
- **`client/second-stream-fails-in-metadata-restart`** has **no result**. It reached its 170 s limit twice, after 8 and 6 of its 9 rounds, with no failure in 17,510 streams.
- **Two rolling upgrades were stopped** at their second restart, without a check of their histories. A restart took over 30 s, so their load of fixed duration would have ended before the faults, as it did in the checks of both earlier releases.
  The load now ends 10 s after the last fault (`audit.stop.file`). The third run had that change, and its two recorders were pinned to one core, because they use all the CPU that they get.
