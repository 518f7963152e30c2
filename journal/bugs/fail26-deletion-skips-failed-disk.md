# FAIL26: the files of a deleted job stayed on a disk that hung or was absent

- **Found by.** An independent model-run test of the fix of HANG12.
- **Symptom.** 37.6 MB of six tables remained on an extra disk that hung while they were dropped.
- **Cause.** A worker deleted a prefix only on its responsive disks and reported success, so the tombstone was removed.
- **Fix.** The worker records the job's ID in `skyshard-deleted-jobs`, and repeats the deletion within 10 s once it has no failed disk.
  Keeping the tombstone instead would have used its user's share of the metadata store for seven days.
- **Cost.** One empty file for each job that is deleted while a disk has failed. A worker that is started with an empty mount point takes it for a new disk, and discards the records.
- **Test.** `ReplicaSafetyTest.deletesFilesOfJobFromDiskThatWasAbsentAtItsDeletion`.
