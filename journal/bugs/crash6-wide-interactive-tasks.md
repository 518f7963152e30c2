# CRASH6: wide interactive queries exhausted workers' heaps

**Found by** an independent model-run test of overload.

**How it showed.** 24 jobs with `SELECT TOP 20000 *` on a table of 1,000 columns ended a worker of 1 GB.

**Cause.** A row limit of up to 100,000 made a stage interactive whatever its width. An interactive task leaves its slot after 20 ms of processor time,
so nothing bounded the number of tasks that each held batches of all columns.

**Fix.** A row limit exempts a stage from the cost check only if its rows have at most 16 MiB. That alone passed the original case, but
64 jobs with `TOP 2000` still ended both workers. So a task whose batches need 4 MiB or more now gives up its slot and reserves them
from a quarter of the heap, in a queue that users share fairly. With that, 64 jobs each of `TOP 2000 *`, of a selective `TOP 10 *` and of a wide cone completed
without a heap error or a failed lookup (one run).

The same case also exhausted a coordinator once, and wide scans ended workers: see [CRASH13](crash13-wide-scans-and-packed-parts.md).

**Cost.** Wide interactive tasks run only as many at once as fit: about 62 MiB each for 1,000 columns.

**Tests.** `QueryClassifierTest` and `UserSharesTest.queuesWideBatchesBeyondAQuarterOfTheHeapButNoLookup`.
