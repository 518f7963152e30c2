# CRASH15: small personal tables and uploads were copied outside every budget

**Found by** an independent model-run test of the core.

**How it showed.** 120 users with one query each on their own table of 10 MB ended a coordinator of 1 GB. A query that named an upload of 144 MB six times exhausted its heap.

**Cause.** Any number of tables were read at once, and each scan operator concatenated all columns of its table.

**Fix.** Scans read the batches in place. Tables that are being read share a thirty-second of the heap, and a task reserves the stored tables that it scans.

**Cost.** Queries wait for that memory. A range of rows that is read is copied once, as before.

**Tests.** `BatchListTableDataTest`, `ResultTablesTest.readsNoMoreTablesAtOnceThanItsCacheHolds`, `UserSharesTest.queuesTasksThatCopyTablesBeyondAQuarterOfTheHeap`.
