# CRASH13: concurrent scans of 1,000 columns ended workers

**Found by** the maintainers, while tracing the remainder of CRASH6.

**How it showed.** 96 jobs at once ended both workers of 1 GB in four of nine shapes with `SELECT *`: `TOP 4500`, `TOP 1500 ... ORDER BY`, a neighbor join and a hash join.
Earlier, 24 jobs had briefly exhausted a coordinator in one of six runs.

**Cause.** A scan permit stands for 1 MiB for each thread, whatever the width. Heap histograms showed two holders outside all budgets: the output's buffer of up to 8 MiB for each
task and thread, and the decoded columns of each task that reads only its selected rows or joins. On a coordinator, each job could hold 16 result parts of 4 MiB, and a reader with
16 MiB of read-ahead. That cause of the coordinator's case was found by reading; the case did not repeat.

**Fix.** The output's buffer is reserved, and written early if that fails. The tasks that read selected rows use one set of decoded columns in turn. Operators after a join keep
batches of their own, so a scan task that joins more than 64 columns first reserves a batch for each core from a quarter of the heap. `PartPacker` bounds the readers and parts of all jobs together.

The first version made every wide scan reserve in that way. An independent model-run test showed that 40 selective scans then took 86 s instead of 13 s, since only five shared a pass.
The second exempted top-N scans too. `WideScanTest` then lost a worker of 512 MB in one of two full runs. A heap histogram of a repetition showed the cause: every operator gets 1 MiB beyond the
budget, a few wide rows fill it, and 72 sorts on two threads held 184 MB of floats.
A third version reserved only 2 MiB for each core of a wide sort. That test's jobs then completed, but an independent model-run test ended a worker of 512 MB with 60 jobs of
`TOP 10 ... OFFSET 2500`, so the version was undone: wide sorts reserve like joins. 200 narrow top-N scans of 50,000 rows completed on
workers of 1 GB. With 512 MB, 120 completed too, but one task exhausted the heap and was repeated.

One worker of that repetition exited without a log line, since logging needs heap. `FatalErrorHandler` now writes a prepared line (`FatalErrorTest.reportsAnExitThatCannotBeLogged`).

**Cost.** Few wide joins and top-N scans share a pass: with 1,000 columns, 3 of one user on a worker of 1 GB and two cores, and by the same formula 10 with a heap of 14 GiB and 16 cores. Further ones wait on the worker.

**Tests.** `OutputPartitionerTest.keepsNoMoreRowsThanItsMemoryBudgetAllows`, `UserSharesTest`, `PartPackerTest`, and on real processes `WideScanTest.completesManyWideScansAtOnce`.
