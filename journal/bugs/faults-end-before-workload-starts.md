# The faults of `chainfs chaos` could end before its workload had started

**Found by** CI: `ChaosCommandIT.promisesHoldThroughMounts` counted no `append` on d8666993. The history was not kept.

**Cause.** `--duration` began once the clients had connected. On one shared core, the first creation through a new mount took about 20 s, and the first `append` came 5 s before the end of the faults.
A slightly slower start leaves none, and such a run passes without having tested a takeover. That this happened in CI is an inference.

**Fix.** The faults begin after each contended file's first takeover, or after `--progress-timeout`.

**Test.** `ChaosCommandIT`, unchanged. It has no case that forces a slow start.
