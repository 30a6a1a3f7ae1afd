# Baseline

The tag `baseline` is commit 03b6f6f. Median and range of three runs on a 32-vCPU virtual machine:

| Case | Flushes per s, thousands | p99, ms |
|---|---|---|
| T1 | 197 (194–205) | 41 (41–48) |
| T2 | 262 (241–265) | 29 (27–29) |
