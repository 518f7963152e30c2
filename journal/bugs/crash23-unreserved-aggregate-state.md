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
