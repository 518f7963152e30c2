# FAIL22: a resumed job with a large upload waited behind queued jobs

- **Found by.** An independent model-run test of [an earlier fix](resumed-job-waits-behind-queue.md).
- **Symptom.** With one scan slot and 40 queued jobs with uploads of 2 MB, 18 completed before the job that was executing when the coordinator crashed. Its execution duration elapsed meanwhile.
- **Cause.** Queued scans request scan memory at once, and the resumed job did so only after planning. It was deferred, which released its reserved slot. Only the queue for slots had a priority for resumed jobs.
- **Fix.** A job in phase EXECUTING requests its scan memory before planning, and all its memory ahead of the waiting queries. In the same case no queued job now completes before it.
  It can still wait for a scan that has its memory already.
- **Cost.** A resumed job with a large text or upload holds two reservations while it is planned.
- **Test.** `QueryMemoryBudgetTest.keepsScanMemoryForAResumedJobWhileItIsPlanned` and `givesReleasedScanMemoryToAResumedJobFirst`.
