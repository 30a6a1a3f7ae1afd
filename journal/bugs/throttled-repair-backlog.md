# A throttled repair of many blocks stalled

- **Found by** an independent model tester. With `storage.repair.rate=512KiB` and 400 blocks, no copy completed for 90 s, while 252 failed.
- **Cause.** 64 concurrent copies shared the target's rate and timed out together. The timeout grew only per block, and the scheduler moved on to other blocks.
- **Fix.** A timeout halves the target's slots, and each completed copy adds its own again. Rebalancing uses the same `BlockCopier`.
- **Test.** `ThrottledRepairScenarioTest`. Without the fix, 280 of 300 blocks have no copy after twice the time that the rate needs.
- **Cost.** A target that returns after timeouts starts with fewer concurrent copies.

## Large blocks

- **Found by** an independent model tester. At 128 KiB/s, 1 block of 8 MiB was repaired in 360 s instead of 5.6.
- **Cause.** Each block of the backlog began with a timeout below the duration of a single copy. A canceled copy also left up to 4 MiB of reservations in `RepairPacer`.
- **Fix.** A copy's timeout also covers three times the duration of its target's recent copies. A copy reserves one range at a time.
- **Test.** `ThrottledLargeBlockScenarioTest` repaired 5 of 15 possible blocks without the fix. The tester's case repairs 4.
- **Cost.** The first copies to a throttled target still time out.
