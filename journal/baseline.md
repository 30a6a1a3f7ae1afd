# Baseline

The tag `baseline` is commit 03b6f6f. It alternated with the later code for three rounds of
`chainfs-bench/measure-targets`. [The performance page](../docs/performance.md) has the hardware, the cases and
the later commits. Its cases then had the numbers below: T1 is now `dense`, T2 `dense-async`, T4 and T5 `stream`, and T8 part of `light-failures`. Cells are the median and range.

| Case | Baseline | Later code |
|---|---|---|
| T1, 1,000 flushes/s | 197 (194–205) | 217 (176–222) |
| T1, p99, ms | 41 (41–48) | 40 (36–41) |
| T1, p99.9, ms | 63 (59–74) | 89 (69–101) |
| T1, CPU per flush, µs | 121 (118–122) | 111 (106–122) |
| T2, 1,000 flushes/s | 262 (241–265) | 375 (364–383) |
| T2, p50, ms | 11.0 (10.9–12.2) | 3.6 (3.2–6.0) |
| T2, p99, ms | 29 (27–29) | 25 (23–39) |
| T2, CPU per flush, µs | 79 (78–85) | 58 (57–59) |
| T4, one stream, MB/s | 433 (356–449) | 539 (523–601) |
| T5, one stream, MB/s | 2,431 (2,256–2,477) | 2,449 (2,428–2,609) |
| T8, a cluster's first kill, ms | 222 (207–297) | 168 (167–181) |

The ranges are disjoint for T2's rate, p50 and CPU time, for T4 and for T8. They overlap for T1, T5 and T2's p99,
and T1's median p99.9 is worse. One of the baseline's T1 runs evicted a healthy node.

The five-minute run was not done when the baseline was tagged. The performance page has it for the later code.

A first series of the storage fault cases ran, but a bug in the script's summary lost its figures (fixed in 445380b).
The published ones are the second series.

## Second comparison

The baseline alternated with c83384d. Cells list the rounds in order. Steal time was 4.8, 1.3 and 0 cores for the
baseline, and 7.0, 0 and 0 for c83384d, so only the third round compares like with like.

| Case | Baseline | c83384d |
|---|---|---|
| T1, 1,000 flushes/s | 155, 197, 239 | 92, 228, 272 |
| T1, p99, ms | 95, 49, 35 | 175, 36, 28 |
| T1, CPU per flush, µs | 143, 120, 109 | 180, 102, 99 |
| T2, 1,000 flushes/s | 57, 271, 255 | 72, 364, 380 |
| T2, p99, ms | 129, 27, 26 | 87, 21, 23 |
