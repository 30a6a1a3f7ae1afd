# A quota credit existed only in memory, so restarted members discarded confirmed writes

- **Found by** two model testers, one with a fuzzer and one through S3. After a deletion during two uploads of one key, members that restarted gave new blocks a lower capacity than the leader. They refused the block's commit, so a confirmed object vanished, or a log could be neither read nor recovered.
- **Cause.** `LeaseTable.assignCredit` gave the replaced file's length to the oldest staged file of a destination, but never took it from the previous holder. A reload computes the credit from the stored rows, and `Quotas.limitCapacity` reads it in the apply path.
- **Fix.** A file loses its credit when it leaves its destination, or when an older one arrives. That equals the reloaded value, so it needs no feature level.
- **Files that exist already.** From level 6, a lease recovery seals a block at its replicas' length even above the recorded capacity. The writer's real capacity is unknown, so the file continues with the next block only if a replica is sealed at that length. Otherwise the later blocks enter the quarantine. Members of 0.5.0 refuse that command, so it waits for the finalization.
- **Rejected.** Storing the credit needs a level, and would leave the unfinalized cluster exposed. Clearing every other file's credit is quadratic in the concurrent parts of one upload.
- **The check for the next one.** `ReloadPropertyTest` compares every field of a state that never reloads with one that does, after each entry. `MemoryImage` finds the fields by reflection and omits only four named caches, so a new index is covered without a change. One of 40 seeds of correct clients' calls found the credit, through a rename. None of 40 seeds of commands with random fields did.
- **Tests.** The two scripted cases of `ReloadPropertyTest` failed without the fix. `OverfullBlockTest` shows the refusal at level 5 and the recovery at level 6.
- **Cost.** While members of 0.5.0 run, they can still keep a stale credit and then differ from the others.
