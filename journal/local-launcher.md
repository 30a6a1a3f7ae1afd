# The local launcher and JVM start-up

## Problem

One launcher must run nine processes on two cores and 1,003 processes in 128 GB, with at most 100 MiB
and 24 threads per storage node. Short commands should not be dominated by JVM start-up.

## Memory per node

Measured with 40 storage nodes that had the options of a 1,000-node cluster (32 MiB heap, serial
collector, C1 only, one thread per pool), before and after 9 s of `bench wal` with 80 writers and one
stream. These are single runs on a 32-core host with a load average of 50 to 70. A cluster of 1,000
nodes was not run for this entry.

| Variant | Mean PSS, idle | Mean / maximum PSS after load | CPU time to start | Threads |
|---|---|---|---|---|
| JDK 17, no application class archive | 61 MiB | 73 / 84 MiB | 1.41 s | 20 |
| JDK 17, class archive | 76 MiB | 89 / 100 MiB | 0.97 s | 20 |
| JDK 17, class archive, `ArchiveRelocationMode=0` | 47 MiB | 59 / 67 MiB | 0.96 s | 20 |
| JDK 25, the same | 52 MiB | 63 / 72 MiB | 0.92 s | 18 |

Wrong guess: that an archive is shared between processes by default. The JVM maps it at a random
address and patches its pointers, so each process gets a private copy. Local nodes disable the
relocation; production servers keep it.

The serial collector and the threshold for C1 (four processes per core) were chosen by reasoning and
not compared with alternatives.

## Command start-up

`ls /`, five alternating runs on the same busy host: 0.70 to 0.92 s without the archive, 0.57 to
0.61 s with it.

These figures and the table are for a dynamic archive (`ArchiveClassesAtExit`, commit 4c29d17). One
of two training runs on JDK 25 then crashed the JVM in a lambda lookup, probably because the dump at
exit raced with the servers' threads. The training run now only records a class list, and a second
JVM dumps a static archive: 10 of 10 runs passed on JDK 17 and 25. Mean PSS after load is unchanged
(58 and 63 MiB). `ls /` takes 0.44 to 0.73 s against 0.75 to 0.89 s without an archive on JDK 17,
and 0.64 to 0.87 s against 1.10 to 1.32 s on JDK 25.

The archive comes from a training run with four servers and several commands in one JVM. With the
dump it took 13 to 17 s, five at a time, and wrote about 60 MB.
Only `cluster start` triggers it. Creating it after every build would slow
each edit, and a client command on a production machine should not start servers. A checked-in class
list would go stale, and `AutoCreateSharedArchive` needs JDK 19.

## Process control

- State is in files, and there is no supervisor, so `status` works whatever has been killed.
- A PID alone can be reused, and `ProcessHandle.isAlive` is true for a zombie. The launcher records
  the start time and boot ID from `/proc`, which ties it to Linux.
- Only the creation of a cluster formats metadata members. Formatting whenever a directory is empty
  would let a member that lost its disk start as a founder.
- Nodes of a temporary cluster exit on EOF of a pipe from the launcher, because a shutdown hook does
  not run after SIGKILL.
- Each source checksum has its own copy of the jars, because Maven overwrites jars that running
  nodes still load classes from.

## Small machines

On four cores, `demo` took all CPU time, and printed a p99 of up to 2 s. These are single runs on four cores of a busy host, in the order of the trials:

| Variant | p50 / p99, ms |
|---|---|
| Before: 32 writers | 41 / 255 |
| No optimizing compiler in any JVM | 18 / 95 |
| Instead, 8 writers on one member and four nodes | 16 / 95 |
| Both | 5.3 / 34 |
| 8 writers on the whole cluster, and no optimizing compiler in the servers | 13 / 120 |
| Also no long warm-up of the members, which took 1.3 cores for 20 s. Chosen. | 7.7 / 45 |

The launcher now omits that compiler above two processes per core instead of four. The price is a lower peak of such a cluster after its first minutes, which was not measured.
