# A short restart after a maintenance made the node dead

- **Found by** an independent model tester. A node was down in maintenance for longer than `repair.delay`, returned, and was restarted after `--cancel`. It was dead 2 s later, and all its replicas were copied.
- **Cause.** The rule that joins the outages of a node in a restart loop, new in this release, also carried over the time in maintenance.
- **Fix.** An outage that ends in maintenance is not continued. `LivenessMonitor` is the only user of that duration.
- **Test.** `HolderStateScenarioTest.shortRestartAfterMaintenanceCausesNoRepair` fails without the fix.
- **Cost.** None.
