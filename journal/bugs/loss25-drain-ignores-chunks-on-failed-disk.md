# LOSS25: a drain confirmed a worker whose failed disk had the last replicas of moved chunks

- **Found by.** A model's reading of the drain's final check; the test below reproduces it.
- **Symptom.** Chunks had moved off a worker, and their new replicas were then lost. The old ones were on a disk of the worker that hung or was absent.
  `cluster drain` printed "holds no replica".
- **Cause.** The check trusted every registered worker to list the moved replicas that it still stores.
- **Fix.** A worker reports whether a disk has failed. While chunks are unavailable, the drain fails for such a worker, as for one that is down, and also if
  the worker does not answer the last report or names a needed replica in it.
- **Cost.** One new field in two messages. That drain also fails if the unavailable chunks were never on the worker, until it is restarted without the failed disk.
- **Test.** `ReplicaSafetyTest.refusesToConfirmDrainOfWorkerWhoseAbsentDiskHasUnavailableChunks`.
