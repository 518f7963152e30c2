# CRASH28: joins cached whole replicated tables on the heap

- **Found by:** an independent model-run stress test.
- **Symptom:** One light curve joined with 40 columns of 3 million visits filled every worker's heap for good.
- **Cause:** `DimensionTable` kept each decoded column in a static map, with a limit on rows but none on bytes.
- **Fix:** `DimensionCache` reserves a column or index before it is built, once for all queries that use it, and keeps unused ones in an evictable
  cache. A join whose columns are refused builds a hash table, which spills. The planner gathers a few keys and reads only their rows if the
  scanned columns exceed about 32 MiB; such a scan never enters the cache.
- **Follow-up:** A second model-run test exhausted the heap with sixteen such hash joins. `JoinBuild` released its reservation before it had spilled its rows,
  and did not reserve their growth; `RowCollector` reserved nothing. `JoinBuildTest` covers the first.
- **Cost:** A light curve that joins more than that has one more stage. A scan whose columns exceed a fifth of the heap uses the slower hash join.
  On a busy machine with workers of 1 GB, 16 concurrent joins with 240 MB of columns took 34 to 39 s in two runs, against 1.8 s before. 32 did not finish within 85 s.
- **Tests:** `DimensionCacheTest`, `SharedScanTest.joinsAReplicatedTableWithinTheLimitOfTheDimensionCache`, `PlanShapeTest.readsOnlyTheJoinedRowsOfColumnsThatExceedTheWorkersCache`.

## The repeated work of those hash joins

- **Measured** on one worker of 1 GB and four cores, on a busy machine: 16 joins of a million rows with 240 MB of columns took 17 and 33 s, against 0.3 s on 0.4.0, which had all columns on the heap.
- **Cause:** Thread dumps showed half of the time in each query's partitioning of the table. In the other half, each thread of each partial result hashed the whole table for a small share of the left rows.
- **Fix:** `KeyFilter` keeps only the right rows whose keys the left rows of a partition may have. 16 joins then took 15 s, and 32 took 28 s, in one run each.
- **Remaining cost (FAIL58):** Each query still partitions a table that the next section does not cover. Shared columns in a mapped file would avoid that, but would have no checksum, and would read the disk for each row once the page cache is too small.
  Against 0.4.0, a light curve with six columns of 3 million visits takes 14 ms instead of 12, and 200 light curves take 40 ms instead of 18, since they read their rows through the index.
- **Tests:** `JoinBuildTest.hashesOnlyTheSpilledRowsThatMayMatch`. `SharedScanTest.readsAReplicatedTableAboveTheLimitOfTheDimensionCacheOnceForConcurrentJoins` counts the rows that four joins read, and is expected to fail.

## One shared copy in the operators' memory

- **Cause:** Columns above a fifth of the heap were refused, although the hash joins that replaced them filled `scan_operators`, which has two fifths.
- **Fix:** `OverflowMemory` reserves the excess from `scan_operators`, once for all queries, up to half of that pool. On a worker of 1 GB (a heap of 640 MiB), 16 joins with 240 MB of columns
  took 0.3 s, against 21 and 28 s, on a busy machine. Four such joins with a large `GROUP BY`, beside four other large aggregations, took 2.5 s against 7.1 s.
- **Cost:** While such columns are in use, the operators of other scans have less memory, and spill earlier.
- **Open (FAIL58):** Above two fifths of the heap, for all running joins together, each further join still partitions the table: 16 joins with 288 MB took 26 s.
- **Test:** `TaskMemoryTest`.
