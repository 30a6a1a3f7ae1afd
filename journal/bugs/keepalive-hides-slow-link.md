# Keepalives hid a slow link

- **Found by** an independent model tester: a bulk writer kept a member behind a link of 10 KB/s for 40 s, although spare nodes existed. It was a regression of
  [the fix for slow chains](writer-abandons-every-slow-chain.md), and is not in 0.3.0.
- **Cause.** Pings queue behind packets, so congestion raises the time until a link counts as silent to 3 s. If the link then collapsed, a keepalive arrived every 2 s, and it never did.
  The stall timeout of 15 s blames no member, so the next chain could have the same ones. A link that drops to 10 KB/s without earlier congestion was left within 4 s.
- **Fix.** A node sends keepalives only for a stream with `OpenStream.keepalive`, which a writer sets after four failed attempts in a row.
- **Test.** `SlowMemberLinkScenarioTest` allows 14 s after the collapse. Without the fix its three cases took 21 s, 48 s and over 100 s, and with it 9 s, 5 s and 5 s.
- **Cost.** If every chain is slow, a stream on a congested link may be abandoned more often. Writers of 0.3.0 get no keepalives, as on nodes of 0.3.0.

Real processes behind a throttling proxy, on a heavily loaded machine:

| Case | 0.3.0 | Before | After |
|---|---|---|---|
| A flush of 40 MiB; a member's links have 2 to 4 MB/s for 5 s, and then 10 KB/s | 7 to 9 s in 3 runs | 7 s, 7 s and over 45 s | 7 to 17 s in 6 runs |
| 16 writers flush 128 MB over one uplink of 1.2 MB/s; one run each | Not run | 166 s, 167 MB sent | 180 s, 185 MB sent |
