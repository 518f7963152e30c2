# LOSS16: the end of a session was a transaction that no member could read

**Found by.** An independent model-run test of the code against its libraries.

**Symptom.** A coordinator with 24,000 pins stopped. Every leader then failed on "Unreasonable length", and a store of one member
quarantined its log.

**Cause.** Each query had an ephemeral entry for each result that it read. ZooKeeper lists all of a session's entries in one
transaction, and reads at most 2 MB.

**Fix.** A coordinator has one reference-counted entry for each result (`SharedEphemerals`), and at most 8 MiB of such paths. Members
read transactions of 64 MiB, so an affected store opens, also from `damaged/`. The same class creates a pin again after a session
expiry and repeats a failed deletion; neither happened before.

**Cost.** A coordinator whose queries read more than about 85,000 different results at once refuses further ones.

**Test.** `ZooKeeperStoreTest.opensStoreAfterSessionWithManyEphemeralEntries`, `sharesEphemeralChildAndBoundsTheirPaths` and
`restoresHeldChildAfterSessionExpiry`.
