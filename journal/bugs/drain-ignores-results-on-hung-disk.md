# A drain confirmed a worker whose hung disk had the last replicas of tables

- **Found by.** An independent model-run test of the fix of HANG12.
- **Symptom.** The extra disks of both holders hung together. Health reported the tables as lost, also after the disks had returned, and
  `cluster drain` succeeded for both workers. Wiping them lost intact tables.
- **Cause.** A worker answered that a file on a hung or absent disk was missing, and a lost file neither counts for a drain nor is checked again.
- **Fix.** Such a worker says that the file may be on a failed disk. Without another intact replica it counts as down, so the file is unsafe instead of lost, every sweep
  checks it, and the drain waits. The same holds for a job whose list of files is unreadable.
- **Cost.** One new field in two messages. A file that is really lost blocks that worker's drain until the worker is restarted without the failed disk.
- **Test.** `ReplicaRepairTest.countsFileAsLostOnlyIfItsHolderHasAllItsDisks`.
