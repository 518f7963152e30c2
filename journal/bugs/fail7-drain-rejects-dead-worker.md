# FAIL7: `cluster drain` rejected a dead worker

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** Once its chunks were repaired, the command failed with "the cluster has no worker".
- **Cause.** It accepted only workers that were live, draining or in a placement.
- **Fix.** It also accepts every worker that has ever registered, and every holder of a job's file.
- **Cost.** None.
- **Test.** `ReplicaSafetyTest.drainsDeadWorkerThatNoReleaseUses`.
