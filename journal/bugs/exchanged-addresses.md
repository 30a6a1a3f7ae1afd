# Intact nodes that exchanged their addresses never served again

- **Found by** a model tester, who restarted four nodes, each at the next one's address.
- **Cause.** The first registration marked the former owner of its address as replaced. A replaced node was then compared with every stopped node at its new address, and had to be accepted as that node's successor.
- **Fix.** A node whose directories are recorded replaces nobody, unless an operator has accepted another node in its place, which the records of both show. No acceptance is involved, so none can give up the other node's replicas; and the record of a replaced node stays while a block references it.
- **Test.** `RecordedDirectoriesTest.knownNodesRotateTheirAddresses`.
