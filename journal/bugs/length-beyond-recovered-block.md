# A reader got bytes that a fenced writer sent after the recovery

**Found by** an independent model tester.

**Symptom.** With fan-out, an open that overlapped a lease recovery returned 1,500 bytes of a block that was sealed at 1,000.
The file had its next writer's bytes there.

**Cause.** A member that the leader could not fence raised its visible length. `RecordVisibleLength` succeeded without
effect on the sealed block, so the reader kept that length.

**Fix.** After the log entry, `LengthService` refuses a length beyond a sealed or removed block, and the reader locates the file again.
A continued block is exempt, because its continuation has those bytes. A rebuild that was never committed takes the same path: a head
reports a length as replicated only under the reader's stamp.

**Test.** `UnequalMembersScenarioTest`.

**Cost.** A reader of 0.3.0 asks the members again without locating the file. It fails with `PERMISSION_DENIED` at its timeout if the
member stays cut off from the leader.
