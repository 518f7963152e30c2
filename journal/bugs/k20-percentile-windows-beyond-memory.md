# K20: a running percentile or DISTINCT window beyond memory was refused

- **Found by:** the project's fuzzer, which excused the error.
- **Symptom:** A running median failed once its partition exceeded the query's memory.
- **Cause:** Each distinct frame was read from disk, which is quadratic, so the work had a limit.
- **Fix:** An external sort ranks the values (`SpilledRanks`), and the sliding counts of the in-memory algorithm are kept in checksummed, paged
  files (`SpilledIntArray`). Other `DISTINCT` aggregates use the intervals of [K21](k21-quadratic-queries.md). The limit and the fuzzer's excuse are gone.
- **Cost:** Such a call sorts its partition even if it has few distinct frames, and can read and write a page of 1 kB several times for each row.
- **Tests:** `WindowOperatorsTest.computesPercentilesAndDistinctAggregatesOfWideFrames` and `spillsLargePartitionWithRunningFrames`, which used to expect the error.
