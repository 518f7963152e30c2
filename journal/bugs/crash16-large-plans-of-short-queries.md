# CRASH16: queued scans with short texts and large plans ended every coordinator

**Found by** an independent model-run test of the core. It is a remainder of CRASH4.

**How it showed.** 3,500 queued jobs of 200 characters, each a match with a personal table of 2,000 rows, ended one coordinator of 1 GB and then the one that took them over.

**Cause.** A plan's memory was estimated from the length of its text. The planner copies a small table into the plan: 400 kB against an estimate of 5 kB. Short synchronous scans reserved nothing.

**Fix.** A scan reserves eight times its serialized plan if that is more than the estimate from its text, and drops the plan while it waits for that. Planning a job reserves at least 64 KiB.

**Cost.** A scan that waits for memory is planned twice.

**Test.** `QueryMemoryBudgetTest.chargesAShortScanForItsLargePlan`.
