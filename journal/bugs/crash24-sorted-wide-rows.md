# CRASH24: a sort of a few very large rows exhausted the heap

- **Found by:** a model-run test of [an earlier fix](crash24-array-to-text-cast.md).
- **Symptom:** On a worker of 1 GB, `ORDER BY ... LIMIT 4` over five rows with 80 MB of arrays each failed with a heap error.
- **Cause:** A merge held a frame and a decoded row for each run, and further copies for its output, but reserved 512 KiB for each run. All threads of a task emitted their rows at once.
- **Fix:** `DetachedArrays` writes the arrays of a row beyond its first 8 MiB to a file, one frame each, and the sort moves only a reference. The width of a merge follows its largest frame.
  `SortOperator` emits such rows within the memory for wide rows, so its threads take turns. The query then succeeded five times of five, in 2 to 3 s.
  The file alone was not enough: without the turns, the worker still exhausted its heap, and exited in most runs.
- **Cost:** A sort with array columns has one more column of 8 bytes. A top-N writes every such row that passes its threshold to disk. Neither was measured.
- **Tests:** `LargeValueTest.sortsRowsNearTheLimitWithinTheMemoryOfFiveRows`; rows of 61 MB now sort in a heap of 240 MB, and did not in 480 MB. `SortOperatorTest.restoresTheArraysOfVeryLargeRowsAmongSmallOnes` checks the answers.

## Small heaps, and windows

- **Found by** an independent model-run test of the open cases. `ORDER BY` refuses an array, so only a window's `PARTITION BY` sorts by one.
- **Symptom:** With a heap of 256 MiB, a sort of rows of 8 MB exhausted it. With 640 MiB, so did a window over rows of 16 MB, or of 8 MB with a long frame, and larger rows ended the worker.
- **Causes:** A row kept 8 MiB in memory, and could have 64 MiB, whatever the heap. Each thread retained up to 16 MiB for each projection, and a copy of its last output row, outside any reservation.
  A large partition holds about 40 rows, and its excerpt grew to twelve blocks before it spilled. `DENSE_RANK` copied a whole row to compare its keys. Stacked projections escaped the limit of one row.
- **Fix:** A sorted row keeps at most 1/256 of the heap in memory, and larger frames are merged two at a time if memory is refused. The retained copies are gone, and an excerpt of wide rows spills by its bytes.
  A row that is sorted or leaves a stage is limited to an eighth of the heap, and `WideRowLimit` limits the rows of a window. With 256 MiB, rows of 8 to 32 MB now sort, and larger ones are refused within 1 s.
- **Cost:** Sorts write arrays to disk from 2.5 MiB with a heap of 640 MiB; not measured. The limits also refuse some inputs that could fit, such as three rows of 16 MB in one partition, or a stored row above an eighth of the heap.
  Detaching the arrays that a window does not read would lift its limit for them, and was not tried.
- **Tests:** `LargeValueTest.refusesToSortRowsOfWhichTheHeapHoldsFewerThanFour`, `evaluatesALongFrameOverRowsOfMegabytes`, `refusesAWindowWhoseRowsWouldExhaustTheHeap`.
  The changes for retained copies, the merge width and the limit between stages were checked only on real workers.

## Open

- `SELECT DISTINCT` of several rows of 40 MB exhausts a heap of 640 MiB. `LargeValueTest.removesDuplicatesOfWideRowsWithinASmallHeap` is expected to fail.
- A window that is partitioned by arrays can still exhaust the heap before its limit applies: three such queries at once with rows of 80 MB on 640 MiB, and one with rows of 6 or 32 MB on 256 MiB and four cores.
  The rows of 6 MB ended that worker. The cause was not traced; arrays below 4 MiB are in no reservation.
