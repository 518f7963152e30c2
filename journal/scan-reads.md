# How scans read

**Problem.** A visit loaded its whole chunk before the first slice ran, and reading counted as no progress. A scan of one 800 MB chunk at
10 MiB/s was abandoned and retried forever, and direct I/O exhausted native memory. The default mode read 1.9 times the needed bytes,
through the kernel's read-ahead. A `SELECT *` that returned 13 rows read all 812 MB. [docs/scans.md](../docs/scans.md) describes the result.

## Decisions
The alternatives in the last column were rejected by the reasoning given, and not built.

| question | choice | alternatives |
| --- | --- | --- |
| unit of loading | Ranges of pages, sized by the column count. A dictionary or page that two segments need is copied to the heap, and read once. | A row group of 1,000 columns is 1 GB. |
| late materialization | A derived stage finds the row IDs as an ordinary narrow rider. The rows are then read ahead like any segment. It covers top-N, and needs nothing from the executor. | Reads on demand within the executor block a scan thread and all other riders, and its nodes decode whole batches once two queries use a column. |
| when to use it | Measured for each chunk. A narrow scan tries one chunk first. | Estimated selectivity says little: 0.2% of a detection table's rows touch every page of 4,096 rows. |
| column cache | The page cache, with admission by column; all other columns use direct I/O. One rule covers data that fits and data that does not. | A cache in the process would use a 16 GB heap on a 128 GB machine, and could not give memory to lookups. |
| cached pages under memory pressure | Copied by a system call. | A mapped page that is evicted before its use faults, and reads 8 MB around it. |

## Measurements
One chunk of 850,000 wide objects (2.83 GB of columns), on a worker with 2 cores and 1 GB whose reads a cgroup limited to 20 MiB/s, with
`scan.page_cache=200m`. Bytes are the cgroup's. The machine was shared and busy; the full scan ran once.

| query | seconds | MB | reads |
| --- | --- | --- | --- |
| 30 columns alone, three sets | 4.6, 4.2, 4.1 | 86 | 170-193 |
| 30 columns beside the full scan | 4.3, 4.2, 4.4 | 88-92 | 194-258 |
| 994 columns, including those three scans | 149.2 (reading takes 147.6) | 3,096 | 42,781 |
| `SELECT *` of 16 scattered rows | 1.1 | 7.3 | 58 |

The worker's resident size peaked at 657 MB. Over all these queries, scans requested 1.007 times the bytes of the pages and records that
they needed, page directories included. With the same limit as `scan.bytes_per_second`, an aborted `SELECT *` read 6 MB more.

## Unmapping interrupted a reader
Files are unmapped when they close, instead of at some later garbage collection. A fuzz run then failed one query in 1,200 with "interrupted
while reading". We first suspected cancellation, but nothing interrupts a reading thread before shutdown. Closing a shared `Arena` does:
a thread that is inside `isLoaded` gets an `IllegalStateException` *and* its interrupt flag (53 of 200 trials). Two threads that open one file
at once close the first copy. Every user of a mapping now holds a reference to it.

## Slow seeks
At 300 operations per second, 80 scans took 438 s. Reads were sized for 3,000, and most of them fetched single records of the row copy. `SeekCost` now detects
such a disk, and reads span larger gaps. It starts from the assumption of fast seeks, since large reads cannot reveal the limit on operations.

One local worker with 100,000 wide objects, `scan.mode=direct`, `scan.bytes_per_second=125m` and `scan.reads_per_second=300`, without lookups.
Four successive lists of 80 scans, with both variants running side by side; the first list includes the detection:

| | seconds | reads |
| --- | --- | --- |
| without the detection | 23.6, 12.0, 15.9, 15.4 | 4,498, 2,984, 4,121, 4,091 |
| with it | 21.7, 8.7, 9.1, 8.8 | 4,119, 1,623, 1,743, 1,661 |

On twelve limited devices, beside 500 lookups per second, the 80 scans took 299 s in one run that began as the limit was lowered. Two sampled disks read only
6 to 70 MB/s in the first three minutes; lookups need about 170 of the 300 operations, and we did not trace the rest. The smaller share of the page cache for scans on such a disk is a judgment.

## Limits
- A child table has no row copy, so a selective `SELECT *` of it saves only the pages without a selected row.
- The kernel may evict admitted columns in favor of lookups. The scheduler sees that in each column's miss rate, but admission does not.
- A chunk's orphans form one slice. What exceeds twice a segment's size is read page by page on the scan thread.
- The rows of an uploaded table prune a scan's chunks, but not its pages.
