# LOSS5: `cluster drain` missed running loads and jobs

- **Found by.** Independent model-run tests of the operator's tools and of loads.
- **Symptom.** The command printed "holds no replica", and a load then staged a third of its chunks on the worker. A job completed
  with parts whose three holders were all drained.
- **Cause.** Holders were chosen when the work began, and not checked at its commit. With fewer than two other failure domains, a
  write could go to draining workers only.
- **Fix.** The staging commit checks the placement against the catalog version that it replaces, and the load continues without
  the worker. A job repairs the parts on draining workers before it completes. A drain waits for completions and repairs that
  began before it (`PendingWrites`), and for a sweep that has read their records. A draining worker only adds to a replica that
  another worker has.
- **Cost.** A load repeats the units of the drained worker. While every worker is draining, no job completes.
- **Test.** `ReplicaRepairTest.refusesToStageOnWorkerThatWasDrainedDuringLoad`,
  `ReplicaSafetyTest.movesPartsOffDrainedWorkerBeforeJobCompletes` and `drainWaitsForCompletionThatHasChosenItsHolders`,
  `ReplicatedFilesTest.neverWritesOnlyToDrainingWorkers`.
