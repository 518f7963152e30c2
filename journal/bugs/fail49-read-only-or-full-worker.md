# FAIL49: one read-only or full disk stopped repairs, appends and jobs

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After an append beside a read-only worker, chunks that lost their other replica were never repaired. A drained worker with a full disk failed every append. Every job took 10 s longer.
- **Cause:** The planner moved only units of which one worker had all files, and a failed deletion of a load's marker hid the whole release. A derived load used every draining worker.
  A read-only worker failed writes with UNAVAILABLE, which the writer retries.
- **Fix:** A unit moves if each file has a holder (`ReplicaIndex.isRestorable`), and the sweep tolerates a failed deletion. A load uses a draining worker only while the inherited placement has it,
  and an extra copy that fails goes to another worker. A worker without a writable disk answers RESOURCE_EXHAUSTED.
- **Cost:** None.
- **Tests:** `SharedFileTest.repairsAUnitWhoseFilesAreOnDifferentWorkers` and `copiesNewFilesToAnotherWorkerIfOneHasNoSpace`, `DrainedWorkerLoadTest`, `FailedDiskTest`.

## A full worker that is not drained

- **Found by:** a review of the loader, and then a run with three workers, two replicas and one full disk.
- **Symptom:** An append of 1,000 rows failed after 35 s, although it succeeds while that worker is down.
- **Cause:** Every attempt used every worker that answered.
- **Fix:** A worker's listing of its units says whether its disk is full. A load that shares its base's units treats such a worker as down, if the others have a replica of each unit and a failure domain for each replica.
- **Limit:** A worker that has some space, but too little for its unit, still fails the load. So does a full one in a load with a placement of its own.
- **Test:** `DrainedWorkerLoadTest.runsNoUnitOfAnAppendOnAWorkerWithAFullDisk`.

## A new file of a replicated table

- **Found by:** an independent model-run test of the previous fix.
- **Symptom:** An append that also changed a replicated table still failed beside a full disk.
- **Cause:** Staging copied that table to the manifest's holders. A manifest may use the disk's reserve, so those could include the omitted worker.
- **Fix:** A load that shares its base's units replaces an unusable holder with a usable worker of another failure domain, if one exists.
  Its other writes were already limited to usable workers (verification, new files of units), optional (inherited files), or allowed in the reserve (manifest, placements).
- **Cost:** None.
- **Test:** `DrainedWorkerLoadTest.copiesNoReplicatedTableToAWorkerWithAFullDisk`.
