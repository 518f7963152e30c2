# CRASH10: a backup exhausted the leader, and a large directory could not be listed

**Found by.** An independent model-run test of the code against its libraries.

**Symptom.** `metadata backup` failed once the store took 40% of the heap. After 38,000 jobs of one user in a minute, a coordinator
dropped its connection twice a second and reported "no metadata quorum".

**Cause.** The leader replayed a second copy of the store and held the archive in memory. The client closed its connection at any reply
above 1 MiB, and every ZooKeeper error was retried and reported as a missing quorum.

**Fix.** The leader writes a snapshot of its running tree to disk and streams it with flow control. Clients read replies of 64 MiB,
which is 2.4 million jobs of one user in one minute, or 40,000 submissions a second. Only connection errors are reported as a missing
quorum.

**Cost.** A backup needs disk space for one snapshot on the leader, as before.

**Test.** `MemberDamageTest.backupUnderWritesIsConsistentAndRejectsTruncation`, `ZooKeeperStoreTest.listsDirectoryOfOverOneMebibyte`
and `namesRejectionInsteadOfMissingQuorum`. The heap limit itself was checked on real processes only.
