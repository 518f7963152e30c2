# CRASH24: a sort of a few very large rows exhausted the heap

- **Found by:** a model-run test of [an earlier fix](crash24-array-to-text-cast.md).
- **Symptom:** On a worker of 1 GB, `ORDER BY ... LIMIT 4` over five rows with 80 MB of arrays each failed with a heap error.
- **Cause:** A merge held a frame and a decoded row for each run, and further copies for its output, but reserved 512 KiB for each run. All threads of a task emitted their rows at once.
- **Fix:** `DetachedArrays` writes the arrays of a row beyond its first 8 MiB to a file, one frame each, and the sort moves only a reference. The width of a merge follows its largest frame.
  `SortOperator` emits such rows within the memory for wide rows, so its threads take turns. The query then succeeded five times of five, in 2 to 3 s.
  The file alone was not enough: without the turns, the worker still exhausted its heap, and exited in most runs.
- **Cost:** A sort with array columns has one more column of 8 bytes. A top-N writes every such row that passes its threshold to disk. Neither was measured.
- **Tests:** `LargeValueTest.sortsRowsNearTheLimitWithinTheMemoryOfFiveRows`; rows of 61 MB now sort in a heap of 240 MB, and did not in 480 MB. `SortOperatorTest.restoresTheArraysOfVeryLargeRowsAmongSmallOnes` checks the answers.

## Open

- A sort still holds about three rows, and the limit of a row is at least 64 MiB, whatever the heap. `LargeValueTest.sortsRowsNearTheLimitWithinASmallHeap` has 160 MB, and is expected to fail.
- Arrays that are sort keys stay in memory.
