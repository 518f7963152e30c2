# CRASH23: ARRAY_AGG and running moments exhausted the heap

- **Found by:** an independent model-run stress test.
- **Symptom:** Eight `ARRAY_AGG` queries with groups of 900,000 rows, or four with a running `SKEWNESS`, ended workers of 1 GB.
- **Cause:** `LargeGroup` merged and sorted all columns of an `ARRAY_AGG` in memory. `RangeAggregator` gave each row up to seven exact sums of
  every power, whose size grows with the range of the magnitudes, and finalized all of them at once. None of this was reserved.
- **Fix:** `LargeArrays` sorts the group externally, and its results wait for the pool `large_groups`. `RangeAggregator` measures the sums of a batch and
  reserves them. If that is refused, `BlockedFrames` evaluates the frames in blocks, as it did for spilled partitions. `ResultSlices` finalizes a
  few groups at a time, and a thread drops its `ArrayLease` pool once that exceeds 16 to 64 MiB. `MODE` of a repeated text copied it for each
  row of a batch; `BatchSplitter` divides such batches, and the frames of a window share the copy. `ARRAY_AGG` counts a repeated text for each row.
- **Cost:** One more pass over the argument of a windowed sum. Groups of over an eighth of the heap finish one at a time. Not measured.
- **Tests:** `LargeValueTest.staysWithinASmallHeap`, `WindowOperatorsTest.givesIdenticalMomentsInBlocksWhenTheirSumsAreRefusedMemory`.

## What the first fix left

- **Found by** [a soak test](verdicts-of-crash-leads.md): the same eight queries, repeated beside other work, caused heap errors after five minutes and ended a worker after twelve.
- **Causes:** JFR showed that a spill copies the state of one group, of up to 37 MB, four times without a reservation. A heap dump showed 79 MB in the `ArrayLease` pools of threads:
  the limit of 16 MiB applied to each, and a worker has many more threads than cores.
- **Fix:** `ArrayAccumulator` reserves those copies of its largest group. A thread keeps at most 1 MiB of its pool when its task ends; scan threads keep theirs.
  One limit for all pools was rejected, because idle threads would take it from the scan threads.
- **Cost:** A query with a few large groups spills earlier, and a task with a larger pool allocates it anew. Not measured.
- **Tests:** `ArrayAccumulatorTest`, `ArrayLeaseTest.keepsOnlyASmallPoolBetweenTasks`.
