# Runs on separate machines

One host cannot show scale-out, real partitions or ratios on separate disks. These runs used virtual
machines (AMD EPYC, 4 GiB per core, one virtual disk each) with a 2 ms round trip. Their traffic passes
through user-space tunnels on their own cores, and their speeds differ by up to a factor of 2, so ratios
mean more than rates. Storage machines have 2 cores. Blocks are 8 MiB, and the JVM is Java 25.

## Deployment

The code blocks of `docs/deployment.md` ran with only the host names replaced: the tarball, TLS, Java 17,
three metadata and four storage machines. Step 5 printed one leader, four healthy nodes, `hello` and `OK`.

- The machines had no SSH server and did not run systemd. So `scp` and `systemctl --now` were **not
  exercised**. `systemctl enable` and `systemd-analyze verify` accepted the units, and the servers ran
  as in the variant without systemd.
- The metadata service's `-Xms8g` failed on 8 GiB machines, which are below the stated minimum. The
  page now gives the minimum as a total, and names the symptom.

## Slow and partitioned nodes

Six storage machines, `bench wal --writers 30 --prefill staggered --roll-interval 20s --duration 350s`,
so about 15 chains per node and, after the first roll, blocks of up to 1.2 MB. Each fault lasted 6 to
8 s, and times include up to 0.3 s for applying it. No writer saw an error, and all 761 MB verified.

| Fault on one node | Highest latency | Last chain moved after |
|---|---|---|
| Disk limited to 100 operations/s, twice | 307, 231 ms | 1.5 s; latency normal after 1.4, 1.1 s |
| 50 ms of delay, twice | 336, 276 ms | 1.5, 1.4 s |
| Two-way partition from all machines, twice | 684, 631 ms | 0.8, 0.9 s |
| One-way: cannot send to storage nodes | 684 ms | 1.5 s |
| One-way: cannot receive from storage nodes | 647 ms | 1.5 s |
| One-way: cannot send at all | 725 ms | |
| One-way: cannot receive from the clients | 598 ms | |
| 10% packet loss | **2,621 ms** | Never excluded |

The one-way partition took 2.4 s before probes reported a member's silence. A twelfth fault hit a node
without chains.

Packet loss exposed a flaw. A node without a current fault had been excluded for syncs of 7 ms against
0.5 ms, and six nodes allow one exclusion. So the lossy node, at 171 ms, stayed, and writers replaced its
healthy downstream neighbors in turn. At the cap, a node that is four times slower than an excluded one
now displaces it.
