# LOSS8 (K1): a member with a gap in its log led the others

**Found by.** An independent model-run test of the metadata and job stores. It was known as K1 from the fault tests.

**Symptom.** One zeroed sector just after a snapshot, on one member, lost thousands of transactions on all three.

**Cause.** ZooKeeper takes most damage for the end of a log file and goes on with the next file. Only a digest mismatch revealed that,
and no digest is compared until the transaction that ended a snapshot taken under writes has been replayed.

**Fix.** The member reads the files itself before ZooKeeper does (`StoreImage`). The zxids of an epoch must be consecutive from 1, a
jump to a later epoch must be followed by a matching digest, and a snapshot counts only if the log covers it. The state up to the first
gap remains, so a damaged member is like one with an old disk. The files are kept in `damaged/`. A leader no longer synchronizes
followers from its old log files, which could have gaps too. Snapshots and the names of new log and epoch files are now synced.

**Cost.** A running follower that is more than 500 transactions behind receives a snapshot. Each snapshot and new log file costs an
fsync more.

**Test.** `MemberDamageTest.detectsGapAfterSnapshotTakenUnderWrites`, `detectsMissingEndOfAnEpoch`, and the seeded
`losesNoAcknowledgedWriteToRandomDamage`.
