# Long checks of 0.5.0

All ran on one shared machine with 32 cores and a load average of 120 to 175.

## Outside programs, JDK 25, upgrades and reproductions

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
