# HANG6: a drain never finished after a restore

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** A table that was dropped after the backup made every drain of its holders fail after 5 minutes.
- **Cause.** The restored record named files that existed nowhere, so no repair could move them.
- **Fix.** A file is lost once every holder has answered that it lacks it, or is drained and down. A drain does not wait for lost
  files, but fails if the worker is down and may have one. Health names their jobs. The record stays, so a file that returns is
  used again.
- **Cost.** Health fails for lost files unless `--ignore-lost` is given.
- **Test.** `ReplicaSafetyTest.reportsLostTableAndDrainsItsHolder` and `refusesToConfirmDrainOfDeadWorkerWithLastReplica`.
