# A damaged table on the leader failed calls

An independent model tester flipped bits in a table of the leader. Six or seven running reads failed with an internal error, although two members were intact.
The store failure halted the log at once, but the handler's exception reached the client as `INTERNAL`, which is not retried.

`MetadataService` now answers `NOT_LEADER` when a handler fails internally and the log names no leader, for direct and relayed calls.
The retry cache makes the repetition of a mutation safe.

`DamagedLeaderTest` failed before. The cost: the client of a damaged sole member now gets a timeout, and only the member's log names the damage.
