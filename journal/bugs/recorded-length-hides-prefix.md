# A recorded length hid the flushed bytes of the last member

**Found by** an independent model tester.

**Symptom.** A status call recorded 20,100 bytes, of which 20,000 were flushed. After the two longer members were lost, a read at
offset 0 failed for as long as the lease recovery was pending.

**Cause.** The third member refused the whole range, and `RangeCall` shortened a range only after a checksum error.

**Fix.** After a failed round, `RangeCall` asks the members that were too short for their lengths, and reads that prefix. A read
beyond it still waits and fails, because an EOF there would shorten a length that a reader has seen. Checksums use the same class.

**Test.** `OpenFileLengthTest.lastMemberServesItsPrefixOfALongerLength`.

**Cost.** One call per short member and failed round.
