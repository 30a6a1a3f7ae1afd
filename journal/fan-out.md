# Sending a log's packets to all three members

## Problem

A flush on a chain takes three round trips. With 30 writers on a 2 ms network, a record's median latency was 10.6 ms.

## Options

| Option | Round trips | |
|---|---|---|
| Chain | 3 | The default |
| The tail acks to the client | 2 | Not built. It gains at most 1.5 times, and the tail must learn that the others have synced. |
| The client sends to every member | 1 | `client.write.fan.out` |

## Measurements

Six storage machines with 2 cores, one metadata member and a driver with 4 cores, all virtual, with a 2 ms round trip through tunnels
that use the machines' own cores. `bench wal`, alternately, for 4 to 6 s after warm-up. Values are in ms.

| Load | Chain | Fan-out |
|---|---|---|
| 30 writers: p50 | 9.5, 9.7, 10.6 | 4.8, 9.1, 5.6 |
| 30 writers: p99 | 22, 23, 22 | 43, 32, 18 |
| 30 writers: p50 of the flush call | 6.1, 6.1, 6.6 | 4.1, 5.8, 4.4 |
| 500 writers on the one driver: p50, one run | 26 | 44 |
| 10 writers with 5 followers: p50 of writers; followers, one run | 17; 22 | 4.6; 19 |

The chain's flush call is at its floor of three round trips. The rest of the 10 ms is a record's wait for the previous flush, because a
flush takes longer than the 5 ms between records.

## Decision

The switch stays, because the median p50 improves 1.7 times, although one of three pairs gained almost nothing. It is off by default:
the customer requires the chain, and a machine with many writers is slower with three times the packets. Followers gain little,
probably because each new length is recorded in metadata.

## A length that only one member could serve

A paused writer had sent its last packet to only some members. A reader recorded their length, and once they stopped, reads waited for the lease to expire.
No flushed byte was affected. A member now says in its answer that the log uses fan-out, and the reader records the shortest answer that arrives within the hedge delay.
The first fix applied to every length that the head did not vouch for, and so changed reads after a restart too. The wait remains if the first reader could not reach the shortest member.
