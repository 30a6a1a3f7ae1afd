# Journal

One file for each design decision, and one in [bugs](bugs) for each class of bug. They keep failures and wrong guesses, and describe the code of their time.

## Decisions and checks

- [Atomic appends and bounded takeovers](atomic-append.md)
- [Admitting background I/O by the log's latency](background-throttle.md)
- [Baseline](baseline.md)
- [One assessment of a block, and explicit removals](block-assessment.md)
- [Bulk bytes off the loops that carry flushes](bulk-loops.md)
- [Bulk streams, alone and beside log writers](bulk-streams.md)
- [Fitting the tests into 8 cores](ci-on-eight-cores.md)
- [The client's cost per flush](client-flush-path.md)
- [Packaging the client](client-packaging.md)
- [Cluster and node identity](cluster-identity.md)
- [Restarting a whole cluster, and replacing a leader](cluster-restart.md)
- [Keeping a client in the cluster that its URI names](cluster-selection.md)
- [The first seconds of a cluster and of a client](cold-start.md)
- [Abandoning slow copies](copy-progress.md)
- [What the fixes of 0.4.0 cost together](cost-of-fixes.md)
- [Credits and liveness on storage nodes](credits.md)
- [Review against dependencies](dependency-review.md)
- [Telling a new disk from a missing mount](directory-sets.md)
- [Sharing a disk between logs, recovery, bulk writes and deletions](disk-scheduling.md)
- [Suspecting early without replacing healthy nodes](early-suspicion.md)
- [Elections without the election thread of Ratis](elections.md)
- [Extents, truncate and concat](extents.md)
- [A new leader's first probes](first-probes.md)
- [Stalls after a failure](failure-stalls.md)
- [One allocation per device](device-allocation.md)
- [One fair queue per device](fair-queue.md)
- [Sending a log's packets to all three members](fan-out.md)
- [Fault test](fault-test.md)
- [Feature levels and old programs](feature-levels.md)
- [Bounding the backlog of small files](finalization-backlog.md)
- [The flush path at 2,000 writers](flush-path.md)
- [Garbage collection](garbage-collection.md)
- [The gateway's CPU time per flush](gateway-cpu.md)
- [The gateway's threads and memory](gateway-limits.md)
- [Resuming a stream](gateway-resume.md)
- [The gateway](gateway.md)
- [One connector jar for Hadoop 3.3.4 to 3.5](hadoop-compatibility.md)
- [Independent check of the promises](independent-check.md)
- [The promises in each interface](interface-promises.md)
- [Journal recycling and write-back](journal-recycling.md)
- [The journal at 15 logs per node](journal-space.md)
- [Recovery of nearly full large blocks](large-block-recovery.md)
- [Wake-ups and feedback on 1,000 local nodes](large-cluster-wake-ups.md)
- [A thousand storage processes on one host](large-local-cluster.md)
- [Clients during elections, partitions and bursts](leader-failover.md)
- [The length of an open block as a pure rule](length-rule.md)
- [Load generator](load-generator.md)
- [The local launcher and JVM start-up](local-launcher.md)
- [Small blocks for logs](log-block-size.md)
- [Reading logs whose bytes are scattered](log-reads.md)
- [Keeping log bytes in the log](log-structured-store.md)
- [Cluster management on its own loop](management-loop.md)
- [Members with an old disk](member-rollback.md)
- [Bursts of rolling logs](metadata-bursts.md)
- [Verifying metadata before trusting it](metadata-integrity.md)
- [Latency of small files](metadata-latency.md)
- [Metadata layout](metadata-layout.md)
- [The metadata of 10 PB](metadata-scale.md)
- [The inventory of 400 nodes after an outage](inventory.md)
- [One policy for each method and command](method-policy.md)
- [Mirroring without state](mirroring.md)
- [Monitoring whose source can be down](monitoring.md)
- [A live log never reads shorter](monotonic-length.md)
- [The mount](mount.md)
- [Name lookups: the last address, and the leader's hint](name-lookups.md)
- [Continuing a log in its next block](next-block-recovery.md)
- [Node liveness and repair order](node-liveness-and-repair.md)
- [Shards, and what limits a flush](node-shards.md)
- [Status page, reloading and key rotation](operations.md)
- [Lease recovery in a partition](partitioned-lease-recovery.md)
- [Pipeline setup in one trip through the chain](pipeline-setup.md)
- [Telling a pause from a freeze on noisy machines](pause-history.md)
- [Placement: hash rings as copysets](placement.md)
- [Polls that follow the wait for a core](poll-pacing.md)
- [A Promela model of the write protocol](protocol-model.md)
- [The Python package](python-package.md)
- [Quarantine, and replicas that return](quarantine.md)
- [Quota reservations and staged files](quota-reservations.md)
- [Ratis over our own RPC](raft-transport.md)
- [Read path](read-path.md)
- [Keeping one slow machine from spreading](recovery-bursts.md)
- [Long checks of 0.4.0](release-checks-0.4.0.md)
- [The figures of 0.5.0](release-figures-0.5.0.md)
- [The figures of 0.6.0](figures-0.6.0.md)
- [Long checks of 0.5.0](release-checks-0.5.0.md)
- [Replica files and the direct path](replica-files.md)
- [Replica identity, and where a seal is final](replica-identity.md)
- [Reproductions on 0.5.0](reproductions-0.5.0.md)
- [A restore that knows every node](restore.md)
- [S3 over the same files](s3.md)
- [Safety review of the rewrite](safety-review.md)
- [Chain changes on separate machines](separate-chain-changes.md)
- [The main job on 48 and on 400 machines](main-job-at-scale.md)
- [Runs on separate machines](separate-machines.md)
- [Deterministic simulator](simulator.md)
- [Slow-node detection](slow-node-detection.md)
- [Snapshots](snapshots.md)
- [Socket I/O](socket-io.md)
- [The standby on the node and in the writer](standby-follower.md)
- [Connecting a chain before it changes](standby-links.md)
- [Standbys on a saturated disk](standby-pacing.md)
- [Failures among 2,000 uneven writers](dense-failures.md)
- [Standby replicas](standby-replica.md)
- [Replacing a standby without losing it](standby-successor.md)
- [The tail of a chain change](chain-change-tail.md)
- [Invariant checks in the storage node](storage-invariants.md)
- [The restructuring of 0.5.0: what it did and did not achieve](structure-0.5.0.md)
- [The tail under sustained load](sustained-load.md)
- [Review of the tests that changed for 0.5.0](test-review-0.5.0.md)
- [Review of changed tests](test-review.md)
- [Certificates and the TLS path](tls.md)
- [Commands on large trees, and their start with TLS](tree-commands.md)
- [Unavailable replicas](unavailable-replicas.md)
- [Directories that are unmounted beneath a node](unmounted-directories.md)
- [Usage, quotas, trash and audit](usage-and-trash.md)
- [Watches and the directory follower](watches.md)
- [The writer's failure model](writer-failure-model.md)
- [Open bugs and leads](open-bugs.md)
- [Checks of the fixes for 0.6.0](checks-0.6.0.md)

## Bugs

- [An abandoned `APPEND` or takeover ran after later requests](bugs/abandoned-append-order.md)
- [The gateway executed requests whose client had disconnected](bugs/abandoned-gateway-request.md)
- [An interrupted mutation was sent again](bugs/abandoned-mutation.md)
- [Abandoned reads blocked all listings of a gateway](bugs/abandoned-reads-block-gateway.md)
- [`append` stored a fragment of a file in `/proc`](bugs/append-of-proc-file.md)
- [A backup could supersede itself](bugs/backup-supersedes-itself.md)
- [One bad file or disk took healthy data out of service](bugs/bad-file-stops-healthy-data.md)
- [Flushes were acknowledged into bare mount points](bugs/bare-mount-points.md)
- [A rewrite of many files hid a hung disk](bugs/batched-rewrite-hides-hung-disk.md)
- [A block stayed on three nodes in maintenance](bugs/block-stays-in-maintenance.md)
- [Any certificate holder could use another user's block token](bugs/block-token-of-another-user.md)
- [A brief disk hang left an intact open replica invalid](bugs/blocked-disk-invalidates-open-replica.md)
- [A target with a blocked disk held a lease recovery](bugs/blocked-recovery-target.md)
- [A call could miss an `Error` on its event loop](bugs/call-misses-loop-error.md)
- [A canceled asynchronous read kept writing into its buffer](bugs/canceled-read-writes-buffer.md)
- [A running client never used a renewed certificate](bugs/client-certificate-renewal.md)
- [A leader's wrong clock expired every file that a sync had written](bugs/clock-jump-trashes-copied-files.md)
- [A close succeeded on members that died during a commit](bugs/close-after-delayed-commit.md)
- [A close succeeded after a member had stopped silently](bugs/close-after-silent-member-loss.md)
- [A closed connection counted as a stopped node after a restore](bugs/closed-connection-opens-restore-fence.md)
- [A closed standard input uploaded a file of the JVM](bugs/closed-standard-input.md)
- [File commands hung or failed without need](bugs/commands-hang-or-fail-without-need.md)
- [Concurrent maintenances left no three hosts for writers](bugs/concurrent-maintenances.md)
- [Conditions were not checked at the commit, or reported too early](bugs/conditions-not-checked-at-commit.md)
- [Hadoop's shell destroyed an open log, and exited 0](bugs/connector-deletion-destroys-live-log.md)
- [The documents contradicted each other](bugs/contradicting-documents.md)
- [The original of a copied directory passed for its disk](bugs/copied-mount-point.md)
- [Recovery copies never finished on a slow network](bugs/copies-collapse-on-slow-network.md)
- [Copies and restores exposed private files](bugs/copies-widen-permissions.md)
- [`get` and `cp` exited 0 without a rotated file or directory](bugs/copy-skips-rotated-entries.md)
- [A damaged table on the leader failed calls](bugs/damaged-leader-fails-calls.md)
- [A damaged member from before a restore erased its directory](bugs/damaged-member-erased-after-restore.md)
- [One flipped bit in each replica made an open block unrecoverable](bugs/damaged-open-block.md)
- [A declaration of loss outlived the return of its node](bugs/declaration-outlives-return.md)
- [`declare-lost ADDRESS` named the replacement of the lost node](bugs/declare-lost-names-replacement.md)
- [Decommissions in a partition confirmed a deletion whose writer still flushed](bugs/decommission-confirms-unfenced-deletion.md)
- [A decommission waited for a pipeline that no writer had opened](bugs/decommission-waits-for-unopened-pipeline.md)
- [A decommissioned node returned as healthy](bugs/decommissioned-node-returns.md)
- [A burst of deep paths stalled the metadata group](bugs/deep-paths-stall-the-group.md)
- [Defects that remain until an upgrade is finalized](bugs/defects-before-finalization.md)
- [A delayed heartbeat invalidated an intact open replica](bugs/delayed-heartbeat-invalidates-replica.md)
- [Closing a Hadoop file system fenced its own stream](bugs/delete-on-exit-fences-own-stream.md)
- [A deletion was reported before its writer was fenced](bugs/deletion-reported-before-fence.md)
- [A denied directory hid its changes from a sync's lag and from `tail -F`](bugs/denied-directory-hides-changes.md)
- [A node whose address another had taken counted as retired](bugs/displaced-node-counts-as-retired.md)
- [`get -f` dropped the local file's ACL](bugs/download-drops-acl.md)
- [Empty replica files displaced an intact copy](bugs/empty-files-displace-intact-copy.md)
- [Purging an empty quarantine did not end a restore](bugs/empty-purge-keeps-restore.md)
- [The text of an error was replicated state](bugs/error-text-in-the-digest.md)
- [Intact nodes that exchanged their addresses never served again](bugs/exchanged-addresses.md)
- [An export right after a restore missed blocks](bugs/export-before-inventories.md)
- [Exported blocks were not in the order of their IDs](bugs/export-block-order.md)
- [An export contained bytes that a seal had discarded](bugs/export-discarded-bytes.md)
- [An export failed for replicas that never existed](bugs/export-fails-for-unwritten-blocks.md)
- [An export dropped flushed bytes beyond a stale seal](bugs/export-stale-seal.md)
- [A follower was told of a complete rotation before it had all bytes](bugs/false-rotation-signal.md)
- [Writers with fan-out kept a slow node](bugs/fan-out-slow-node.md)
- [A fenced writer created deleted replicas again](bugs/fenced-writer-creates-orphans.md)
- [Each `FileContext` had a client of its own](bugs/file-context-clients.md)
- [File IDs opened the files of an unlistable directory](bugs/file-ids-bypass-unlistable-directory.md)
- [Canceling a Flink job while writes stalled failed its TaskManager](bugs/flink-disposal-blocks.md)
- [A paused Flink restore truncated checkpointed records](bugs/flink-late-restore.md)
- [A failed Flink read consumed bytes](bugs/flink-read-skips-bytes.md)
- [A Flink restore accepted a deleted pending file](bugs/flink-restore-accepts-deleted-file.md)
- [A flush waited for ever for a terminated event loop](bugs/flush-outlives-its-loop.md)
- [Flushes after a restore were acknowledged and lost](bugs/flushes-after-restore.md)
- [The directory follower skipped flushed bytes without a report](bugs/follower-skips-bytes.md)
- [A directory follower stalled its healthy logs, and its JVM's writers](bugs/follower-stalls.md)
- [Metadata on an old disk kept running and issued IDs again](bugs/forked-metadata-history.md)
- [A member on an old directory retired the current directories of the others](bugs/forked-peer-retires-current-members.md)
- [fsck printed "0 corrupt" without reading](bugs/fsck-reads-no-content.md)
- [fsck skipped renamed and staged files](bugs/fsck-skips-renamed-files.md)
- [A full directory entered service without a marker](bugs/full-directory-without-marker.md)
- [A full disk blocked deletions and the next start](bugs/full-disk-blocks-deletions.md)
- [A journal without inodes blocked deletions and restarts](bugs/full-journal-blocks-deletions.md)
- [The gateway altered or ignored parts of a request](bugs/gateway-alters-requests.md)
- [The gateway hung below its documented limits](bugs/gateway-hangs-below-limits.md)
- [A client of the gateway could not learn the result of its request](bugs/gateway-misleading-responses.md)
- [The gateway reported a negative quota](bugs/gateway-quota-overflow.md)
- [The gateway reported a replaced or renamed file as absent](bugs/gateway-replaced-file.md)
- [Gateways' clients got old content or a false success](bugs/gateway-serves-old-content.md)
- [`replace-member` removed nothing, and group commands were not relayed](bugs/group-commands.md)
- [The metadata group served nothing although a majority ran](bugs/group-stalls-beside-a-majority.md)
- [A Hadoop stream's `close` succeeded without its bytes](bugs/hadoop-close-hides-failure.md)
- [The Hadoop connector mishandled three ordinary inputs](bugs/hadoop-ordinary-input.md)
- [`hadoop fs -ls` ended with "Fatal internal error"](bugs/hadoop-shell-unknown-length.md)
- [Hadoop's output streams threw the Java client's exceptions](bugs/hadoop-write-errors.md)
- [Healthy members were replaced](bugs/healthy-members-replaced.md)
- [An unused declaration in a mount point covers a later start](bugs/hidden-declaration.md)
- [A hung disk confirmed a close from memory](bugs/hung-disk-confirms-close.md)
- [A node with a hung disk counted as a holder for ever](bugs/hung-disk-counts-as-holder.md)
- [One hung data disk kept its node from registering](bugs/hung-marker-blocks-registration.md)
- [A read of a hung replica outlasted `client.read.timeout`](bugs/hung-read-outlasts-timeout.md)
- [A target with a hung disk held a repair for nine minutes](bugs/hung-target-holds-repair.md)
- [The open block of an idle log stayed on dead nodes](bugs/idle-log-stays-on-dead-node.md)
- [A lost seal was not repeated behind 1,000 idle replicas](bugs/idle-report-starves-replicas.md)
- [An idle stream timed out on a healthy cluster](bugs/idle-stream-timeout.md)
- [An interrupt was ignored behind another thread's call](bugs/interrupt-behind-stream-lock.md)
- [Ctrl-C on a pipeline replaced a file with its truncated input](bugs/interrupted-pipe-replaces-file.md)
- [Damage in a journal was found late, and cost everything after it](bugs/journal-damage-found-late.md)
- [Journal files took the inodes that a start needs](bugs/journal-takes-reserved-inodes.md)
- [Keepalives hid a slow link](bugs/keepalive-hides-slow-link.md)
- [A member on a copied directory counted as an original before it had caught up](bugs/lagging-copy-counts-as-original.md)
- [A complete staged file could not be published](bugs/late-allocation.md)
- [Late probes of the survivors prevented a rebuild](bugs/late-probes-block-rebuild.md)
- [A late registration stopped the node's successor](bugs/late-registration-stops-successor.md)
- [One cut link to the leader stopped all new blocks](bugs/leader-link-stops-writes.md)
- [Repair and inventory passes did not end while blocks arrived](bugs/leader-scans-never-end.md)
- [A leader with an expired certificate kept leading](bugs/leader-with-expired-certificate.md)
- [A leader whose new certificate the others refused kept leading](bugs/leader-with-untrusted-certificate.md)
- [A lease expiry deleted a file because of its name](bugs/lease-expiry-deletes-by-name.md)
- [A reader got bytes that a fenced writer sent after the recovery](bugs/length-beyond-recovered-block.md)
- [The error for an unknown length had an empty path](bugs/length-error-without-path.md)
- [A listing's lengths were older than its names](bugs/listing-lengths-precede-names.md)
- [A listing showed half of a concat, or never returned](bugs/listing-mixes-versions.md)
- [A listing of a rotated directory was incomplete](bugs/listing-of-rotated-directory.md)
- [An uninstalled locale made different names one file](bugs/locale-merges-names.md)
- [DistCp of a growing log exited 0 without a copy](bugs/locations-beyond-status.md)
- [A lookup by file ID revealed names in unlistable directories](bugs/lookup-by-id-reveals-names.md)
- [A node with little traffic underestimated its loop delay](bugs/loop-delay-underestimated.md)
- [A node without its journal accepted the marker in a mount point](bugs/lost-journal-accepts-mount-point.md)
- [One lost response stopped the quarantine's expiry for many minutes](bugs/lost-response-stops-quarantine-expiry.md)
- [A low repair rate ended repair](bugs/low-repair-rate-never-finishes.md)
- [`maintenance --wait` approved nodes that only the members could not reach](bugs/maintenance-approves-partitioned-node.md)
- [A passing disk error made members discard their IDs](bugs/member-discards-id.md)
- [A running member never learned of its removal](bugs/member-misses-its-removal.md)
- [A change of members left the group without a leader](bugs/membership-change-ends-group.md)
- [The mirror's lag was no upper bound](bugs/mirror-lag-understated.md)
- [A mirror lost or kept the wrong copy, and `sync` exited 0](bugs/mirror-loses-renamed-copies.md)
- [After a `concat`, a mirror trashed bytes that the source still had](bugs/mirror-trashes-concatenated-bytes.md)
- [Two concurrent `mkdir` commands both succeeded](bugs/mkdir-succeeds-twice.md)
- [A mount confirmed bytes that it had not stored](bugs/mount-confirms-unstored-bytes.md)
- [A deletion on a mount destroyed what a log had flushed after its copy](bugs/mount-deletion-loses-log.md)
- [A mount failed valid calls, or stopped](bugs/mount-fails-valid-calls.md)
- [A mount gave a false end of file, or old pages](bugs/mount-kernel-length-and-pages.md)
- [A mount's times and error numbers misled programs](bugs/mount-times-and-errors.md)
- [A mount truncated without holding the lease](bugs/mount-truncates-without-lease.md)
- [Running nodes and gateways lost the metadata service after `replace-member`](bugs/moved-members-are-missed.md)
- [A new directory was formatted in its bare mount point](bugs/new-directory-in-bare-mount-point.md)
- [A new directory was refused while another was given up](bugs/new-directory-refused-beside-removed-volume.md)
- [A majority with a slow disk elected no leader](bugs/no-election-with-a-slow-voter.md)
- [0.5.0 opened a member's directory just after the finalization](bugs/old-release-opens-finalized-member.md)
- [Three slow members split every vote](bugs/slow-members-split-every-vote.md)
- [The launcher could still lower its own terminal](bugs/launcher-lowers-its-terminal.md)
- [A node that could not serve stayed healthy](bugs/node-that-cannot-serve-stays-healthy.md)
- [Members on old directories spoiled a restore](bugs/old-member-after-restore.md)
- [A node of 0.3.0 confirmed replicas without reading them](bugs/old-node-confirms-without-reading.md)
- [A server of an older release became a voter](bugs/old-release-becomes-voter.md)
- [A node of 0.4.0 erased the journal of a finalized cluster](bugs/old-release-erases-journal.md)
- [One full or hung data disk stopped writers on three nodes](bugs/one-data-disk-stops-writers.md)
- [One stale node confirmed a majority on disk snapshots](bugs/one-stale-node-confirms-old-metadata.md)
- [A batch job's open blocks used up the logs' reserve](bugs/open-blocks-use-reserve.md)
- [Reports that misled an operator](bugs/operator-reports.md)
- [Paused readers stalled a rebuild](bugs/paused-readers-stall-rebuild.md)
- [Placement decayed while fsck stayed clean](bugs/placement-decays.md)
- [Tasks on the common pool tore each other's records](bugs/pool-worker-reenters-stream.md)
- [`--set chainfs.KEY` lost to the file's `KEY`](bugs/prefixed-override.md)
- [Before finalization, an empty purge did not end a restore](bugs/purge-before-finalization.md)
- [The Python package ignored `crl.pem`](bugs/python-ignores-revocations.md)
- [Python's writer failed or deadlocked in ordinary situations](bugs/python-writer-fails-or-deadlocks.md)
- [The safety checks ignored replicas that exist only in the quarantine](bugs/quarantine-is-not-protected.md)
- [Two reported quota races need no change](bugs/quota-races.md)
- [Tests failed now and then](bugs/races-in-group-tests.md)
- [Damage to the last acknowledged entries passed for a torn tail](bugs/raft-log-tail.md)
- [A read of a healthy file failed on a slow link](bugs/read-fails-on-slow-link.md)
- [The rebalancer filled the fullest disk, or stopped](bugs/rebalancer-wrong-quantity.md)
- [A rebuild alternated between two hung members](bugs/rebuild-alternates-between-hung-members.md)
- [A recorded length hid the flushed bytes of the last member](bugs/recorded-length-hides-prefix.md)
- [A recovered slow disk prevented the next exclusion](bugs/recovered-node-raises-threshold.md)
- [An Error in the recovery listener stalled the writer](bugs/recovery-listener-error.md)
- [A refused resume changed the modification time](bugs/refused-resume-changes-time.md)
- [Resumes failed that the manual allows, or with the wrong error](bugs/refused-resumes.md)
- [A node wrote replicas into a bare mount point before the leader refused it](bugs/refused-start-writes-to-mount-point.md)
- [`admin backup` failed during a rolling upgrade](bugs/relay-to-older-leader.md)
- [A server at a removed member's address captured the storage nodes](bugs/removed-member-address.md)
- [`admin members` listed a removed member as a follower](bugs/removed-member-listed-as-follower.md)
- [Renewing a certificate dropped its groups and hosts](bugs/renewal-drops-groups-and-hosts.md)
- [Repair could not combine intact chunks within 512 KiB](bugs/repair-ignores-intact-chunks.md)
- [Repair repeated a target that could not reach the sources](bugs/repair-repeats-failed-target.md)
- [Repair deleted real replicas in favor of lost ones](bugs/repair-trusts-lost-replicas.md)
- [A repeated loss check kept a lease recovery pending](bugs/repeated-loss-check-blocks-recovery.md)
- [A path that was replaced atomically was reported as absent](bugs/replaced-path-is-absent.md)
- [A node that was replaced before finalization returned from its mount points](bugs/replacement-before-finalization.md)
- [Operators' reports misjudged what is safe to delete or erase](bugs/reports-misjudge-what-is-safe.md)
- [`find`, `ls -R`, `du` and `put` skipped renamed entries](bugs/reports-skip-renamed-entries.md)
- [A client without TLS was not always told why it was refused](bugs/reset-hides-tls-hint.md)
- [A short restart after a maintenance made the node dead](bugs/restart-after-maintenance.md)
- [A restore called a deposed leader's directory current](bugs/restore-calls-deposed-leader-current.md)
- [A restored group deleted replicas that the other history needed](bugs/restore-deletes-replicas.md)
- [A restore took its identifiers from the wall clock alone](bugs/restore-floor.md)
- [A restore lost bytes that were older than its backup](bugs/restore-loses-older-bytes.md)
- [A restore noticed no omitted node, and named no shortened log](bugs/restore-omits-nodes-and-logs.md)
- [After a restore, a disk that had been accepted before was refused](bugs/restore-refuses-accepted-disk.md)
- [A restore revived deleted access keys and replaced parts](bugs/restore-revives-keys-and-uploads.md)
- [Bytes of a fenced writer appeared after a restore](bugs/restore-shows-fenced-bytes.md)
- [A restored copy of a running group commanded that group's nodes](bugs/restored-copy-commands-nodes.md)
- [A decommission in the backup ended the wait for a silent node](bugs/restored-decommission.md)
- [A restored log stayed unreadable although its bytes were intact](bugs/restored-log-stays-open.md)
- [Retention deleted a file that was seconds old](bugs/retention-clock.md)
- [A clock jump expired a file whose modification time had been renewed](bugs/retention-renewed-time.md)
- [Nodes that were reported as safe to stop were not](bugs/retired-nodes-are-not-safe-to-stop.md)
- [Two clients both deleted one version](bugs/s3-conditional-delete-of-absent-key.md)
- [S3 permanently deleted live logs](bugs/s3-deletes-live-log.md)
- [S3 and WebHDFS made private content readable](bugs/s3-exposes-private-content.md)
- [Valid S3 requests failed, and space was not freed](bugs/s3-refuses-valid-requests.md)
- [A virtual-hosted request overwrote an object of another bucket](bugs/s3-virtual-host.md)
- [The scrubber never returned to old replicas](bugs/scrubber-pass-never-ends.md)
- [The scrubber verified the page cache](bugs/scrubber-reads-page-cache.md)
- [A second CA's list made revoked certificates valid again](bugs/second-ca-drops-revocations.md)
- [A metadata restart failed a client's second stream](bugs/second-stream-in-metadata-outage.md)
- [Lowering `lease.timeout` ended the logs of live writers](bugs/shorter-lease-timeout.md)
- [A signal to `get` left partial and world-readable files](bugs/signaled-download.md)
- [Background work starved beside a few logs](bugs/background-starvation.md)
- [A slow disk served no concurrent reads](bugs/slow-disk-serves-no-reads.md)
- [A slow source held a lease recovery](bugs/slow-lease-recovery-source.md)
- [A rebuild kept a slow target](bugs/slow-rebuild-target.md)
- [A slow source delayed repair](bugs/slow-repair-source.md)
- [A job of small files stopped every log](bugs/small-files-stop-logs.md)
- [Busy logs starved after a failure on a saturated disk](bugs/busy-logs-starve-after-a-failure.md)
- [Small logs after large ones exhausted direct memory](bugs/small-logs-exhaust-memory.md)
- [Smaller wrong reports from the record](bugs/smaller-wrong-reports.md)
- [The snapshot scrubber verified the page cache](bugs/snapshot-scrubber-reads-page-cache.md)
- [A member whose disk filled during a snapshot transfer stayed ready](bugs/snapshot-transfer-disk-error.md)
- [A live client lost a staged file after closing its stream](bugs/staged-file-expires.md)
- [An interrupted upload left its parent directories](bugs/staged-file-leaves-directories.md)
- [A returned data directory made its node delete sealed replicas](bugs/stale-file-deletes-sealed-replica.md)
- [A quota credit existed only in memory, so restarted members discarded confirmed writes](bugs/stale-quota-credit.md)
- [A quota with room ended a log](bugs/stale-quota-error.md)
- [One stale replica decided a restored log's length](bugs/stale-replica-decides-restored-length.md)
- [An older or absent crl.pem made a revoked certificate valid again](bugs/stale-revocation-list.md)
- [A stalled `chainfs append` ignored SIGTERM](bugs/stalled-append-ignores-sigterm.md)
- [A leader with a hung disk or audit log kept leading](bugs/stalled-leader.md)
- [A deferred move kept a stalled member in its chain](bugs/stalled-member-stays.md)
- [Stalled readers held a shard's read memory without a limit](bugs/stalled-readers-hold-read-memory.md)
- [Stalled uploads blocked the gateway and outlived their clients](bugs/stalled-uploads.md)
- [Standbys and moves waited for ever, or for a hung disk](bugs/standbys-and-moves-wait.md)
- [The status was Healthy while every node refused new replicas](bugs/status-ignores-open-replica-limit.md)
- [A recursive delete removed another user's protected files](bugs/subtree-check-skips-entries.md)
- [A gateway's restart reported a live log as complete](bugs/suspended-log-reported-complete.md)
- [`tail -F` stayed on the wrong file, or on none](bugs/tail-leaves-its-path.md)
- [A throttled repair of many blocks stalled](bugs/throttled-repair-backlog.md)
- [A member on an old disk decided a length after 10 s](bugs/timeout-decides-length.md)
- [`trash restore` returned an outdated version, or skipped one](bugs/trash-restore-returns-outdated-version.md)
- [`cp` and `chmod -R` skipped most of a renamed tree and exited 0](bugs/tree-walk-skips-renamed-directory.md)
- [A former leader forgot a membership change, and a later partition had two leaders](bugs/truncation-forgets-configuration.md)
- [Two slow data disks refused each other's writer](bugs/two-slow-data-disks.md)
- [Denials over HTTP were not audited](bugs/unaudited-denials.md)
- [A reader reported "every replica is corrupt" while two were only unavailable](bugs/unavailable-replicas-taken-for-corrupt.md)
- [Flush and close returned with two copies, or none](bugs/unconfirmed-continuation.md)
- [A mount point that was formatted without a declaration passed for a returning disk](bugs/undeclared-mount-point-returns.md)
- [Undoing a restore deleted the replicas that it had sealed longer](bugs/undone-restore-deletes-longer-replicas.md)
- [The leader misjudges new nodes after an upgrade](bugs/unrecorded-directories-after-upgrade.md)
- [An unusable fourth node disabled the call relay](bugs/unusable-node-disables-relay.md)
- [Replicas that awaited verification counted as lost](bugs/unverified-replica-counted-as-lost.md)
- [The upgrade from 0.2.0 kept its security holes open longer than needed](bugs/upgrade-order.md)
- [An upload below `/.chainfs-trash` was confirmed and then invisible](bugs/upload-below-trash-root.md)
- [The usage of a readable directory was denied while a private file was open](bugs/usage-denied-by-private-file.md)
- [Hadoop's vectored reads failed with the client's own exceptions](bugs/vectored-read-errors.md)
- [A stall ended the metadata warm-up](bugs/warm-up-ends-after-a-stall.md)
- [A writer abandoned every slow chain until it failed](bugs/writer-abandons-every-slow-chain.md)
- [In a partition, writers were sent to nodes that they could not reach](bugs/writers-sent-across-partition.md)
- [Wrong reports about nodes and blocks](bugs/wrong-node-and-block-reports.md)
