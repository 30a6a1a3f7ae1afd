# A late registration stopped the node's successor

**Found by** the simulator, and a review of its logs. In seeds 31014386 and 31022211 at 3fab3645, the leader committed the registration of a process
that had ended, while another storage ID was serving at that address.

**How it showed.** In a scripted run, the running replacement exited with `STORAGE_ID_IN_USE` and asked for a declaration. It was not tried on real processes.

**Cause.** The leader probed only for a running node with the request's own storage ID. Once it had removed the old record, it took the request for the return
of the old disks, and recorded the replacement as hidden beneath them.

**Fix.** The leader also probes the node that has the request's address. If that one serves, the request gets `NOT_REGISTERED`, which a live sender retries.

**Test.** `MountPointScenarioTest.lateRegistrationOfAReplacedNodeDoesNotStopItsSuccessor` failed without the fix.

**Cost.** One probe for a registration that takes another node's address.

**Second fix.** A successor that was down or unreachable when the late request arrived was still displaced, because `expected_boot_id` covered only the sender's own record.
If other nodes have the address or have replaced the sender, the leader now expects the XOR of their boot IDs and the sender's recorded one, and answers any other request with that value.
Only a live sender repeats it, as nodes of 0.3.0 already do. The logged command is unchanged. `lateRegistrationOfAReplacedNodeDoesNotDisplaceAStoppedSuccessor` and
`lateRepeatedRegistrationDoesNotDisplaceAStoppedSuccessor` failed without it. It costs a new node one more round trip and probe at another node's address.
