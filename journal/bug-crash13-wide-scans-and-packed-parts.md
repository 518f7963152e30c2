# CRASH13: concurrent scans of 1,000 columns ended workers

**Found by** the maintainers, while tracing the remainder of CRASH6.

**How it showed.** 96 jobs at once ended both workers of 1 GB in four of nine shapes with `SELECT *`: `TOP 4500`, `TOP 1500 ... ORDER BY`, a neighbor join and a hash join.
Earlier, 24 jobs had briefly exhausted a coordinator in one of six runs.

**Cause.** A scan permit stands for 1 MiB for each thread, whatever the width. Heap histograms showed two holders outside all budgets: the output's buffer of up to 8 MiB for each
task and thread, and the decoded columns of each task that reads only its selected rows. On a coordinator, each job could hold 16 result parts of 4 MiB, and a reader with
16 MiB of read-ahead. That cause of the coordinator's case was found by reading; the case did not repeat.

**Fix.** The output's buffer is reserved, and written early if that fails. A scan task of more than 64 columns first reserves a batch for each core from a quarter of the heap.
`PartPacker` bounds the readers and parts of all jobs together. Afterwards all nine shapes completed (one run each; five of them before the second change).

**Cost.** Fewer wide scans share a pass: 3 of one user and 5 in all with 1,000 columns on a worker of 1 GB and two cores, and by the same formula 14 with a heap of 14 GiB and 16 cores. Further ones wait on the worker.

**Tests.** `OutputPartitionerTest.keepsNoMoreRowsThanItsMemoryBudgetAllows`, `UserSharesTest`, `PartPackerTest`, and on real processes `WideScanTest.completesManyWideScansAtOnce`.
