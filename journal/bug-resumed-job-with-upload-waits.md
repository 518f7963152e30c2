# Open: a resumed job with a large upload waits behind queued jobs

- **Found by.** An independent model-run test of [an earlier fix](bug-resumed-job-waits-behind-queue.md).
- **Symptom.** With one scan slot and 40 queued jobs with uploads of 2 MB, 18 completed before the job that was executing when the coordinator crashed. Its execution duration elapses meanwhile.
- **Cause.** Queued scans request scan memory at once, and the resumed job only after planning. It is deferred, which releases its reserved slot. Only the queue for slots has a priority for resumed jobs.
- **State.** Not attempted. `QueryMemoryBudget` needs the same priority, without a deadlock between a reserved slot and memory that queued jobs hold.
- **Test.** None: the order of the requests is a race between the jobs' threads.

This is the known issue FAIL22.
