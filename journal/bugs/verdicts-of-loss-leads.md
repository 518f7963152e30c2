# Verdicts on the leads and known issues of 0.4.0 that may cause a loss

Models found them by reading. "No fix" is an argument, not a run.

| lead | verdict | evidence |
| --- | --- | --- |
| An elected leader snapshots uncommitted writes. | Fixed. | [Entry](snapshot-of-uncommitted-log.md); `AbandonedLeaderTest`. |
| A repeated request skips the check of its files. | Fixed. | [Entry](repeated-request-skipped-file-check.md); `UnregisteredCoordinatorTest`. |
| A result's frames and checksum come from separate reads. | Fixed. | [Entry](result-checksum-from-unverified-read.md); `RowGroupBufferTest`. |
| A forced start deletes a first execution's files. | Fixed. | It ends the generation, like the restore in `JobFileCollectionTest.keepsWhatOnlyNewerMetadataLists`; see [LOSS38](loss38-older-metadata-deleted-newer-files.md). |
| A worker that missed the staging counts unsynced files. | Fixed. | [LOSS36](loss36-unsynced-files-were-staged.md); `DerivedLoadTest.syncsEachFileBeforeItHasItsName`. |
| N1 | Fixed. | [LOSS38](loss38-older-metadata-deleted-newer-files.md). |
| N2 | Fixed. | [Entry](request-confirmed-while-emptied-holders-are-down.md). |
| N3 | Fixed. | [Entry](n3-attempts-with-different-bytes.md); `SharedFileTest`. |
| LOSS32 | No fix. | Without a key, a repeat has the same bytes as a new request, which must take effect. The other half is in released code: 0.3.0 ignores the header. See [the design](../idempotency-keys.md). |
| LOSS23 | No fix for the remainder. | A block-level image on another host has the same bytes, inodes and times as the worker on a renamed host. Keeping the former ID in both cases would stop every job after a rename, which was [a bug](renamed-empty-worker-stops-jobs.md). The original's domain returns when it starts. |
| X10 | No fix for the lost writes. | Their only copies are on the disks that the operator has declared lost. A log that returns is kept in `replaced/`. The job that fails with an epoch error [reports that](forced-start-lowers-job-epoch.md). |

## Other leads of the metadata store and the operator's commands

| lead | verdict |
| --- | --- |
| A restarted member may never rejoin, because its claim needs a majority of the others. | Not a defect of the claim, by reading. ZooKeeper's `FastLeaderElection` joins an established leader only on notifications from a majority, so the member must reach as many. The claim is repeated every 100 ms, and a member whose disk hangs answers it. |
| K11 | [No safe fix](k11-restart-while-a-member-is-down.md). The compared processes that members now store do not help: a copy of a directory has them too. |
| `cluster health --checksums` aborted on a read-only disk. | By reading, the verification synced each file, which ext4 refuses after an error. Since [LOSS33](loss33-replicas-on-failed-disk.md), health reports such a worker before it reads checksums, and the worker skips the sync. A disk that fails during the command still ends it, with that error. Not run on such a disk. |
| A lost job kept `cluster health` failing. | Fixed. If its record was deleted while the coordinator had no session, `MaintenanceIndex` kept it, since no sweep selects a lost job. A sweeper that has missed changes now reads its lost jobs again. `ReplicaSafetyTest.forgetsLostTableThatWasDeletedWhileItsCoordinatorHadNoSession`. |
| A lost replicated table gave "no worker is reachable". | Fixed: the error names the table. `ReplicaSafetyTest.namesReplicatedTableOfWhichNoCopyIsLeft`. |
| `cluster start` gave its own HTTP port to a member, or reserved its block with it. | Fixed: a new cluster chooses a block without its HTTP ports. `PortsTest.choosesNoExcludedPort`. |

## N17: unlisted files stay after a recovery

This is open, and costs only disk space. An unlisted file, such as a hedged write's, stays if its job was deleted before a restart of all members, and its worker had not collected it by then.
The collector then sees a file of an earlier generation without a record. It sees the same for a job that was created after the copy from which the members may have started, whose files it must keep.
Only a record of the deletion tells the two apart. Tombstones that wait for all workers and a comparison of clocks were [rejected](../job-file-collection.md), for their size and because a wrong clock would delete results.
Draining and emptying the worker frees the space. The test is `JobFileCollectionTest.collectsUnlistedFileOfAJobThatWasDeletedBeforeARestartOfAllMembers`.
