# HANG18: one slow disk delayed small jobs by up to 30 s

**Found by.** An independent model-run test, which froze the file system of one of six workers for 45 s at a time.

**Symptom.** Two in five one-row jobs took over 10 s, for as long as the disk stayed slow.

**Cause.** A replicated write chose its workers at random, waited for each up to its timeout, and remembered nothing.

**Fix.** `HedgedWrites` starts another write once one has taken four times as long as the fastest, and at least 0.5 s plus the time of a transfer at 10 MB/s.
The first acknowledgements from distinct failure domains count. The overtaken worker is the last choice for 10 s. Without a spare worker the write still waits,
since a job completes only with all its replicas. Nothing is hedged before one write has succeeded, so a general overload causes no additional writes.

The overtaken worker may have the file after all. Deleting it at once could remove a replica that a repair had just adopted, and would leave the job's
directories. The worker is instead recorded as a former holder of the job, whose surplus files and deletion were already handled.
For a result part this happens in the completing commit: an independent model-run test stopped the coordinator before a later commit, and the replica outlived its job.
Other files are still recorded 2 to 4 s later.

**Test.** `HedgedWritesTest`. With the frozen file system, the slowest of 69 jobs took 0.7 s (one run).
