# LOSS34: a drain released the second copy of an append's files

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With one worker down, a drain of the worker that had the extra copies of its new files returned at once. One disk failure then lost them.
- **Cause:** A worker reported a unit only if it had all of its files.
- **Fix:** It also reports `PartialReplica`s. A surplus one is required until every assigned replica is verified, and so is any unit of a release that the worker has not loaded.
  The scrub reads surplus files too, and a lost one is fetched again while an assigned worker is down. A drained worker that is down reports nothing, so it counts as required for each unit of a derived release with one verified replica.
- **Cost:** Such a drain waits until the absent worker has returned or was replaced. Workers of version 0.4.0 report no partial replicas.
- **Tests:** `SharedFileTest.requiresAndRepairsTheCopiesOfAppendedFilesForAnAbsentWorker`.
