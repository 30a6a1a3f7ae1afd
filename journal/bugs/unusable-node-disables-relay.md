# An unusable fourth node disabled the call relay

- **Found by** an independent model tester. With each metadata member cut off from another chain member, `recoverLease` failed beside a running node that was decommissioned or full.
- **Cause.** The [relay](leader-link-stops-writes.md) was used only with fewer than three callable hosts, and that count included nodes that placement excludes.
- **Fix.** The count omits nodes that are vacated, have a hung disk, or lack space for a block of the default size.
- **Test.** Both cases of `UnusableSpareScenarioTest` failed without the fix.
- **Cost.** None without a partition.
