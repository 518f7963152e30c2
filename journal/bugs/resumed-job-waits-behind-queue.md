# After a takeover, an executing job waited behind queued ones

- **Found by.** A lead from a model's reading of the code, confirmed by a run.
- **Symptom.** With one scan slot and 20 queued jobs, queued jobs ran first after a restart of the coordinator. The resumed job's execution
  duration elapses meanwhile, and its workers stop scanning for it.
- **Cause.** Every job that was taken over joined the queue once it was planned.
- **Fix.** Executing jobs are taken over first, and request their slots before planning, ahead of all waiting scans. The limits on slots still apply, so such a job
  can wait for a scan that already runs, or for the memory of its uploads.
- **Cost.** One more read of each record in a takeover.
- **Test.** `JobResumptionTest.resumesExecutingJobBeforeQueuedJobs`, `AdmissionQueueTest.givesAFreeSlotToResumedRequestFirst`.
