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
