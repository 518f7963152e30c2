# FAIL81: repair filled the disks, and jobs waited without a cause

- **Symptom.** With one of four failure domains down and the disks 74% full, repair filled the others. Jobs stayed EXECUTING, and `cluster health` succeeded.
- **Cause.** The repair of releases could use the repair reserve, which results and spills could not. Nothing reported a disk without space for jobs.
- **Fix.** Replicas of releases leave `disk.job_reserve_percent` above that reserve. Concurrent copies count each other's sizes. `cluster health` fails for a worker without space for jobs, and names the bytes whose repair waits. A waiting job reports its `waitReason`.
- **Tests.** `ReplicaRepairTest.repairLeavesTheJobReserveAndContinuesOnAnAddedWorker`, `RepairHoldsTest.reportsBytesThatHaveNoSpace`, `PreviewTest.waitingJobNamesTheFullDisk`.
