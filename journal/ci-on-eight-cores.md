# Fitting the tests into 8 cores

The tests took 42 minutes with four JVMs per module on 32 cores. On 8 cores, `forkCount=0.125C` meant one JVM: `chainfs-metadata` alone took 20 minutes, mostly waiting, before 82 real-process classes.
All trials below shared the host with builds, at load averages of 25 to 100, and were stopped early.

| Trial | Result |
|---|---|
| Four JVMs | 19 real-process classes in 25 minutes. Each cluster was sized for the whole host, so a metadata member spent 60 to 96 s of CPU time in one class, on its warm-up and both compilers. |
| Four JVMs that each see two cores | 56 classes in 38 minutes. The launcher then chooses the first compiler and a short warm-up. Clusters that a test starts through `bin/chainfs` still get the whole host. |

The simulator keeps one JVM, because its seeds already run on eight threads. No assertion changed.

| Failure in those trials | Cause | Change |
|---|---|---|
| `MonitoringIT` missed a node | It read the page while the browser still parsed it. | It reads only a loaded page. |
| `MonitoringIT` saw a dead node instead of an unreachable one | Two renderings outlasted a local cluster's `repair.delay` of 30 s. | The test uses the production default. |
| A cluster did not fit at its restart | Its caches were sized for memory that other tests then took. | `ClusterFixture` limits a cache to 256 MiB. |
| A JVM's first command exceeded its test's 180 s | All four JVMs created a class archive at once. | They share one installation. |
| `check_mount.py` exceeded its 180 s | A load average of 55; it was still advancing. | None |
| `FsckVerifyIT` saw no repair within 10 s, in a later full run | Each poll started a command, which took about 5 s at a load average of 80. | It first waits 10 s for the intact file, without a command. The verdict of `fsck` then has 10 s more. Nobody has checked this change. |

With these changes, `.ci/run` took 61 minutes on df6ebda8, beside other work on about two cores. It was told to continue after failures, and `FsckVerifyIT` was its only one.
The 8 cores are busy for most of that time. `GroupOperationsTest` leaves them idle for about three minutes.

On d8666993, two [other](bugs/explanation-omits-paused-node.md) [tests](bugs/faults-end-before-workload-starts.md) failed, while the simulator's eight threads shared the cores with four clusters for 22 minutes.
The simulator now runs before the real-process tests. A lower priority was not tried, because its tests have timeouts in real time.
