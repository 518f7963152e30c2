# LOSS17: a backup silently omitted acknowledged writes

**Found by.** An independent model-run test of the operator's tools. A reading of ZooKeeper's commit path had predicted a second case.

**Symptom.** With one zeroed sector in the leader's log, `metadata backup` succeeded, but held only the state before that sector.

**Cause.** The backup replayed the leader's files and did not compare the result with the running store. A leader also commits before
its own log is flushed.

**Fix.** The backup is a new snapshot of the leader's memory, and the transactions that were proposed until it ended. The leader waits
until those are committed and logged, and fails if one is missing. The restore replays and verifies them. The command also syncs the
backup's directory.

**Cost.** A backup taken under writes has a second ZIP entry, and earlier versions refuse to restore it. Earlier backups are restored
as before.

**Test.** `MemberDamageTest.backupIncludesWritesThatTheLeadersDamagedLogLacks` and `backupUnderWritesIsConsistentAndRejectsTruncation`.
