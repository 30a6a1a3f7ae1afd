# Cluster management on its own loop

**Problem.** Repair, inventory, rebalancing, the quarantine scan and the deletion queues shared the thread that applies entries and answers
chain changes. Each step read up to 250 block records, and a scan also waited for the store's write queue. The jobs read the state
synchronously and rely on seeing their own proposals applied.

| Option | Outcome |
|---|---|
| Make each read asynchronous, and keep the jobs on the serving loop | Not built: every job must then handle a state that changes within a step. |
| Read the live store from a second loop | Not built: an index row and its block record could come from different entries. |
| Share the node objects through volatile fields | Not built: the simulator could not drive those races. |
| Also move placement, liveness and leases | Not built: each chain change would cross two more threads. |
| A second loop that receives batches of a snapshot, the events up to it, and its proposals' results | Chosen. A job sees what it would see on a leader that applies later, so the jobs' logic is unchanged. |

- RocksDB is written asynchronously, so a snapshot is taken on the writer's thread between two batches. Only the management loop waits for it.
- A message carries the serving loop's latest log index, because a node refuses an index below the highest that it has seen.
- Probes are copied in order with the entries. With a copy per tick, a suspected replica on a dead node could be confirmed as healthy.
- The scan of retention rules and the census of open blocks stay on the serving loop.

## Results

`ScaleBenchmark` with 2 million files, 400 simulated nodes and one member, on one virtual machine with 8 cores and without TLS. Three alternating
runs of cf1b49d and of the change, which also had the other changes of that hour. Times are those of a chain change's two calls, in ms.

| During | One loop | Two loops |
|---|---|---|
| The repair of a node's 30,000 replicas: p99 | 32, 30, 30 | 19, 14, 23 |
| The same: maximum | 57, 52, 46 | 32, 22, 43 |
| The repair's duration, in s | 10.0, 8.2, 8.8 | 10.7, 9.0, 9.9 |
| 64 writers of small files: p99 | 43, 51, 62 | 51, 39, 65 |
| Their files per second | 2,502, 2,801, 1,974 | 2,432, 3,407, 2,250 |
| No load: p50 | 4.7, 4.9, 7.6 | 5.4, 4.5, 6.0 |

The tail during a repair fell by about a third, and the repair takes a tenth longer. Applying the repair's commands still occupies the serving
loop. Nothing else changed beyond the spread of the runs.
