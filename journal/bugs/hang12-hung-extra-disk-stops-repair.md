# HANG12: a worker with one hung disk restored nothing, and could not be drained

- **Found by.** An independent model-run test of the operator's tools, with a mount on which every system call hangs.
- **Symptom.** The worker copied none of that disk's replicas to its other disk, health showed it as unresponsive, and its drain failed with a false cause.
- **Cause.** The reconciler's thread entered `stat` before the watchdog had marked the disk, and never returned. It held a lock that status requests need.
  The threads that copy, scrub, verify and delete replicas could be caught in the same way.
- **Fix.** When a disk is marked, `ReconcilerSupervisor` abandons the reconciler with all its threads and locks, and starts another, which never accesses that disk.
  A blocked rename no longer holds the lock of later ones.
  The successor is created first: a model-run test of this fix found that a worker without a quorum otherwise kept only a closed reconciler.
- **Cost.** Running copies start again, and the worker lists its files and parses the manifests once more. Blocked threads stay until the disk responds.
- **Tests.** `HungExtraDiskTest`, `ReplicaRepairTest.repairsAfterDiskHasHungDuringMetadataOutage`.
