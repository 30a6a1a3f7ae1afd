# Feature levels and old programs

**Problem.** 0.4.0 served at levels 2 to 4 and accepted clients of three releases. Its upgrade guide listed 24 behaviors that differed before finalization,
several of them wrong answers. Nothing checked that a change left a released level alone.

## Freezing a level

`RecordedLogReplayTest` replays logs that the jars of 0.4.0 applied, and compares the digest after each entry.

| Source of the logs | Result |
|---|---|
| Logs of real clusters or of the simulator | Not tried. A correct leader rarely proposes a command that is refused. |
| Random commands from the protobuf descriptors, with values chosen by field name | 3,001 of 3,337 lines, but no committed continuation and none of several refusals |
| The same, with runs of commands on one file | Reached deeper writer states, but lost every successful `RestoreTrash`: coverage depends on the seed |
| Random commands, and a script for what JaCoCo showed as missed | Chosen: 20,581 entries at levels 1 to 4 in 871 KB, replayed in 2.5 s |

The lines are those of `metadata.state` without its 12 query and storage classes. The logs cover 3,108. All 46 operations succeed at least once, and every
`throw` of a `ChainFsException` on the apply path runs. The two that do not run belong to queries. A shared helper such as `checkLimit` counts once,
so the limits on open files and on nodes are not reached. The recorder tries each command on a copy and keeps two of each refusal, which keeps the fixture small.

## Leaving levels 2 and 3

| Option | Verdict |
|---|---|
| Rewrite each member's directory | The members have different uncommitted tails, and compare digests |
| Check for old servers once, at a start | A snapshot at level 3 may have the finalization in its log, and an old server may start later |
| `LevelMigration` | Chosen |

A follower below level 4 asks the leader for the committed level and the servers. A leader queries the servers itself. Either stops if one
runs an earlier release, and is not ready meanwhile, so a rolling restart ends at its first member. An old member opens its client port only after it has
caught up, which is after it has voted. The leader therefore also waits until a majority has answered.

An old server that is down during the check exits when it returns, and names the level. It loses nothing.

The witness check still accepts a member of 0.3.0 that cannot compare histories. Otherwise the new member would wait there, and never learn the leader that it must ask.

## Refusing old clients

Releases 0.2.0 to 0.4.0 send the same HELLO, so only a request can reveal them. A client of 0.2.0 sends no start time in a mutation, and no `supports_continuations`.
One of 0.3.0 differs from 0.4.0 only in a block's commit and in `restart_settled`. Its other calls are byte for byte those of 0.4.0, so no server can refuse them.

HELLO ends with the user name, so 0.4.0 would misread a new field. Its version range already allows an unknown maximum, and each release now raises that.

The launcher of 0.2.0 stored `storage.bulk.disk.percent` in its clusters, so deleting the list of ignored keys made them fail to start. The list stays.

## Checks against real releases

| Check | Result |
|---|---|
| One member of 0.3.0, or of an unfinalized 0.4.0, restarted on 0.5.0 | It stopped. Beside 0.3.0, its log named a member, and the level stayed 3. |
| The same cluster after a full stop | Level 4. Release 0.4.0 then opened it again, and `fsck` succeeded. |
| Clients and a gateway of 0.2.0 and 0.3.0 | Every write was refused with the upgrade message. Reads and `mkdir` of 0.3.0 still work. |
| 9,600 random entries at level 4, with the new fields of 0.5.0, replayed on the jars of 0.4.0 | Equal digests |
| `audit-rolling-upgrade` from 0.4.0: upgrade, refusals with a member down, rollback, upgrade, finalization and faults | Both followed logs were equal, no gateway request failed, and no digest differed. The history recorders had not started in this run, so the script now waits for them. |

Two regression scripts that began a rolling upgrade from 0.2.0 now begin from 0.4.0: `restarting-old-node-prevents-repair` and `restore-after-upgrade-loses-open-logs`.

## Freezing level 5

Commands from the descriptors rarely complete an upload or promote a standby, because those need a series of matching commands. `RandomWorkload` therefore adds the calls of correct clients
on a few paths. The logs of 0.5.0 cover 4,812 of the 5,112 lines of `metadata.state` without its query and storage classes, in 864 KB. The recorder reloads the state before every entry,
because a running member of 0.5.0 could keep a [stale credit](bugs/stale-quota-credit.md).

The lowest served level stays 4. Raising it would make the first leader commit level 5 on data of 0.4.0, and a node of 0.4.0 erases a journal of that level.
